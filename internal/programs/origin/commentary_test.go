package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestEveryMemberSavesACommentaryAndKeepsItOutOfTheMesh(t *testing.T) {
	g, base := newTeam(t, 3), clip.Segment(0, []int{0})[0]
	track, follower := mediatest.Hush(t, base), (g.leader()+1)%3
	put := func(language string) (ingest.Ack, error) {
		m, layers := g.members[follower], [][]byte{media.Label{Language: language, Name: "Español"}.Append(base, track), nil}
		return must(ingest.NewClient(m.admin.url, must(m.folder.token(ingestTokenFile)))).Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now(), Layers: layers}, "")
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
		await(t, "the commentary is served", func() bool {
			_, body := get(http.DefaultClient, fmt.Sprintf("%s%s1/%d.sound", m.public.url+m.access().Pull, m.objects.Folder(), seq))
			return body == string(track)
		})
		seg, part := must(m.library.kept.Read(t.Context(), seq)), must(m.library.kept.Part(objects.Object{Kind: objects.Sound, Seq: seq, Layer: 1}))
		if !bytes.Equal(media.Layers(seg, 1)[0], base) || len(seg.Annex) != 1 || !bytes.Equal(seg.Annex[0], track) || !bytes.Equal(part, track) {
			t.Errorf("the archive has layers of %v bytes, and %d commentaries", seg.Sizes, len(seg.Annex))
		}
		if code, _ := get(http.DefaultClient, fmt.Sprintf("%s%s1/%d.sound", m.public.url, m.objects.Folder(), seq)); code != http.StatusNotFound {
			t.Errorf("a viewer who asked the origin itself got %d", code)
		}
	}
}

func TestCommentariesTakeATenthOfTheUploadAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, size = 100, 7000
		allow, sent := limitCommentary(60*mesh.Mbps, time.Second), 0
		sound, layer := httptest.NewRequest("GET", "/1/5.sound", nil), httptest.NewRequest("GET", "/1/5.layer", nil)
		for range seconds {
			for range 1000 {
				if allow(sound, 1, size) {
					sent += size
				}
			}
			if !allow(layer, 1, size) {
				t.Fatal("a layer was refused")
			}
			time.Sleep(time.Second)
		}
		if mbps := float64(sent) / seconds / mesh.Mbps; mbps < 5.9 || mbps > 6.1 {
			t.Errorf("a thousand relays drew %.2f Mbps", mbps)
		}
	})
}
