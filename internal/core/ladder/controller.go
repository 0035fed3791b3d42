package ladder

import (
	"time"

	"layermesh/internal/core/mesh"
)

// The most that the renditions may come to together is DefaultMostKbps, unless the operator sets another limit.
// The least leaves room for a top rendition, and the highest is within what viewers can report.
const DefaultMostKbps, LeastLimit, HighestLimit = 4000, 800, 20_000

const (
	// reviewEvery is a little under a second, so that segments of that length each bring a review.
	reviewEvery = 900 * time.Millisecond
	// For settling after a start or a break in the segments, it holds. The mesh takes
	// that long to catch up, and to measure its links. A break is one of longBreak more than a segment.
	settling  = 15 * time.Second
	longBreak = 3 * time.Second
	// It takes an audience to be none once nobody has been seen for emptyAfter.
	emptyAfter = 30 * time.Second
	// The origin must be able to send the whole ladder originCopies times, headers included.
	originCopies = 1.5

	// New rates are to use aimUse of the room that there is. They come down once they would use over edgeUse.
	aimUse  = 0.93
	edgeUse = 0.975
	// Advice shows in the segments within takesEffect. A supply that is falling is judged as of then, and new rates are for fallsFor later.
	takesEffect = 4 * time.Second
	fallsFor    = 20 * time.Second
	// Advice lapses if it does not show within lapse, and two segments. An encoder that has let deaf in a row lapse is not following.
	lapse = 8 * time.Second
	deaf  = 3
	// Falls are of at least leastFall.
	leastFall = 0.03

	// Any other change waits riseEvery after the last, goes by the worst of that time, and adds at most riseStep to the total.
	riseEvery = 10 * time.Second
	riseStep  = 0.15
	// It must gain leastGain, and have done so for long enough to come to price: 3% for half a minute, or 10% for 10 s.
	leastGain = 0.025
	price     = 1
	// While it is resting, it changes for the downloads' sake only if that gains urgentGain, beyond
	// the oneViewer that a single viewer's change of mind can be worth in an audience of one.
	urgentGain = 0.1
	oneViewer  = 2
)

// Config is the operator's part.
type Config struct {
	MostKbps int // of all the renditions together, or 0 if the ladder is fixed
}

// Situation is what a member knows as it announces a segment.
type Situation struct {
	Made     Rates // of that segment
	Segment  time.Duration
	Voices   []Voice
	Children int
	Upload   float64 // the member's, in bytes a second
	Bought   float64 // the upper layers that each viewer may take from a CDN, likewise
}

// Controller is one member's. It steers from the rates that are really being made, and keeps nothing
// on disk. So the members of a group need not agree, and an encoder may heed any of them, or none.
type Controller struct {
	cfg      Config
	status   Status
	reviewed mesh.Time
	settled  mesh.Time // from when it may act
	peopled  mesh.Time // when it last saw a viewer
	advised  mesh.Time // when it last asked for a change
	changed  mesh.Time // when either it did so, or the segments' rates changed
	fell     mesh.Time // when the mesh last forced it down
	unheeded int       // the advice that has lapsed since they did
	past     history
	regret   float64 // the gain that a change would have brought so far, times its seconds
	caution  caution
}

// New returns a controller that advises nothing until it has seen rates that last. A match may be under way, and its ladder may have just been told to fall.
func New(now mesh.Time, cfg Config) *Controller {
	return &Controller{cfg: cfg, status: Status{Why: Unknown}, reviewed: now - reviewEvery, settled: now + settling, peopled: now, advised: now - time.Hour, fell: now - time.Hour}
}

// Reset is for while the broadcast has no ladder, as between matches. It advises the first rates, if the member's upload allows them.
func (c *Controller) Reset(now mesh.Time, upload float64) {
	*c = *New(now, c.cfg)
	if c.cfg.MostKbps > 0 {
		first := First()
		first.Top = max(min(first.Top, c.most(upload)-first.Base), leastTop)
		c.status.Advice = first
	}
}

// Status returns what it advises, and why.
func (c *Controller) Status() Status { return c.status }

// Advice returns the rates that encoders should make, or none if they are to keep their own.
func (c *Controller) Advice() Rates { return c.status.Advice }

// Due reports whether it is time for a review.
func (c *Controller) Due(now mesh.Time) bool {
	return c.cfg.MostKbps > 0 && now-c.reviewed >= reviewEvery
}

// most returns the greatest total that the operator and the origin's upload allow.
func (c *Controller) most(upload float64) int {
	return int(min(float64(c.cfg.MostKbps), upload/mesh.Kbps/originCopies))
}

