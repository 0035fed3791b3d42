package cdn

// How a viewer holds back. Every request passes its source's brake, and ends in [Parent.settle].

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// An object that a source lacks is not asked of it again for lackWait. One that was wrong or of
	// no use waits for sameWait, since a cache is slow to change its mind. A base cannot wait that long.
	lackWait = 500 * time.Millisecond
	sameWait = 2 * time.Second
	// A lane in which a source lets the viewer down rests for firstRest, and for twice as long each time
	// in a row, up to mostDoublings. The rest is drawn from up to half as much again, so that a crowd does not return at once.
	firstRest     = 125 * time.Millisecond
	mostDoublings = 4
	// A viewer keeps its turn at one full source by asking again within queueRest. It leaves any other for fullRest.
	queueRest = 750 * time.Millisecond
	fullRest  = 4 * time.Second

	// A source's budget grows by one request every budgetEvery. Each request spends one, and gets it back
	// by bringing a piece that the viewer lacked. So whatever goes wrong, the stream itself bounds all but ten requests a second.
	budgetEvery = 100 * time.Millisecond
	// Upper layers can spend enough for a segment's blocks. Manifests and the news have a reserve beyond that, and the base another.
	upperBudget  = stream.MaxPieces
	signedBudget = upperBudget + 16
	baseBudget   = signedBudget + 16
)

// verdict is what a request came to.
type verdict uint8

const (
	gained   verdict = iota // a piece that the viewer lacked
	informed                // the news or the time, which are read on a schedule
	useless                 // the object, which changed nothing
	excused                 // no object, and the source may be right
	lacking                 // no object, though it should have that
	wrong
	noRoom
	failed
)

// sound reports whether the source gave what it was asked for.
func (v verdict) sound() bool { return v <= useless }

// objectWait is how long each verdict keeps the viewer from asking for the same again.
var objectWait = [failed + 1]time.Duration{useless: sameWait, excused: lackWait, lacking: lackWait, wrong: sameWait}

// hold keeps back the requests for an object, or all of a lane's if that is zero.
type hold struct {
	lane   lane
	object Object
	until  mesh.Time
}

// brake is all that keeps a viewer from asking one source.
type brake struct {
	holds    []hold
	repaidAt mesh.Time // when the budget will be whole again
}

func (b *brake) holding(now mesh.Time, l lane, o Object) bool {
	return slices.ContainsFunc(b.holds, func(h hold) bool { return now < h.until && h.lane == l && (h.object == o || h.object == Object{}) })
}

func (b *brake) allows(now mesh.Time, l lane, o Object) bool {
	budget := upperBudget
	switch l {
	case signedLane:
		budget = signedBudget
	case baseLane:
		budget = baseBudget
	}
	return b.repaidAt+budgetEvery-now <= time.Duration(budget)*budgetEvery && !b.holding(now, l, o)
}

func (b *brake) spend(now mesh.Time) { b.repaidAt = max(b.repaidAt, now) + budgetEvery }

func (b *brake) refund() { b.repaidAt -= budgetEvery }

func (b *brake) hold(now mesh.Time, l lane, o Object, wait time.Duration) {
	b.holds = slices.DeleteFunc(b.holds, func(h hold) bool { return h.until <= now })
	b.holds = append(b.holds, hold{l, o, now + wait})
}

// release ends a lane's rest.
func (b *brake) release(l lane) {
	b.holds = slices.DeleteFunc(b.holds, func(h hold) bool { return h.lane == l && h.object == Object{} })
}

// settle holds back after any request that changed nothing: from its object, and from its lane if the source is to blame.
func (p *Parent) settle(now mesh.Time, r request, v verdict) {
	if v == gained {
		r.from.refund()
	}
	wait := objectWait[v]
	if r.lane == baseLane {
		wait = min(wait, lackWait)
	}
	if wait > 0 {
		r.from.hold(now, r.lane, r.Object, wait)
	}
	if v.sound() && r.base > 0 {
		r.from.served(now, baseLane)
	}
	if v.sound() {
		r.from.served(now, r.lane)
	} else if v != excused {
		p.roster.blame(now, r.from, r.lane, v == noRoom, p.Rand)
	}
}

// blame has a lane rest. Requests that were open together count once.
func (r *roster) blame(now mesh.Time, s *source, l lane, full bool, rng *rand.Rand) {
	if !full {
		r.waryUntil = now + distrust
	}
	rest := firstRest << min(s.lanes[l].strikes, mostDoublings)
	switch queue := slices.IndexFunc(r.all, func(other *source) bool { return other == s || other.lanes[l].full }); {
	case s.holding(now, l, Object{}) || queue < 0:
		return
	case full && l <= baseLane && r.all[queue] == s:
		rest = min(rest, queueRest)
	case full:
		rest = fullRest
	}
	s.strike(now, l, full)
	s.hold(now, l, Object{}, rest+time.Duration(rng.Int64N(int64(rest/2))))
}
