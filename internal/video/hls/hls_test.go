package hls

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// signed returns a segment of the clip, whose own times start again every twelve.
func signed(seq uint32) stream.Segment {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: clip.Ladder()}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return must(stream.Sign(key, "final", f, seq, time.Duration(seq)*time.Second, clip.Segment(int(seq), f.Ladder)))
}

type site struct {
	*Server
	url string
	mux http.Handler
}

// newSite returns a server that got so many layers of each segment from the first on.
func newSite(t *testing.T, first uint32, layers ...int) site {
	s, mux := NewServer(), http.NewServeMux()
	mux.Handle("/hls/{playlist}", s.Playlists())
	mux.Handle("/hls/{variant}/{segment}", s.Segments())
	web := httptest.NewServer(mux)
	t.Cleanup(web.Close)
	for i, n := range layers {
		if err := s.Add(first+uint32(i), signed(first+uint32(i)), n); err != nil {
			t.Fatal(err)
		}
	}
	return site{s, web.URL + "/hls/", mux}
}

func (s site) get(name string) (*http.Response, []byte) {
	resp := must(http.Get(s.url + name))
	defer resp.Body.Close()
	return resp, must(io.ReadAll(resp.Body))
}

// names returns the addresses in a playlist.
func (s site) names(playlist string) []string {
	_, body := s.get(playlist)
	return slices.DeleteFunc(strings.Fields(string(body)), func(line string) bool { return line[0] == '#' })
}

func TestServersThatBeganApartGiveTheSameBytesByTheSameName(t *testing.T) {
	early, late := newSite(t, 5, slices.Repeat([]int{3}, 15)...), newSite(t, 8, slices.Repeat([]int{3}, 11)...)
	if resp, _ := late.get("1.m3u8"); resp.StatusCode != 503 {
		t.Error("a short playlist was given:", resp.Status)
	}
	late.Add(19, signed(19), 3)
	for _, variant := range late.names("live.m3u8") {
		if !slices.Equal(early.names(variant), late.names(variant)) {
			t.Fatal(early.names(variant), late.names(variant))
		}
		for _, name := range late.names(variant) {
			resp, a := early.get(name)
			if _, b := late.get(name); resp.StatusCode != 200 || !bytes.Equal(a, b) || resp.Header.Get("Cache-Control") != immutable {
				t.Errorf("%s: %v, with %d and %d bytes", name, resp, len(a), len(b))
			}
		}
	}
}

func TestWhatIsMissingIsNeverPassedOffAsAnother(t *testing.T) {
	s := newSite(t, 1, 3, 1, 0)
	s.Add(5, signed(5), 3) // and 4 never came
	names := s.names("3.m3u8")
	if resp, _ := s.get(names[1]); resp.StatusCode != 200 || resp.Request.URL.Path != "/hls/1/"+s.kept[1].renditions[0].name {
		t.Errorf("a rendition that is missing led to %v", resp.Request.URL)
	}
	guessed := fmt.Sprintf("3/1-%032d.ts", 0)
	for _, name := range []string{names[2], names[3], guessed, "0" + names[0][1:], "3/99-0.ts", "4.m3u8"} {
		if resp, _ := s.get(name); resp.StatusCode != 404 || resp.Header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: %v", name, resp)
		}
	}
	if _, body := s.get("3.m3u8"); len(names) != 5 || bytes.Count(body, []byte("#EXT-X-GAP")) != 2 {
		t.Errorf("got\n%s", body)
	}
}

func TestASegmentThatAnotherServerHasListedIsWaitedFor(t *testing.T) {
	ahead, behind := newSite(t, 1, 3, 3), newSite(t, 1, 3)
	behind.InTouch.Store(true)
	time.AfterFunc(50*time.Millisecond, func() { behind.Add(2, signed(2), 3) })
	if resp, _ := behind.get(ahead.names("2.m3u8")[1]); resp.StatusCode != 200 {
		t.Error(resp.Status)
	}
}

// A jump in the numbers is a burst of skips, some seconds before the next picture. ffmpeg never asks again after a 503.
func TestAPlayerKeepsItsPlaylistThroughAJumpInTheNumbers(t *testing.T) {
	s := newSite(t, 1, slices.Concat([]int{3, 3}, make([]int, 40))...)
	if resp, _ := s.get("1.m3u8"); resp.StatusCode != 200 {
		t.Error(resp.Status)
	}
	s.Add(43, signed(43), 3)
	if names := s.names("1.m3u8"); names[len(names)-1] != "1/"+s.name(43) {
		t.Error("then came", names)
	}
}

// A player keeps a few segments behind the end, and the skips of a jump come in a moment.
func TestTheLastSegmentsBeforeAJumpInTheNumbersCanStillBeFetched(t *testing.T) {
	s := newSite(t, 1, 1, 1, 1, 1)
	names := s.names("1.m3u8")
	if resp, _ := s.get(names[1]); resp.StatusCode != 200 {
		t.Fatal("before the jump:", resp.Status)
	}
	for seq := uint32(5); seq < 45; seq++ {
		s.Add(seq, stream.Segment{}, 0)
	}
	for _, name := range names[2:] {
		if resp, _ := s.get(name); resp.StatusCode != 200 {
			t.Errorf("%s was listed just before the jump: %s", name, resp.Status)
		}
	}
}

