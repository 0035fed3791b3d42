package watch

import (
	"bytes"
	"crypto/ed25519"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/output"
)

// handed returns what a peer plays of a feed, given how many layers it holds of each segment.
func handed(t *testing.T, feed []mediatest.Grouped, held string) (plays []peer.Play) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 600, 2000, 300}}
	var last stream.Heading
	var playhead stream.Playhead
	for n, g := range feed {
		coding, _ := media.ReadCoding(g.Layers)
		last = stream.Heading{Seq: last.Seq + 1, Due: last.Due + time.Second, Format: f}.After(last, stream.Contents{Coding: coding})
		seg, err := last.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "final", g.Layers)
		if err != nil {
			t.Fatal(err)
		}
		p := peer.Play{Seq: seg.Seq, Segment: seg}
		p.Layers, playhead = playhead.Show(seg.Manifest, int(held[n]-'0'))
		plays = append(plays, p)
	}
	return plays
}

func TestAPlayerThatMissesAKeyFrameIsGivenTheBaseAndThatIsReported(t *testing.T) {
	feed := mediatest.Groups(t, 0, 6, 108, 180)
	file, err := os.Create(filepath.Join(t.TempDir(), "match.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	v := Video{Pipe: output.NewPipe(file)}
	var want []string
	for n, p := range handed(t, feed, "434444") {
		if n == 2 {
			continue // as when the player is paused
		}
		got, err := v.play(t.Context(), 0, p)
		if layers := []int{4, 3, 0, 1, 4, 4}[n]; err != nil || got.Layers != layers {
			t.Fatalf("segment %d is reported with %d layers, want %d: %v", n, got.Layers, layers, err)
		}
		want = append(want, feed[n].Shows[got.Layers-1]...)
	}
	if got := mediatest.DigestsAt(t, file.Name()); !slices.Equal(got, want) {
		t.Errorf("got %d pictures, which are not the %d that were encoded", len(got), len(want))
	}
}

func TestAnHLSPlayerMayBeginAtAnyFragment(t *testing.T) {
	feed, v := mediatest.Groups(t, 0, 10, 108, 180), Video{HLS: output.NewHLS()}
	var want []string
	for n, p := range handed(t, feed, "0444412044") {
		if err := v.serve(p); err != nil {
			t.Fatal(err)
		} else if p.Layers > 0 {
			want = append(want, feed[n].Shows[p.Layers-1]...)
		}
	}
	get := func(name string) []byte {
		w := httptest.NewRecorder()
		v.HLS.ServeHTTP(w, httptest.NewRequest("GET", "http://127.0.0.1/"+name, nil))
		return w.Body.Bytes()
	}
	playlist := string(get("live.m3u8"))
	var got []string
	for name := range strings.FieldsSeq(playlist) {
		if name[0] != '#' {
			got = append(got, mediatest.Digests(t, bytes.Join([][]byte{get("init-0.mp4"), get(name)}, nil))...)
		}
	}
	if !slices.Equal(got, want) || strings.Count(playlist, "#EXTINF") != 5 || !strings.Contains(playlist, "TARGETDURATION:2\n") {
		t.Errorf("got %d pictures for %d, from\n%s", len(got), len(want), playlist)
	}
}
