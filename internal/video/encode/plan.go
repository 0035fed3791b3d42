package encode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"layermesh/internal/video/media"
)

// plan is how one segment's pictures are made.
type plan struct {
	ladder []int
	parts  []part  // for each layer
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
}

// show gives the segment's i'th picture to the workers that want it.
func (p plan) show(ctx context.Context, i int, picture []byte) error {
	for _, part := range p.parts {
		if i%part.every != 0 {
			continue
		}
		if err := send(ctx, part.in, picture); err != nil {
			return err
		}
	}
	return nil
}

// pictures waits for the layers of the n'th segment.
func (p plan) pictures(ctx context.Context, n int64, captions [][]byte) (layers [][]byte, err error) {
	layers = make([][]byte, len(p.ladder))
	for j, part := range p.parts {
		t, err := part.take(ctx, part.cadence.Frames)
		if err == nil {
			err = part.finish(&t, n, captions)
		}
		if err == nil {
			layers[j], err = t.Append(nil, uint32(n+1))
		}
		if err != nil {
			return nil, fmt.Errorf("cannot encode layer %d: %w", j+1, err)
		}
	}
	return layers, nil
}

// finish gives the pictures of the n'th segment their times and their captions.
// However an encoder reorders them, the first is shown as the segment starts, so
// that one rendition can follow another.
func (r rendition) finish(t *media.Track, n int64, captions [][]byte) error {
	var units h264.AVCC
	if units.Unmarshal(t.Samples[0].Payload) != nil || !h264.IsRandomAccess(units) {
		return errors.New("the encoder did not begin a segment with a key frame; choose another with --codec")
	}
	var at int64
	shown := make([]int64, len(t.Samples))
	for i, s := range t.Samples {
		shown[i], at = at+int64(s.PTSOffset), at+int64(s.Duration)
	}
	inOrder := slices.Sorted(slices.Values(shown))
	ticks := func(i int) int64 { return r.cadence.Ticks(n*int64(r.cadence.Frames)+int64(i), media.VideoScale) }
	t.Scale, t.Start = media.VideoScale, uint64(ticks(0))
	for i, s := range t.Samples {
		place, _ := slices.BinarySearch(inOrder, shown[i])
		s.Duration, s.PTSOffset, s.IsNonSyncSample = uint32(ticks(i+1)-ticks(i)), int32(ticks(place)-ticks(i)), i > 0
		s.Payload = media.AddCaptions(s.Payload, bytes.Join(captions[place*r.every:][:r.every], nil))
	}
	return nil
}
