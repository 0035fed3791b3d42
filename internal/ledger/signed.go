package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// A ledger keeps no signatures, since it can make them again. But the operator may change the key while video is
// waiting for an archive that is failing. So the manifests of that video are saved beside it.

func signedFile(seq uint32) string { return fmt.Sprintf("%010d-signed", seq) }

// SaveManifests saves those of some of the segments that the archive lacks, and deletes any that are no longer needed. It reports whether the folder has any.
// It touches no file of a job's, so it may run beside one.
func (h History) SaveManifests(fs store.FS, owes func(seq uint32) bool) (some bool, _ error) {
	held, unheld := h.Held(fs)
	names, err := fs.List()
	if err = cmp.Or(unheld, err); err != nil {
		return true, err
	}
	held = slices.DeleteFunc(held, func(seq uint32) bool { return !owes(seq) })
	for _, name := range names {
		if _, needed := slices.BinarySearch(held, numberOf(name)); !needed && name == signedFile(numberOf(name)) {
			some = !remove(fs, name) || some
		}
	}
	var syncs []func() error
	for _, seq := range held {
		if _, saved := slices.BinarySearch(names, signedFile(seq)); saved || len(syncs) == mostSettled {
			continue
		} else if seg, err := h.Read(fs, seq); err != nil {
			continue // the archive reports it
		} else if finish, err := store.Draft(fs, signedFile(seq), seg.Raw); err == nil {
			syncs = append(syncs, finish)
		} else {
			remove(fs, signedFile(seq))
			return true, cmp.Or(err, fs.Together(syncs...))
		}
	}
	return some || len(held) > 0, fs.Together(syncs...)
}

// readSigned joins a video to its saved manifest, and checks it.
func readSigned(fs store.FS, id stream.Identity, seq uint32, video []byte) (stream.Segment, error) {
	raw, err := fs.Read(signedFile(seq))
	if err != nil {
		return stream.Segment{}, err
	}
	return id.Assemble(raw, video)
}
