package export

// A match that follows other video at once may begin between two key frames of its upper layers. Its file would then begin with the base,
// and tools take the first picture's size for the whole film's. So the file has the pictures since the key frame too, and its edit list
// hides them. If those were never broadcast, or have gone, it opens with an instant of black at the full size.

import (
	"context"
	"errors"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// begin writes what must come before the first segment.
func (s *Selection) begin(ctx context.Context, w *writer, first stream.Segment, layer int) (err error) {
	if before, whole := s.leadUpTo(ctx, first.Manifest, layer); whole {
		err = w.leadIn(before, layer)
	} else {
		err = w.movie.SizeAs(media.Layers(first, best(first.Manifest, layer)))
	}
	if errors.Is(err, media.ErrNotVideo) { // the base can be shown without that
		return nil
	}
	return err
}

// best returns how many layers of a segment could be shown, up to one, if all before it had been decoded.
func best(m *stream.Manifest, layer int) int {
	layers, _ := stream.Playhead{Seq: m.Seq - 1, Decoded: m.Run.Continues}.Could(joined(m), layer)
	return layers
}

// leadUpTo returns the segments that must be decoded before a layer of the first can be shown, if it can read them all.
func (s *Selection) leadUpTo(ctx context.Context, first *stream.Manifest, layer int) (needed []stream.Segment, whole bool) {
	for m := first; ; {
		if alone, _ := (stream.Playhead{}).Could(m, layer); alone == best(m, layer) {
			return needed, true
		}
		before, err := s.read(ctx, m.Seq-1)
		if err != nil || !follows(m, before.Manifest) {
			return nil, false
		}
		needed, m = slices.Insert(needed, 0, before), before.Manifest
	}
}

// follows reports whether a segment goes on with the pictures of the one before. Its run does not say, since a match always begins a new one.
func follows(m, before *stream.Manifest) bool {
	adjacent := (m.Due - before.Due - before.Length()).Abs() < before.Length()/2
	return adjacent && m.Omitted == 0 && m.Run.Group == before.Run.Group.Next() && slices.Equal(m.Format.Ladder, before.Format.Ladder)
}

// joined returns a manifest as a [stream.Playhead] would see it if no match had begun there.
func joined(m *stream.Manifest) *stream.Manifest {
	within := *m
	within.Run.Count++
	return &within
}

// leadIn writes those.
func (w *writer) leadIn(segments []stream.Segment, layer int) error {
	for _, seg := range segments {
		layers, playhead := w.playhead.Show(joined(seg.Manifest), layer)
		if err := w.movie.LeadIn(media.Layers(seg, layers)); err != nil {
			return err
		}
		w.playhead = playhead
	}
	return nil
}
