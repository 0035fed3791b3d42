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
		best, _ := stream.Playhead{Seq: m.Seq - 1, Decoded: m.Run.Continues}.Could(joined(m), layer)
		if alone, _ := (stream.Playhead{}).Could(m, layer); alone == best {
			return needed
		}
		before, err := s.read(ctx, m.Seq-1)
		if err != nil || !follows(m, before.Manifest) {
			return nil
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
		if err := w.movie.LeadIn(media.Layers(seg, layers)); errors.Is(err, media.ErrNotVideo) {
			return nil // the base can be shown without them
		} else if err != nil {
			return err
		}
		w.playhead = playhead
	}
	return nil
}
