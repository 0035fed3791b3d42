package export

// A match that follows other video at once may begin between two key frames of its upper layers. Its file would then begin with the base,
// and tools take the first picture's size for the whole film's. So the file has the pictures since the key frame too, and its edit list hides them.

import (
	"context"
	"errors"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// leadUpTo returns the segments that must be decoded before a layer of the first can be shown. It returns none unless it can read them all.
func (s *Selection) leadUpTo(ctx context.Context, first *stream.Manifest, layer int) (needed []stream.Segment) {
	for m := first; ; {
		best, _ := stream.Playhead{Seq: m.Seq - 1, Decoded: m.Run.Continues}.Could(m, layer)
		if alone, _ := (stream.Playhead{}).Could(m, layer); alone == best {
			return needed
		}
		before, err := s.read(ctx, m.Seq-1)
		if err != nil {
			return nil
		}
		needed, m = slices.Insert(needed, 0, before), before.Manifest
	}
}

// leadIn writes those.
func (w *writer) leadIn(segments []stream.Segment, layer int) error {
	for _, seg := range segments {
		layers, playhead := w.playhead.Show(seg.Manifest, layer)
		if err := w.movie.LeadIn(media.Layers(seg, layers)); errors.Is(err, media.ErrNotVideo) {
			return nil // the base can be shown without them
		} else if err != nil {
			return err
		}
		w.playhead = playhead
	}
	return nil
}
