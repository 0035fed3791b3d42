package ledger

import (
	"fmt"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/extras"
)

// A ledger can make its signatures again, but the key may be changed while video is waiting for the archive. So each video
// is saved with its manifest. Like the video, that is read only once a committed entry names it.

const signedSuffix = ".signed"

func signedFile(video string) string { return strings.TrimSuffix(video, videoSuffix) + signedSuffix }

// manifests returns those that the folder lacks of a book's videos, by their videos' names.
func (d *disk) manifests(b *book, videos map[string][]byte) map[string]*stream.Manifest {
	lacking, f := map[string]*stream.Manifest{}, b.tip().Format
	for _, r := range b.wanted() {
		if video, held := videos[r.file()]; held && d.signed[r.file()] != r.Mark && lacking[r.file()] == nil {
			if seg, err := (slip{r, f}).sign(d.cfg, video); err == nil { // the leader logs nothing that cannot be signed
				lacking[r.file()] = seg.Manifest
			}
		}
	}
	return lacking
}

func (s slip) sign(cfg Config, video []byte) (stream.Segment, error) {
	return s.Record.sign(cfg, s.Record.receipt(s.Format).heading(), video)
}

// readSigned joins a video to its saved manifest, and checks it.
func readSigned(fs store.FS, id stream.Identity, r record, video []byte) (stream.Segment, error) {
	raw, err := fs.Read(signedFile(r.file()))
	if err != nil {
		return stream.Segment{}, err
	}
	seg, err := extras.Assemble(id, raw, video)
	if err == nil && seg.Mark() != r.Mark {
		return stream.Segment{}, fmt.Errorf("the manifest of segment %d is from a save that was cut short", r.Seq)
	}
	return seg, err
}

// discard deletes a file, and first any manifest that it has. It reports whether both are gone.
func (d *disk) discard(fs store.FS, name string) bool {
	if _, has := d.signed[name]; has && !remove(fs, signedFile(name)) {
		return false
	}
	delete(d.signed, name)
	return remove(fs, name)
}
