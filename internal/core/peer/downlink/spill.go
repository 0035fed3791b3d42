package downlink

// A short buffer overflows before a queue can stand in it, so delay does not show that the link is full. Loss does.
// The transport hides which packets were lost, but a slice that waited for its own repair comes late and alone,
// whereas those that it held up come together with it. journal/whose-link-is-narrow.md has the measurements.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// Slices within together of each other were handed over at once.
	// Those that a repair held up pass the link one by one, so it is enough that they come in under heldGap of their time at the pace.
	together = time.Millisecond
	heldGap  = 0.75
	// A buffer that overflows holds up some of the frames that it does not lose, by slightQueue at least.
	slightQueue = 10 * time.Millisecond
	// A path may lose chanceLoss of its packets however little it carries. The buffer has overflowed once spillProof more are lost.
	// A newcomer's link has yet to carry anything, so it begins with firstLosses of those.
	chanceLoss  = 0.08
	spillProof  = 2.5
	firstLosses = 1.5
	// That is for a link which carries up to narrowUse times the base. More packets make more clusters by chance, and have
	// more to spare for repairs, so both figures grow with what comes through, and chanceLoss up to mostChance.
	narrowUse  = 1.3
	mostChance = 0.2
	// The pace is then cut to spillCut of what it was, and to peakUse times what came through, but not below leastPace times the base.
	spillCut  = 0.8
	peakUse   = 1.2
	leastPace = 1.1
	// What came through counts for no less than the link has shown in a burst of about burstSpan, beyond the shaperBurst
	// that any link may pass at once. Each epoch keeps burstKept of that.
	burstSpan   = 100 * time.Millisecond
	shaperBurst = 45 * time.Millisecond
	burstKept   = 0.97
	// The pace grows by paceGrowth a second for each second since the cut, so it stays near a true limit and soon leaves a false one.
	// The first cut is a guess, so the pace grows as if that had been firstAge ago. From amplePace times the whole stream, it is forgotten.
	paceGrowth = 0.005
	firstAge   = 40 * time.Second
	amplePace  = 4
	// A viewer that is short of the base asks for all that it can. Its pace then grows only to triedUse times what comes.
	triedUse = 1.5
)

// spill keeps the pace at which blocks can come without overflowing the link's buffer.
type spill struct {
	pace float64       // or boundless
	cut  mesh.Time     // when its last cut took effect
	age  time.Duration // since then

	queuedAt mesh.Time     // when a frame last met a slight queue
	waiting  time.Duration // the queue that the last frame without video met

	losses float64   // packets, beyond those that chance explains
	last   mesh.Time // when a slice came
	held   bool      // that one had waited for a repair
	width  float64   // see narrowUse
	burst  float64   // bytes that waited for no repair, fading over burstSpan
	shown  float64   // the highest rate of those, fading
}

func newSpill() spill { return spill{pace: boundless, losses: firstLosses, width: 1} }

// frame takes one as [queue.frame] does, and reports whether the buffer has overflowed since the last cut.
func (s *spill) frame(now mesh.Time, bytes int, late, explained time.Duration, crowded bool) bool {
	repaired, alone := late > queued+explained+slack+s.waiting, now-s.last > together
	if late > slightQueue && late < queued+slack {
		s.queuedAt = now
	}
	if bytes == 0 {
		s.waiting = min(late, s.waiting+queued) // a queue grows by degrees, and this may have been lost itself
		return false
	}
	alone = alone && (!s.held || (now-s.last).Seconds() >= heldGap*float64(bytes)/s.pace)
	s.held = repaired
	if s.burst *= math.Exp(-float64(now-s.last) / float64(burstSpan)); !repaired {
		s.shown = max(s.shown, s.burst/(burstSpan+shaperBurst).Seconds())
		s.burst += float64(bytes)
	}
	if s.last = now; now-late < s.cut {
		return false
	}
	switch {
	case !repaired || !alone:
	case explained > 2*slowSender && !crowded && s.pace == boundless: // such an uplink is often overfull itself
	default:
		s.losses++
	}
	s.losses = min(max(s.losses-min(s.width*chanceLoss, mostChance)*float64(bytes)/stream.PacketLen, 0), 2*s.width*spillProof)
	return s.losses > s.width*spillProof && now-s.queuedAt < epochs*epoch
}

// lower cuts the pace, given the rate that came through. That takes effect at some time.
func (s *spill) lower(at mesh.Time, through float64, f stream.Format) {
	if s.shown > f.Rate(stream.MaxLayers) {
		return // the link has room for everything, so the packets were lost elsewhere
	}
	if s.age = 0; s.pace == boundless {
		s.age = firstAge
	}
	s.pace = max(min(spillCut*s.pace, max(peakUse*through, s.shown)), leastPace*f.Rate(1))
	s.losses, s.cut = 0, at
}

// carried notes the rate that has lately come through. A sole source gets no allowance for that:
// its own line may be what overflows, and each repair holds up all that the viewer has asked for.
func (s *spill) carried(through float64, sole bool, f stream.Format) {
	if s.width = 1; !sole {
		s.width = max(through/max(narrowUse*f.Rate(1), 1), 1)
	}
}

// grow lets an epoch pass.
func (s *spill) grow(f stream.Format) {
	s.age, s.shown = s.age+epoch, s.shown*burstKept
	if s.pace *= 1 + paceGrowth*s.age.Seconds()*epoch.Seconds(); s.pace > amplePace*f.Rate(stream.MaxLayers) {
		s.pace = boundless
	}
}