// The due times run on through a jump. One television asks each second for the last four that are listed. Another
// keeps three target durations behind, and passes over whatever has left the playlist.
func TestATelevisionLosesNothingOnEitherSideOfAJumpInTheNumbers(t *testing.T) {
	const before, after, behind = 15, 40, 6
	for _, jump := range []uint32{1, 3, 5, 11, 17, 40, 130, 1e6} {
		for _, client := range []string{"", "192.0.2.1"} {
			synctest.Test(t, func(t *testing.T) {
				s := NewServer()
				s.InTouch.Store(true)
				var made, ends []string
				got, first := map[string]bool{}, 0
				for second := uint32(1); second <= before+after; second++ {
					seq := second
					if second > before {
						seq += jump
					}
					s.Add(seq, signed(second), 1)
					made = append(made, "1/"+s.name(seq))
					for skip := uint32(1); second == before && skip <= min(jump, 130); skip++ {
						s.Add(seq+skip, stream.Segment{}, 0)
					}
					time.Sleep(900 * time.Millisecond)
					ask := func(h http.Handler, name string) *httptest.ResponseRecorder {
						w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/"+name+"?"+lastQuery, nil)
						r.Header.Set("X-Forwarded-For", client)
						h.ServeHTTP(w, r)
						return w
					}
					w := ask(s.Playlists(), "1.m3u8")
					names, was := slices.DeleteFunc(strings.Fields(w.Body.String()), func(line string) bool { return line[0] == '#' }), first
					if fmt.Sscanf(names[0], "1/%d-", &first); w.Code == 200 && first < was {
						t.Errorf("a jump of %d: the playlist went back from %d to %d", jump, was, first)
					}
					for _, name := range names[max(len(names)-4, 0):] {
						got[name] = got[name] || ask(s.Segments(), name).Code == 307
					}
					if late := len(made) - behind; late >= 0 && late < before && !slices.Contains(names, made[late]) {
						t.Errorf("a jump of %d: segment %d left the playlist too soon", jump, late+1)
					}
					ends = append(ends, names[len(names)-1])
					time.Sleep(100 * time.Millisecond)
				}
				for _, name := range made {
					if !got[name] {
						t.Errorf("a jump of %d: %s was never among the last four", jump, name)
					}
				}
				if !slices.Equal(ends[before+12:], made[before+12:]) || len(s.kept) > 100 {
					t.Errorf("a jump of %d: the playlist has not caught up, or %d are kept", jump, len(s.kept))
				}
			})
		}
	}
}

func TestOnlyTheLatestAreKept(t *testing.T) {
	s := newSite(t, 1, 1)
	old := s.names("1.m3u8")[0]
	s.Add(1e6, signed(1e6), 1)
	names := s.names("1.m3u8")
	gone, _ := s.get(old)
	if resp, _ := s.get(names[len(names)-1]); gone.StatusCode != 404 || resp.StatusCode != 200 || len(s.kept) != 3*len(names) {
		t.Errorf("%s and %s, with %d listed of %d", gone.Status, resp.Status, len(names), len(s.kept))
	}
}

// The run crosses a jump in the encoder's times, and the wrap of a transport stream's.
func TestFFmpegDecodesEachVariantWithoutComplaint(t *testing.T) {
	s := newSite(t, 95_430, slices.Repeat([]int{3}, 12)...)
	for _, variant := range s.names("live.m3u8") {
		var joined bytes.Buffer
		for _, name := range s.names(variant) {
			_, body := s.get(name)
			joined.Write(body)
		}
		var complaints strings.Builder
		cmd := exec.Command("ffmpeg", "-v", "warning", "-i", "-", "-map", "0", "-fps_mode", "passthrough", "-f", "framecrc", "-")
		cmd.Stdin, cmd.Stderr = &joined, &complaints
		out, err := cmd.Output()
		pictures, packets := bytes.Count(out, []byte("\n0,")), bytes.Count(out, []byte("\n1,"))
		if err != nil || complaints.Len() > 0 || pictures != 12*30 || packets != 563 { // the clip ends in half a packet
			t.Errorf("%s: %d pictures and %d packets of sound: %v\n%s", variant, pictures, packets, err, &complaints)
		}
	}
}

// at2997 returns a segment of the clip as an encoder would make it from a feed of 29.97 frames a second.
func at2997(seq uint32) stream.Segment {
	usual := signed(seq)
	var layers [][]byte
	for _, raw := range clip.Segment(int(seq), usual.Format.Ladder) {
		var layer []byte
		for r := media.NewReader(bytes.NewReader(raw)); ; {
			track, err := r.Next()
			if err != nil {
				break
			}
			for _, s := range track.Samples {
				if track.Scale == media.VideoScale {
					s.Duration, s.PTSOffset = s.Duration+s.Duration/1000, s.PTSOffset+s.PTSOffset/1000
				}
			}
			layer = must(track.Append(layer, 1))
		}
		layers = append(layers, layer)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return must(stream.Sign(key, "final", usual.Format, seq, time.Duration(seq)*time.Second, layers))
}

// RFC 8216, 4.3.2.3: EXT-X-DISCONTINUITY MUST be present if there is a change in the timestamp sequence.
// The guide goes on air with the test pattern, here for ten hours, and then restarts the encoder for OBS.
func TestAChangeOfFrameRateIsMarked(t *testing.T) {
	const first = 36_000
	s := newSite(t, first, slices.Repeat([]int{1}, 6)...)
	for seq := uint32(first + 6); seq < first+12; seq++ {
		s.Add(seq, at2997(seq), 1)
	}
	_, playlist := s.get("1.m3u8")
	if parts := strings.Split(string(playlist), "#EXT-X-DISCONTINUITY\n"); len(parts) != 2 || strings.Count(parts[0], ".ts") != 6 {
		t.Errorf("the times jump by 36 s after six segments, and the playlist is\n%s", playlist)
	}
}
