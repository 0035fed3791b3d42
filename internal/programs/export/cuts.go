package export

// What was never made into segments. An encoder tells of it in them, and the origin signs whatever their timestamps and due times show.
// Both may tell of one stretch, which is listed once.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// inEncoder is about how much video an encoder holds, besides the segment that it is making.
const inEncoder = 2 * time.Second

func gapsOf(seg stream.Segment) []timed.Gap { return timed.Gaps(media.Layers(seg, 1)[0]) }

// cutBefore returns how much its encoder says that it left out just before a segment.
func cutBefore(seg stream.Segment) (length time.Duration) {
	for _, gap := range gapsOf(seg) {
		if gap.Cut && gap.End == 0 {
			length += gap.Length
		}
	}
	return length
}

// leftOut returns a hole, if it is long enough to be shown.
func leftOut(at, length time.Duration) []Hole {
	if length < leastPause {
		return nil
	}
	return []Hole{{At: at, Length: length, Cause: LeftOut}}
}

// join lists whatever is missing between the last segment and the next.
func (w *writer) join(next stream.Segment) {
	if w.last == nil {
		w.skipTo(next.Seq, NotKept)
		return
	}
	listed := len(w.Holes)
	w.explainGap(w.last, next.Manifest)
	w.skipTo(next.Seq, NotKept)
	if next.Omitted == stream.MaybeOmitted && len(w.Holes) == listed {
		w.Unproved = cmp.Or(w.Unproved, fmt.Errorf("another encoder took over at %s, and nothing shows that it began where the last left off", Clock(w.Length)))
	}
	pause, paused := time.Duration(0), slices.IndexFunc(w.Holes[listed:], func(h Hole) bool { return h.Segments.First == 0 })
	if paused >= 0 {
		pause = w.Holes[listed+paused].Length
	}
	// What was cut from the last segment has been listed, and makes this one seem as much later.
	missing := max(pause+next.Omitted-w.cut, cutBefore(next))
	if pause = min(pause, missing); paused >= 0 {
		w.Holes[listed+paused].Length = pause
		if pause < leastPause {
			w.Holes = slices.Delete(w.Holes, listed+paused, listed+paused+1)
		}
	}
	w.shortenPause(w.Length, missing-pause)
	w.Holes = append(w.Holes, leftOut(w.Length, missing-pause)...)
}

// shortenPause is for a cut. The frames just before that were still in the encoder when its feed stopped, so the wait came before them.
func (w *writer) shortenPause(at, cut time.Duration) {
	n := len(w.Holes) - 1
	if n < 0 || w.Holes[n].Cause != Pause || w.Holes[n].At == at || w.Holes[n].At < at-inEncoder-w.length || cut < leastPause {
		return
	}
	if w.Holes[n].Length -= cut; w.Holes[n].Length < leastPause {
		w.Holes = w.Holes[:n]
	}
}

// noteGaps lists where the encoder repeated a picture or left some out, within a segment that begins at the file's length so far.
func (w *writer) noteGaps(seg stream.Segment) {
	const rounding = 5 * time.Millisecond
	w.cut = 0
	for _, gap := range gapsOf(seg) {
		end := w.Length + gap.End
		at, n := max(end-gap.Length, 0), len(w.Holes)-1
		switch {
		case gap.Cut && gap.End > 0:
			w.shortenPause(end, gap.Length)
			w.Holes, w.cut = append(w.Holes, leftOut(end, gap.Length)...), w.cut+gap.Length
		case gap.Cut:
		case n >= 0 && w.Holes[n].Cause == Frozen && at <= w.Holes[n].At+w.Holes[n].Length+rounding:
			w.Holes[n].Length = end - w.Holes[n].At
		case end > at:
			w.Holes = append(w.Holes, Hole{At: at, Length: end - at, Cause: Frozen})
		}
	}
}
