package media_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var thumbnail = media.Size{Width: 64, Height: 36}

func TestChunksPlayJustAsTheWholeDoes(t *testing.T) {
	var m media.Muxer
	var segments [][][]byte
	var file []byte
	for n := range 3 {
		segments = append(segments, clip.Segment(n, clip.Ladder()))
		f, err := m.MuxChunks(segments[n])
		if err != nil || len(f.Cuts) < 4 {
			t.Fatalf("a second has %d cuts: %v", len(f.Cuts), err)
		}
		if n == 0 {
			file = f.Init
		}
		file = append(file, f.Data...)
	}
	seen := func(file []byte) []any {
		return []any{mediatest.Pictures(t, file, thumbnail), mediatest.Sound(t, file), mediatest.Times(t, file, "v"), mediatest.Times(t, file, "a")}
	}
	if !reflect.DeepEqual(seen(file), seen(mediatest.MP4(t, segments...))) {
		t.Error("the pictures, the sound or their times differ")
	}
}

func TestAFragmentCanBeLeftAtAnyCut(t *testing.T) {
	var m media.Muxer
	var file []byte
	for n := range clip.Seconds {
		f, _ := m.MuxChunks(clip.Segment(n, clip.Ladder()[:1+n%3]))
		if n == 0 {
			file = bytes.Clone(f.Init)
		}
		cut := f.Cuts[n%len(f.Cuts)]
		file, m = append(file, f.Data[:cut.At]...), cut.Then
	}
	mediatest.Pictures(t, file, thumbnail, "-xerror", "-err_detect", "explode")
	var ends []float64
	for kind, longest := range map[string]float64{"v": 0.08, "a": 0.022} {
		times := mediatest.Times(t, file, kind)
		for i := range times[1:] {
			if step := times[i+1] - times[i]; step <= 0 || step > longest {
				t.Errorf("%s has a step of %.3f s at %.3f", kind, step, times[i])
			}
		}
		ends = append(ends, slices.Max(times))
	}
	if apart := slices.Max(ends) - slices.Min(ends); apart > 0.06 {
		t.Errorf("pictures and sound end %.3f s apart", apart)
	}
}
