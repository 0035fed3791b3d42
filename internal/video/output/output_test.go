package output

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var small = media.Size{Width: 320, Height: 180}

// play plays the clip with the given layers of each segment; 0 is a skip.
func play(t *testing.T, add func(media.Fragment, stream.Group), played ...int) {
	var m media.Muxer
	for n, layers := range played {
		if layers > 0 {
			f, err := m.Mux(clip.Segment(n, clip.Ladder()[:layers]))
			if err != nil {
				t.Fatal(err)
			}
			add(f, stream.Group{})
		}
	}
}

func TestFFmpegLosesNothingThroughChangesOfQualityAndASkip(t *testing.T) {
	var written bytes.Buffer
	played, p := []int{1, 3, 2, 3, 0, 1, 3}, NewPipe(&written)
	play(t, func(f media.Fragment, _ stream.Group) { p.Write(t.Context(), f) }, played...)
	file := written.Bytes()
	var alone [][]byte
	for n, layers := range played {
		if layers > 0 {
			alone = append(alone, mediatest.Pictures(t, mediatest.MP4(t, clip.Segment(n, clip.Ladder()[:layers])), small)...)
		}
	}
	if got := mediatest.Pictures(t, file, small); len(got) != 6*30 || !reflect.DeepEqual(got, alone) {
		t.Errorf("six seconds came out as %d pictures, or not as each segment's do alone", len(got))
	}
	if got := len(mediatest.Sound(t, file)) / media.SampleLen; math.Abs(float64(got-6*media.SampleRate)) > media.PacketSamples {
		t.Errorf("the sound lasts %d samples", got)
	}
}

func TestOnlyNamedPagesMayReadTheHLSAddress(t *testing.T) {
	h := NewHLS("https://mine.example")
	play(t, h.Add, 1)
	for _, c := range []struct {
		host, page string
		admitted   bool
	}{
		{"127.0.0.1:8090", "", true},
		{"[::1]:8090", "", true},
		{"localhost:8090", "", true},
		{"study.local:8090", "", true},
		{"127.0.0.1:8090", "https://mine.example", true},
		{"127.0.0.1:8090", "https://theirs.example", false},
		{"127.0.0.1:8090", "null", false},
		{"theirs.example:8090", "", false},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "http://"+c.host+"/0.m4s", nil)
		r.Header.Set("Origin", c.page)
		h.ServeHTTP(w, r)
		if readers := w.Header().Get("Access-Control-Allow-Origin"); (w.Code == http.StatusOK) != c.admitted || c.admitted && readers != c.page {
			t.Errorf("%+v: status %d, for %q", c, w.Code, readers)
		}
	}
}

func TestTwoRecordingsAreNotMixedInOneFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "match.mp4")
	for _, words := range []string{"second", "first"} {
		file, err := Create(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			file.Write([]byte(words))
			file.Close()
			if got, _ := os.ReadFile(path); string(got) != "first" {
				t.Errorf("the file holds %q", got)
			}
		})
	}
}

func TestFFmpegPlaysTheHLSAddress(t *testing.T) {
	h := NewHLS()
	play(t, h.Add, 1, 1, 1, 1, 1, 1, 1, 1, 1, 3, 0, 2, 3, 1, 1)
	server := httptest.NewServer(h)
	defer server.Close()

	// There must be no hole at the skip, by the player's clock or by the stream's own,
	// on which the playlist starts eight seconds in and pictures are shown 0.2 s after that.
	for _, until := range [][]string{{"-t", "3.99"}, {"-copyts", "-to", "12.19"}} {
		out := mediatest.FFmpeg(t, nil, slices.Concat([]string{"-live_start_index", "0", "-i", server.URL + PlaylistPath},
			until, []string{"-an", "-fps_mode", "passthrough", "-f", "framecrc", "-"})...)
		if got := strings.Count(string(out), "\n0,"); got != 4*30 {
			t.Errorf("with %v, four seconds came out as %d pictures", until, got)
		}
	}
	for path, want := range map[string]int{"/0.m4s": http.StatusNotFound, "/1.m4s": http.StatusOK, "/14.m4s": http.StatusNotFound} {
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, httptest.NewRequest("GET", server.URL+path, nil)); w.Code != want {
			t.Errorf("%s: status %d, want %d", path, w.Code, want)
		}
	}
}

