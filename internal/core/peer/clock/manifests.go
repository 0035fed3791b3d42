package clock

// What manifests show of the time. They are signed, so no parent can make one
// come sooner than it should. But any parent can hold one up, and so can the encoder.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// An origin that comes back on another clock sets it by its encoder's, if the two are over likelyStep apart.
	likelyStep = 500 * time.Millisecond
	// A larger step shows in manifests that come sooner than prompt ones lately did. A prompt one moves that mark half way. Late ones show
	// nothing of the clock, and come in bursts, so each moves it by one part in fadeDivisor of a segment at most. The first fewest may all be late.
	fadeDivisor = 100
	fewest      = 8
	// The promptest of runLength manifests owes nothing to a passing trouble of the mesh or the encoder.
	runLength = 256
	// With no tracker, drift may make a viewer earlier by one part in reckonDivisor of the delay. Then it goes by manifests.
	reckonDivisor = 10
	// A change of over suddenly in the promptest, from one run to the next, is the mesh's or the encoder's, and not drift.
	suddenly = 150 * time.Millisecond
	// Drift is averaged over about trendRuns, a quarter of those that pass before the viewer goes by manifests.
	trendRuns = 8
)

// signer is the clock that the newest manifest was signed by.
type signer struct {
	name   uint32
	seq    uint32
	fresh  mesh.Time     // until when a tracker that names another is taken to be out of date
	margin time.Duration // by which it may be ahead of the later bound, while that is on another
	// The margin grows no faster than time passes, from had at raised. A leap would put a segment past due that was about to be played.
	had    time.Duration
	raised mesh.Time
}

func (s *signer) marginAt(at mesh.Time) time.Duration {
	return min(s.margin, s.had+max(at-s.raised, 0))
}

// saw takes in a manifest, and reports whether it is the newest.
func (s *signer) saw(now mesh.Time, m *stream.Manifest) bool {
	if m.Seq <= s.seq {
		return false
	}
	s.name, s.seq, s.fresh = m.Format.Clock, m.Seq, now+m.Format.Delay
	return true
}

func (s *signer) widen(now mesh.Time, margin time.Duration) {
	s.had, s.raised, s.margin = s.marginAt(now), now, max(s.margin, margin)
}

func (s *signer) settle() { s.margin = 0 }

// pace is how far the origin's clock has seemed to be ahead, taking each manifest to have come as it was made.
type pace struct {
	n     int           // manifests
	usual time.Duration // of the prompt ones, lately
	best  time.Duration // of this run
	began mesh.Time     // this run
	reckoning
}

// reckoning keeps drift from parting the bounds for ever. It starts afresh with each answer.
type reckoning struct {
	age             time.Duration // the most that a run's best was short of the later bound, while that was recent
	slower          time.Duration // than that, by sudden changes since
	last            time.Duration // the best of the last run
	raised, lowered time.Duration // the earlier bound, and the later
	steps           steps
}

// steps tells a sudden change in the manifests' age from drift.
type steps struct {
	trend    time.Duration // the usual change from one run to the next, which is drift
	doubtful time.Duration // the last change, beyond that, if it was not sudden
	settling bool          // it was
}

// sudden takes in a run's change, and returns how much is now known not to be drift. A run that
// straddles a step has few prompt manifests, so part of the step may show a run sooner, or later.
func (s *steps) sudden(change time.Duration) time.Duration {
	beyond, before, settling := change-s.trend, s.doubtful, s.settling
	s.doubtful, s.settling = 0, max(beyond.Abs(), (before+beyond).Abs()) > suddenly
	if s.settling || settling {
		return before + beyond
	}
	s.trend, s.doubtful = s.trend+before/trendRuns, beyond
	return 0
}

// made returns when a manifest's segment should have been made.
func made(m *stream.Manifest) mesh.Time { return m.Due - m.Format.Delay }

// Signed takes in which clock a genuine manifest names. If the bounds are on another, the viewer asks
// again. A whole audience takes long to answer, so meanwhile it plays early enough for the likely step.
func (c *Clock) Signed(now mesh.Time, m *stream.Manifest) {
	s := &c.signer
	if !s.saw(now, m) {
		return
	}
	if !c.Known() || s.name == c.name {
		s.settle()
		return
	}
	usual := c.most
	if c.pace.n >= fewest {
		usual = c.pace.usual
	}
	s.widen(now, max(likelyStep, made(m)-now-usual))
	if c.suspected == 0 {
		c.Suspect(now)
	}
}

// SkipFloor returns the local time before which nothing is to be given up for a due time, or 0 if [Clock.PlayTime] is enough.
// The margin is only a guess. It may bring a picture forward, lest that be late, but is no reason to lose one.
func (c *Clock) SkipFloor(due mesh.Time) mesh.Time {
	if c.signer.margin == 0 {
		return 0
	}
	least, _ := c.bounds(due - c.least)
	return due - least - max(c.segment-c.segment/earlyDivisor, c.lead)
}

// Witness is Signed for a viewer, which also checks the time. The origin signs nothing earlier than a delay and a segment before
// it is due. If by the bounds this manifest has yet to be signed, they are wrong, and nothing can be played until the next answer.
func (c *Clock) Witness(now mesh.Time, m *stream.Manifest) {
	if c.Signed(now, m); !c.Known() {
		return
	}
	_, most := c.measured(now)
	switch keen := made(m) - now - most; {
	case keen > m.Format.Segment:
		c.Suspect(now)
		c.least, c.measuredAt, c.refuted = made(m)-m.Format.Segment-now, now, now
		c.most, c.pace = c.least, pace{}
	case c.refuted != 0 && keen > 0: // it bears out the one that did
		c.refuted = now
	}
}

// Pace takes in a manifest too, while the viewer is fetching the stream. One that is queued gets them fitfully.
func (c *Clock) Pace(now mesh.Time, m *stream.Manifest) {
	if !c.Known() || m.Format.Clock != c.name {
		return
	}
	p, ahead := &c.pace, made(m)-now
	if p.n == 0 {
		p.usual = ahead
	}
	if p.n%runLength == 0 {
		p.best, p.began = ahead, now
	}
	p.usual, p.best = p.usual+max((ahead-p.usual)/2, -m.Format.Segment/fadeDivisor), max(p.best, ahead)
	if p.n++; p.n%runLength == 0 {
		c.reckon(now)
	}
}

// reckon takes the promptest manifest of a run to be no older than such were while the bounds were recent, unless
// they have suddenly become so. The later bound falls no faster than a clock can drift, so only hours of creeping can make a picture late.
func (c *Clock) reckon(now mesh.Time) {
	p := &c.pace
	least, most := c.measured(now)
	var sudden time.Duration
	if p.age != 0 {
		sudden = p.steps.sudden(p.last - p.best)
	}
	if p.last = p.best; p.age == 0 || (now-c.measuredAt)/drift < c.delay/reckonDivisor {
		p.age = max(p.age, most-p.best)
		return
	}
	if p.slower += sudden; p.slower <= suddenly && !p.steps.settling {
		p.slower = 0 // or the drift in each rise and fall would add up
	}
	p.lowered = min(max(most-p.best-p.age-max(p.slower, 0), 0), p.lowered+2*(now-p.began)/drift)
	p.raised = max(min(p.best, most-p.lowered)-least, 0)
}
