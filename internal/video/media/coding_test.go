package media_test

import (
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestEveryPictureIsWholeThroughFallsAndRises(t *testing.T) {
	// The middle rendition comes and goes, and the top one changes its size.
	all := slices.Concat(mediatest.Groups(t, 0, 8, 108, 180), mediatest.Groups(t, 8, 4, 0, 144))
	var segments [][][]byte
	var want []string
	for n, layers := range []int{4, 1, 2, 2, 3, 4, 4, 3, 2, 1, 4, 4} {
		segments, want = append(segments, all[n].Layers[:layers]), append(want, all[n].Shows[layers-1]...)
	}
	file := mediatest.MP4(t, segments...)
	if got := mediatest.Digests(t, file); !slices.Equal(got, want) {
		t.Errorf("got %d pictures, which are not the %d that were encoded", len(got), len(want))
	}
	times := mediatest.Times(t, file, "v")
	if !slices.IsSorted(times) || times[len(times)-1]-times[0] < 11.95 || times[len(times)-1]-times[0] > 11.97 {
		t.Errorf("they are shown at %.2f", times)
	}
}

func TestTheCodingIsReadFromThePictures(t *testing.T) {
	all, f := mediatest.Groups(t, 0, 2, 108, 180), stream.Format{Segment: 1e9, Ladder: make([]int, 4)}
	for n, g := range all {
		if got, err := media.ReadCoding(g.Layers); err != nil || got != stream.Grouped(f, int64(n), 0b1000) {
			t.Errorf("segment %d has %+v, %v", n, got, err)
		}
	}
	for _, layers := range [][][]byte{nil, {nil}, {[]byte("any bytes at all"), []byte("and more")}, clip.Segment(0, clip.Ladder())} {
		if got, err := media.ReadCoding(layers); err != nil || got != (stream.Coding{}) {
			t.Errorf("a segment with no mark has %+v, %v", got, err)
		}
	}

	first, second := all[0].Layers, all[1].Layers
	for want, layers := range map[string][][]byte{
		"first of its group":      {first[0], second[1]},
		"base does not begin":     {media.MarkGroup(second[1], stream.Group{Length: 2, Place: 1})},
		"layer below must have":   {second[0], nil, second[3]},
		"not directly above":      {second[0], second[2], second[3], second[3]},
		"layer 2: the stream":     {second[0], []byte("noise")},
		"beyond the end of its g": {media.MarkGroup(clip.Segment(0, []int{0})[0], stream.Group{Length: 2, Place: 2})},
	} {
		if _, err := media.ReadCoding(layers); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzReadCoding(f *testing.F) {
	layers := tiny(f)
	f.Add(layers[0], layers[1], layers[2])
	f.Fuzz(func(_ *testing.T, base, second, third []byte) {
		media.ReadCoding([][]byte{media.MarkGroup(base, stream.Group{Length: 2, Place: 1}), second, third})
	})
}