// Review brings the advice up to date.
func (c *Controller) Review(now mesh.Time, s Situation) {
	elapsed := now - c.reviewed
	if c.track(now, s); c.status.Advice == (Rates{}) {
		return
	}
	a, most := hear(now, s.Voices), c.most(s.Upload)
	c.status.Supply, c.status.Narrow = a.supply, a.under(float64(s.Made.Total()))
	in, known := c.room(now, &a, s)
	if !known {
		c.past, c.regret, c.status.Why = nil, 0, Unknown
		c.confine(now, &a, most)
		return
	}
	c.past.add(reading{now, in, a.supply})
	c.caution.review(now, a.supply)
	a.ample = a.affords(c.status.Advice, most, room{aimUse * c.past.last(riseEvery).least().mean, boundless.total})
	c.status.Why = c.explain(&a, most, in)
	if !c.fall(now, &a, most) {
		c.improve(now, &a, most, elapsed)
	}
	c.confine(now, &a, most)
}

// track notes what is being made. Advice that has not been taken lapses, since the encoder may be heeding another member.
// It adopts only rates that have lasted, or the encoder would follow its own echo for ever. But it never advises undoing another's fall.
func (c *Controller) track(now mesh.Time, s Situation) {
	if now-c.reviewed > s.Segment+longBreak {
		c.settled = now + settling
	}
	if len(s.Voices) > 0 || s.Children > 0 {
		c.peopled = now
	}
	if s.Made != c.status.Made {
		c.changed, c.unheeded = now, 0
	}
	if s.Made.Total() < min(c.status.Made.Total(), c.status.Advice.Total()) && !s.Made.near(c.status.Advice) {
		c.status.Advice = s.Made
	}
	steady := now-c.changed > takesEffect+s.Segment
	if steady && now-c.advised > lapse+2*s.Segment && !s.Made.near(c.status.Advice) {
		if c.advised >= c.changed {
			c.unheeded++
		}
		c.status.Advice = s.Made
	}
	c.reviewed, c.status.Made, c.status.Ignored = now, s.Made, c.unheeded >= deaf
}

// room returns what can reach the audience, if that is known. Viewers take no more than the tide,
// which is the lower bound where some of the supply cannot be used, or where they lie about their downloads.
func (c *Controller) room(now mesh.Time, a *audience, s Situation) (in room, known bool) {
	switch {
	case now < c.settled:
		return room{}, false
	case now-c.peopled >= emptyAfter:
		return boundless, true
	}
	in = room{a.supply, a.tide}
	if s.Bought > 0 {
		bought := float64(s.Made.Base) + s.Bought/mesh.Kbps
		in = room{max(in.mean, bought), max(in.total, bought)}
	}
	return in, in.mean > 0 && in.total > 0
}

// fall comes down at once from rates that the mesh cannot carry, or soon will not, and reports whether they are such.
func (c *Controller) fall(now mesh.Time, a *audience, most int) bool {
	present := c.status.Advice
	if a.served(present, 1, c.past.ahead(takesEffect).times(edgeUse)) >= 1 {
		return false
	}
	next := a.best(present, min(most, present.Total()), c.past.ahead(fallsFor).times(aimUse))
	if float64(next.Total()) > (1-leastFall)*float64(present.Total()) {
		return false
	}
	c.caution.fell(now, next, a.supply*(1-c.past.loss(fallsFor)))
	c.advise(now, next)
	c.fell = now
	return true
}

// improve changes rates that the mesh carries, once others have looked better for long enough.
func (c *Controller) improve(now mesh.Time, a *audience, most int, elapsed time.Duration) {
	present := c.status.Advice
	next, gain := c.step(now, a, c.caution.most(now, most))
	rises := next.Total() > present.Total() || next.Middle > present.Middle
	needed := leastGain
	if c.caution.resting(now) && (!rises || next.Middle != present.Middle) {
		needed = urgentGain + oneViewer/float64(max(a.voices, 1))
	}
	if gain < needed {
		c.regret = 0
		return
	}
	c.regret += gain * elapsed.Seconds()
	if c.regret < price || now-c.changed < riseEvery || rises && c.past.sinking() {
		return
	}
	if rises {
		c.caution.rose(now, present, a.supply)
	} else {
		next = c.caution.yield(now, present, next)
	}
	c.advise(now, next)
}

// confine keeps the advice within the limits, whatever else is known.
func (c *Controller) confine(now mesh.Time, a *audience, most int) {
	if present := c.status.Advice; present.Total() > max(most, present.Base+leastTop) || present.Top == 0 {
		c.advise(now, a.best(present, min(most, max(present.Total(), First().Total())), boundless))
	}
}

func (c *Controller) advise(now mesh.Time, next Rates) {
	c.status.Advice, c.advised, c.changed, c.regret = next, now, now, 0
}
