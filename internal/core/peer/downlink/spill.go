package downlink

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A link spills if over spillShare of its frames are jamDelay late for spillEpoch. It takes spillSamples of them to tell.
	spillShare   = 0.4
	spillEpoch   = time.Second
	spillSamples = 6
	// One that carries under spillLeast of what the base needs is more likely short of parents than of room.
	spillLeast = 0.5
	// peakFade is what is left, after each epoch, of the most that the link has carried.
	peakFade = 0.98
)

// spill finds a link that is full though some frames are still prompt. A short buffer drops what it cannot
// hold, the senders pause, and the queue empties. What they send again is late, with all that waited behind it.
// Busy parents can look the same, so this counts only on a link that has not lately carried more than a narrow one would.
type spill struct {
	began                mesh.Time
	bytes, samples, late int
	peak                 float64 // bytes a second
}

func (s *spill) delayed(by time.Duration) {
	if s.samples++; by > jamDelay {
		s.late++
	}
}

// arrived counts a frame. If that ends an epoch in which the link spilt, it returns the rate that got through.
func (s *spill) arrived(now mesh.Time, cost int, busyAt mesh.Time) (through float64, spilt bool) {
	s.bytes += cost
	span := now - s.began
	if span < spillEpoch {
		return 0, false
	}
	through = float64(s.bytes) / span.Seconds()
	spilt = s.samples >= spillSamples && float64(s.late) > spillShare*float64(s.samples) && busyAt < s.began-jamDelay
	*s = spill{began: now, peak: max(through, peakFade*s.peak)}
	return through, spilt
}
