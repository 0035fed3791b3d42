package downlink

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A link spills if, for spillEpoch, over spillLate of its adverts are jamDelay late, and under spillPrompt of them
	// come within promptDelay. It takes spillSamples of them to tell.
	spillEpoch   = time.Second
	spillLate    = 0.4
	spillPrompt  = 0.1
	promptDelay  = 60 * time.Millisecond
	spillSamples = 12
	// Nor may over mostPrompt be, or one parent could outnumber the rest with adverts that it says are late.
	mostPrompt = 2
	// A queue that stays over deepQueue for a whole epoch is not in a short buffer. It may be somebody else's, and asking for less would only lose the base.
	deepQueue = 300 * time.Millisecond
	// One such epoch may be a burst of handshakes, so it takes another within spillMemory.
	spillMemory = 10 * time.Second
	// With fewer than spillParents, the queue may be theirs: the origin's line can spill too.
	spillParents = 3
	// An uneven delay can pass for that queue. From farTrip on, the mistake would cost a wide link the base, so none is risked.
	farTrip = 250 * time.Millisecond
	// What was held up comes in a bunch, so each epoch has only throughGain of the say in what the link carries.
	// peakFade is what is left, after each, of the most that it has carried.
	throughGain = 0.3
	peakFade    = 0.98
)

// spill finds a link that is full though not every frame is very late. A short buffer drops what it cannot hold, the
// senders pause, and the queue shortens. What they send again is late, with all that waited behind it.
// So it is on a wide link that loses packets far away, but there the rest meets no queue at all (journal/base-61.md).
// Only adverts count, since slow parents make blocks late on any link.
type spill struct {
	began                 mesh.Time
	bytes                 int
	samples, late, prompt int
	short                 int     // of the samples, those within deepQueue
	deep                  bool    // the last epoch had enough samples, and none of those
	through, peak         float64 // bytes a second
}

func (s *spill) delayed(by time.Duration) {
	if by <= deepQueue {
		s.short++
	}
	if s.samples++; by > jamDelay {
		s.late++
	} else if by <= promptDelay {
		s.prompt++
	}
}

// arrived counts a frame. If that ends an epoch in which the link spilt, it returns the most that the link may have carried.
func (s *spill) arrived(now mesh.Time, cost int, busyAt mesh.Time) (carried float64, spilt bool) {
	s.bytes += cost
	span, all := now-s.began, float64(s.samples)
	if span < spillEpoch {
		return 0, false
	}
	// An epoch that was long, or had a pause in it, says nothing of the link.
	spilt = all >= spillSamples && float64(s.late) > spillLate*all && float64(s.prompt) < spillPrompt*all &&
		s.prompt <= mostPrompt && s.short > 0 && span < 2*spillEpoch && busyAt < s.began-jamDelay
	rate := float64(s.bytes) / span.Seconds()
	through := s.through + throughGain*(rate-s.through)
	*s = spill{began: now, deep: all >= spillSamples && s.short == 0, through: through, peak: max(through, peakFade*s.peak)}
	return max(rate, through), spilt
}
