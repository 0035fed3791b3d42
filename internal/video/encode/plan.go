package encode

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// plan is how one segment's pictures are made.
type plan struct {
	ladder []int
	group  stream.Group
	parts  []part
	load   float64 // the share of the time for which the busiest worker was lately busy
}

// lane is a worker, and the rendition that it makes.
type lane struct {
	rendition
	*worker
}

// part is a lane's in one segment.
type part struct {
	*lane
	key   bool  // it begins with a key frame
	order []int // of the pictures that the worker is shown
}

// show gives the segment's i'th picture to the workers that want it.
func (p plan) show(ctx context.Context, i int, picture []byte) error {
	for _, part := range p.parts {
		for range part.showings(i) {
			if err := send(ctx, part.in, picture); err != nil {
				return err
			}
		}
	}
	return nil
}

// showings returns how often the worker is shown the segment's i'th picture.
func (p part) showings(i int) int {
	switch at := slices.Index(p.order, i/p.every); {
	case i%p.every != 0:
		return 0
	case at > 0 && p.order[at-1] == filler:
		return 2
	}
	return 1
}

// pictures waits for the layers of the n'th segment. Those that the ladder omits are empty.
func (p plan) pictures(ctx context.Context, n int64, captions [][]byte) ([][]byte, error) {
	layers := make([][]byte, len(p.ladder))
	for _, part := range p.parts {
		if err := part.fill(ctx, layers[part.layer:], n, captions); err != nil {
			return nil, fmt.Errorf("cannot encode layer %d: %w", part.layer+1, err)
		}
	}
	return layers, nil
}

// fill makes the first of the layers, and the next too if the rendition is split.
func (p part) fill(ctx context.Context, layers [][]byte, n int64, captions [][]byte) error {
	t, err := p.take(ctx, len(p.order))
	if err != nil {
		return err
	}
	var units h264.AVCC
	if p.key && (units.Unmarshal(t.Samples[0].Payload) != nil || !h264.IsRandomAccess(units)) {
		return errors.New("the encoder did not begin a segment with a key frame; choose another with --codec")
	}
	shown, err := p.finish(&t, n)
	if err != nil {
		return err
	}
	p.caption(shown, captions)
	tracks := []media.Track{t}
	if p.split {
		kept, spare := t.Split()
		tracks = []media.Track{kept, spare}
	}
	for j, t := range tracks {
		if len(t.Samples) == 0 {
			continue
		}
		if layers[j], err = t.Append(nil, uint32(n+1)); err != nil {
			return err
		}
	}
	return nil
}

// finish leaves out the fillers, gives the pictures of the n'th segment their times, and returns them in the order in which they are shown.
// However an encoder reorders them, the first is shown as the segment starts, so that one rendition can follow another.
func (p part) finish(t *media.Track, n int64) (shown []*fmp4.Sample, err error) {
	ticks := func(i int) int64 { return p.cadence.Ticks(n*int64(p.cadence.Frames)+int64(i), media.VideoScale) }
	all, places := t.Samples, placesOf(t.Samples)
	t.Scale, t.Start, t.Samples = media.VideoScale, uint64(ticks(0)), nil
	shown = make([]*fmp4.Sample, p.cadence.Frames)
	for at, s := range all {
		i, number := len(t.Samples), p.order[places[at]]
		if number == filler && media.IsReferenced(s.Payload) {
			return nil, errors.New("the encoder did not keep to its pattern of B-frames; choose another with --codec")
		} else if number == filler {
			continue
		}
		s.Duration, s.PTSOffset, s.IsNonSyncSample = uint32(ticks(i+1)-ticks(i)), int32(ticks(number)-ticks(i)), i > 0 || !p.key
		t.Samples, shown[number] = append(t.Samples, s), s
	}
	return shown, nil
}

// placesOf returns where each sample comes in the order of showing.
func placesOf(samples []*fmp4.Sample) []int {
	var decoded int64
	times, places := make([]int64, len(samples)), make([]int, len(samples))
	for i, s := range samples {
		times[i], places[i] = decoded+int64(s.PTSOffset), i
		decoded += int64(s.Duration)
	}
	byTime := slices.Clone(places)
	slices.SortStableFunc(byTime, func(a, b int) int { return int(times[a] - times[b]) })
	for place, i := range byTime {
		places[i] = place
	}
	return places
}

// caption gives pictures the captions of the feed's frames. Those of a picture that some viewers will lack go with the next that all have.
func (r rendition) caption(shown []*fmp4.Sample, captions [][]byte) {
	var waiting []byte
	for i, s := range shown {
		waiting = append(waiting, slices.Concat(captions[i*r.every:][:r.every]...)...)
		if !r.split || media.IsReferenced(s.Payload) {
			s.Payload, waiting = media.AddCaptions(s.Payload, waiting), nil
		}
	}
}
