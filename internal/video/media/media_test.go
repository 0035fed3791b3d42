package media_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
)

// tiny returns the first two samples of each track of the clip's layers, cut short.
func tiny(t testing.TB) (layers [][]byte) {
	for _, raw := range clip.Segment(0, make([]int, len(clip.Ladder()))) {
		var layer []byte
		for r := media.NewReader(bytes.NewReader(raw)); ; {
			track, err := r.Next()
			if err != nil {
				break
			}
			track.Samples = track.Samples[:2]
			for _, s := range track.Samples {
				s.Payload = s.Payload[:16]
			}
			if layer, err = track.Append(layer, 1); err != nil {
				t.Fatal(err)
			}
		}
		layers = append(layers, layer)
	}
	return layers
}

func TestTruncatedLayersAreRefused(t *testing.T) {
	base := tiny(t)[0]
	for n := range len(base) + 1 {
		if _, err := new(media.Muxer).Mux([][]byte{base[:n]}); errors.Is(err, media.ErrNotVideo) != (n < len(base)) {
			t.Fatalf("the first %d of %d bytes: got %v", n, len(base), err)
		}
	}
}

func TestPaddingChangesNothing(t *testing.T) {
	var a, b media.Muxer
	plain, _ := a.Mux(clip.Segment(3, []int{0, 0, 0}))
	padded, err := b.Mux(clip.Segment(3+clip.Seconds, []int{400, 500, 700, 1000, 1400}))
	if err != nil || !bytes.Equal(plain.Data, padded.Data) {
		t.Fatalf("padded layers made another fragment; error %v", err)
	}
}

func TestASegmentHoldsWholeFrames(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		fps     float64
		segment time.Duration
		want    media.Cadence
	}{
		{50, 1000 * ms, media.Cadence{Frames: 50, Length: 1000 * ms}},
		{59.94, 1000 * ms, media.Cadence{Frames: 60, Length: 1001 * ms}},
		{23.976, 2000 * ms, media.Cadence{Frames: 48, Length: 2002 * ms}},
		{25, 500 * ms, media.Cadence{Frames: 13, Length: 500 * ms}},
		{0.1, 1000 * ms, media.Cadence{Frames: 1, Length: 1000 * ms}},
	} {
		if got := media.NewCadence(c.fps, c.segment); got != c.want {
			t.Errorf("%v a second in %v: got %v", c.fps, c.segment, got)
		}
	}
}

func FuzzMux(f *testing.F) {
	seed := tiny(f)
	f.Add(seed[0], seed[1])
	f.Fuzz(func(t *testing.T, base, upper []byte) { new(media.Muxer).Mux([][]byte{base, upper}) })
}

func FuzzCaptions(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\xb2GA94\x03\x42\xff\xfc\x94\x20\xfc\x80\x80\xff"), []byte("\x00\x00\x00\x02\x09\xf0\x00\x00\x00\x01\x65"))
	f.Fuzz(func(t *testing.T, mpeg2, picture []byte) {
		triplets := media.FindCaptions(mpeg2)
		if bytes.Contains(triplets, []byte{0, 0, 1}) || !bytes.Contains(media.AddCaptions(picture, triplets), triplets) {
			t.Fatalf("the triplets are %x", triplets)
		}
	})
}
