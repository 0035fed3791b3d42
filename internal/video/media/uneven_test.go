package media_test

import (
	"bytes"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// edited returns the base of one of the clip's segments, with its pictures changed.
func edited(t *testing.T, n int, edit func(video *media.Track)) [][]byte {
	t.Helper()
	var layer []byte
	for r := media.NewReader(bytes.NewReader(clip.Segment(n, clip.Ladder())[0])); ; {
		track, err := r.Next()
		if err != nil {
			return [][]byte{layer}
		}
		if track.Codec.IsVideo() {
			edit(&track)
		}
		if layer, err = track.Append(layer, uint32(n)); err != nil {
			t.Fatal(err)
		}
	}
}

// hurried shows a segment's pictures in a fifth of the time, and holds the last, as when an advertisement cuts it short.
func hurried(video *media.Track) {
	saved := uint32(0)
	for _, s := range video.Samples {
		saved += s.Duration - s.Duration/5
		s.Duration, s.PTSOffset = s.Duration/5, s.PTSOffset/5
	}
	video.Samples[len(video.Samples)-1].Duration += saved
}

// crammed is the same, from an encoder that decodes the pictures evenly.
func crammed(video *media.Track) {
	at := int32(0)
	for _, s := range video.Samples {
		s.PTSOffset = (at+s.PTSOffset)/5 - at
		at += int32(s.Duration)
	}
}

func TestAnUnevenSegmentLeavesTheOthersInSync(t *testing.T) {
	t.Parallel()
	lags := func(edit func(*media.Track)) (all []float64) {
		segments := [][][]byte{clip.Segment(0, clip.Ladder())[:1], edited(t, 1, edit), clip.Segment(2, clip.Ladder())[:1]}
		stream, film := mediatest.MP4(t, segments...), movie(t, segments...)
		fragmented := film + ".fragmented.mp4"
		if err := os.WriteFile(fragmented, stream, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{film, fragmented} {
			pictures := probed(t, path, "packet=pts_time", "-select_streams", "v")
			sound := probed(t, path, "packet=pts_time", "-select_streams", "a")
			all = append(all, slices.Min(pictures)-sound[0], slices.Max(pictures)-slices.Max(sound))
		}
		return append(all, slices.Max(mediatest.Times(t, stream, "v"))-slices.Max(mediatest.Times(t, stream, "a")))
	}
	want := lags(func(*media.Track) {})
	for name, edit := range map[string]func(*media.Track){"hurried": hurried, "crammed": crammed} {
		if got := lags(edit); !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 0.002 }) {
			t.Errorf("with a segment %s, the pictures follow the sound by %v s, and otherwise by %v", name, got, want)
		}
	}
}

func TestAMovieOpensHoweverOftenItsParameterSetsChange(t *testing.T) {
	t.Parallel()
	const count = 1100
	for name, kinds := range map[string]int{"two in turn": 2, "each its own": count} {
		var segments [][][]byte
		for n := range count {
			segments = append(segments, edited(t, n, func(video *media.Track) {
				sets := *video.Codec.(*codecs.H264)
				sets.PPS = append(bytes.Clone(sets.PPS), make([]byte, n%kinds)...) // a decoder passes over trailing zeros
				video.Codec, video.Samples = &sets, video.Samples[:1]
			}))
		}
		if got := len(decoded(t, movie(t, segments...), "v")); got != count {
			t.Errorf("with %s, it has %d of %d pictures", name, got, count)
		}
	}
}
