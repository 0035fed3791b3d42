package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/extras"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestEveryMemberSavesACommentaryAndKeepsItOutOfTheMesh(t *testing.T) {
	g, base := newTeam(t, 3), clip.Segment(0, []int{0})[0]
	track, follower := mediatest.Hush(t, base), (g.leader()+1)%3
	put := func(language string) (ingest.Ack, error) {
		dubbed := media.AppendSound(base, extras.Label{Language: "en", Name: "English"}, nil)
		dubbed = media.AppendSound(dubbed, extras.Label{Language: "cy", Name: "Cymraeg"}, nil) // which the feed lacks just now
		m, layers := g.members[follower], [][]byte{media.AppendSound(dubbed, extras.Label{Language: language, Name: "Español"}, track), nil}
		return must(ingest.NewClient(m.admin.URL, must(m.folder.Token(folder.IngestTokenFile)))).Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now(), Layers: layers}, "")
	}
	seq := patiently(func() (ingest.Ack, error) { return put("es") }).Seq
	if _, err := put("Spanish"); ingest.Passing(err) || !strings.Contains(fmt.Sprint(err), "not a language's code") {
		t.Errorf("with a bad label: %v", err)
	}
	for _, m := range g.members {
		m.awaitArchived(t, seq)
	}
	g.crash(follower)
	g.start(follower)
	for _, m := range g.members {
		name := fmt.Sprintf("%s2/%d.sound", m.shelf.Folder(), seq)
		await(t, "the commentary is served", func() bool {
			_, body := get(http.DefaultClient, m.pullURL()+name)
			return body == string(track)
		})
		seg := must(archive.Disk(m.cfg.ArchiveRoot()).Read(t.Context(), archive.LabelOf(m.broadcast.Identity()), seq))
		if !bytes.Equal(media.Layers(seg, 1)[0], base) || len(seg.Sizes) != 2 || len(seg.Annex) != 2 || len(seg.Annex[0]) > 0 || !bytes.Equal(seg.Annex[1], track) {
			t.Errorf("the archive has layers of %v bytes, and %d commentaries", seg.Sizes, len(seg.Annex))
		}
		video := bytes.Join(append(seg.Pieces[1:], track), nil)
		video[len(video)-1]++
		if _, err := extras.Assemble(m.broadcast.Identity(), seg.Raw, video); err == nil {
			t.Error("a copy with a damaged commentary is taken for a sound one")
		}
	}
}
