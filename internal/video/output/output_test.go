package output

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var small = media.Size{Width: 320, Height: 180}

// play plays the clip with the given layers of each segment; 0 is a skip.
func play(t *testing.T, add func(media.Fragment), played ...int) {
	var m media.Muxer
	for n, layers := range played {
		if layers > 0 {
			f, err := m.Mux(clip.Segment(n, clip.Ladder()[:layers]))
			if err != nil {
				t.Fatal(err)
			}
			add(f)
		}
	}
}

func drain(t *testing.T, p *Pipe) []byte {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var file bytes.Buffer
	if err := p.Run(ctx, &file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFFmpegLosesNothingThroughChangesOfQualityAndASkip(t *testing.T) {
	played, p := []int{1, 3, 2, 3, 0, 1, 3}, NewPipe()
	play(t, p.Add, played...)
	file := drain(t, p)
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

func TestAPausedPlayerLosesTheOldestFragments(t *testing.T) {
	p := NewPipe()
	for i := range backlog + 2 {
		p.Add(media.Fragment{Init: []byte("init "), Data: []byte{'a' + byte(i)}})
	}
	if got := string(drain(t, p)); got != "init cdefghij" {
		t.Errorf("got %q", got)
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
	for path, want := range map[string]int{"/1.m4s": http.StatusNotFound, "/2.m4s": http.StatusOK, "/14.m4s": http.StatusNotFound} {
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, httptest.NewRequest("GET", path, nil)); w.Code != want {
			t.Errorf("%s: status %d, want %d", path, w.Code, want)
		}
	}
}
