package media

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"layermesh/internal/core/stream"
)

// groupHead opens the box that gives a segment's group: its length, and then the place.
const groupHead = "\x00\x00\x00\x0almgr"

// MarkGroup returns a base that says where its segment stands in a group.
func MarkGroup(base []byte, g stream.Group) []byte {
	return slices.Concat(base, []byte(groupHead), []byte{g.Length, g.Place})
}

// groupOf returns what a base says of that, if anything.
func groupOf(base []byte) (g stream.Group, marked bool) {
	for len(base) >= len(groupHead)+2 {
		if rest, found := bytes.CutPrefix(base, []byte(groupHead)); found {
			return stream.Group{Length: rest[0], Place: rest[1]}, true
		}
		size := max(int64(binary.BigEndian.Uint32(base)), boxHeadLen)
		base = base[min(size, int64(len(base))):]
	}
	return g, false
}

// ReadCoding returns what a segment's pictures depend on, or says why players could not follow them.
// Without a group's mark, the layers may be any bytes, and the encoder answers for it that they stand alone.
func ReadCoding(layers [][]byte) (c stream.Coding, err error) {
	if len(layers) == 0 {
		return c, nil
	}
	group, marked := groupOf(layers[0])
	if !marked {
		return c, nil
	}
	c.Group = group
	var below Track
	for j, layer := range layers {
		var t Track
		if len(layer) > 0 {
			t, err = checkPictures(layer, below)
		}
		switch below = t; {
		case err != nil:
			return c, fmt.Errorf("layer %d: %w", j+1, err)
		case len(layer) == 0:
		case t.isSpare():
			c.Adds = c.Adds.With(j)
		case t.Samples[0].IsNonSyncSample:
			c.Continues = c.Continues.With(j)
		}
	}
	return c, c.Validate(len(layers))
}

// readPictures returns those of a layer in a group. Its key frames are the IDR frames, whichever box may have flagged them.
func readPictures(layer []byte) (Track, error) {
	t, err := NewReader(bytes.NewReader(layer)).Next()
	for _, s := range t.Samples {
		first, _ := firstSlice(s.Payload)
		s.IsNonSyncSample = typeOf(first) != h264.NALUTypeIDR
	}
	return t, err
}

// topPictures returns those of the highest layer that has any, with the rest of their rendition.
func topPictures(layers [][]byte) (Track, error) {
	top := len(layers) - 1
	for top > 0 && len(layers[top]) == 0 {
		top--
	}
	if _, grouped := groupOf(layers[0]); !grouped {
		return NewReader(bytes.NewReader(layers[top])).Next()
	}
	video, err := readPictures(layers[top])
	if err != nil || top == 0 || !video.isSpare() {
		return video, err
	}
	kept, err := readPictures(layers[top-1])
	return merge(kept, video), err
}

// checkPictures is [readPictures], and checks that any unreferenced frames can be put back.
func checkPictures(layer []byte, below Track) (Track, error) {
	t, err := readPictures(layer)
	switch referenced := func(s *fmp4.Sample) bool { return IsReferenced(s.Payload) }; {
	case err != nil:
		return t, ErrNotVideo
	case !t.isSpare():
	case slices.ContainsFunc(t.Samples, referenced):
		return t, errors.New("it begins with an unreferenced frame, but has other kinds too")
	case below.Scale != t.Scale:
		return t, errors.New("it has unreferenced frames, so the layer below must have their rendition, with the same timescale")
	}
	return t, nil
}

// isSpare reports whether a track has only pictures that [Track.Split] has taken out of another.
func (t Track) isSpare() bool {
	return t.Samples[0].IsNonSyncSample && !IsReferenced(t.Samples[0].Payload)
}

// Split divides a rendition into two layers. The first plays by itself, at a lower frame rate. The second
// has the pictures that no other refers to, if there are any. Each picture keeps both of its times.
func (t Track) Split() (kept, spare Track) {
	all, end := t.timed()
	var parts [2][]timedSample
	for _, s := range all {
		if IsReferenced(s.Payload) {
			parts[0] = append(parts[0], s)
		} else {
			parts[1] = append(parts[1], s)
		}
	}
	return t.with(parts[0], end), t.with(parts[1], end)
}

// merge undoes [Track.Split].
func merge(kept, spare Track) Track {
	all, end := kept.timed()
	more, _ := spare.timed()
	all = append(all, more...)
	slices.SortStableFunc(all, func(a, b timedSample) int { return cmp.Compare(a.decoded, b.decoded) })
	return kept.with(all, end)
}

type timedSample struct {
	fmp4.Sample
	decoded uint64
}

// timed returns copies of the samples, and when the last ends.
func (t Track) timed() (all []timedSample, end uint64) {
	end = t.Start
	for _, s := range t.Samples {
		all = append(all, timedSample{*s, end})
		end += uint64(s.Duration)
	}
	return all, end
}

// with returns the track with other samples, each of which lasts until the next.
func (t Track) with(samples []timedSample, end uint64) Track {
	t.Start, t.Samples = end, make([]*fmp4.Sample, len(samples))
	for i, s := range slices.Backward(samples) {
		s.Duration = uint32(max(t.Start, s.decoded) - s.decoded)
		t.Start, t.Samples[i] = s.decoded, &s.Sample
	}
	return t
}