func TestTheHLSAddressGivesAnotherHeaderWhenTheSoundChanges(t *testing.T) {
	h := NewHLS()
	for n, rate := range []int{48000, 48000, 44100, 44100} {
		h.Add(media.Fragment{Init: fmt.Append(nil, "header ", n), Sound: media.SoundFormat{Rate: rate}}, stream.Group{})
	}
	list, _ := h.find(PlaylistPath)
	if header, _ := h.find("/init-1.mp4"); string(header) != "header 2" || !bytes.Contains(list, []byte("\n1.m4s\n#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"init-1.mp4\"")) {
		t.Errorf("the second header is %q, and the list:\n%s", header, list)
	}
}

// filling is a file on a disk that has only so much room.
type filling struct {
	*os.File
	room int
}

func (f *filling) Write(b []byte) (int, error) {
	n, err := f.File.Write(b[:min(len(b), f.room)])
	if f.room -= n; n < len(b) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestARecordingHasNothingOfAFragmentThatFailed(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "match.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	p := NewPipe(&filling{file, 9})
	first, second := p.Write(t.Context(), media.Fragment{Data: []byte("first")}), p.Write(t.Context(), media.Fragment{Data: []byte("second")})
	if got, _ := os.ReadFile(file.Name()); first != nil || !errors.Is(second, syscall.ENOSPC) || string(got) != "first" {
		t.Errorf("after %v and %v, the file holds %q", first, second, got)
	}
}

func TestAnotherPagesVideoElementMayNotPlayTheHLSAddress(t *testing.T) {
	h := NewHLS("https://mine.example")
	for line, want := range map[string]bool{"Referer https://mine.example/a": true, "Referer https://theirs.example/": false, "Sec-Fetch-Site cross-site": false, "Sec-Fetch-Site none": true} {
		r := httptest.NewRequest("GET", "http://127.0.0.1:8090"+PlaylistPath, nil)
		name, value, _ := strings.Cut(line, " ")
		if r.Header.Set(name, value); h.admits(r) != want {
			t.Errorf("with %s, it is admitted: %t", line, !want)
		}
	}
}

func TestAPlaylistIsSeenToEndThoughTheNextBeginsAtOnce(t *testing.T) {
	h := NewHLS()
	play(t, h.Add, 1, 1)
	h.EndNow()
	play(t, h.Add, 1, 1)
	ended, _ := h.find(PlaylistPath)
	play(t, h.Add, 1)
	if next, _ := h.find(PlaylistPath); !bytes.HasSuffix(ended, []byte("\n1.m4s\n#EXT-X-ENDLIST\n")) || bytes.Count(next, []byte("#EXTINF")) != 3 {
		t.Errorf("it was\n%sand then\n%s", ended, next)
	}
}

func TestARequestWaitsForTheFirstGroupOfTheNextMatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, second := NewHLS(), media.Fragment{Length: time.Second}
		h.Add(second, stream.Group{})
		h.End()
		h.Add(second, stream.Group{Length: 2})
		time.AfterFunc(time.Second, func() { h.Add(second, stream.Group{Length: 2, Place: 1}) })
		w := httptest.NewRecorder()
		h.ServeHTTP(w, httptest.NewRequest("GET", "http://127.0.0.1"+PlaylistPath, nil))
		if got := w.Body.String(); !strings.HasSuffix(got, "#EXTINF:2.000,\n1.m4s\n") {
			t.Errorf("the playlist is\n%s", got)
		}
	})
}
