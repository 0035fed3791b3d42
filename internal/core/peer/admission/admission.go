// Package admission decides who has a place in the mesh, and who waits for one.
//
// Parents serve the base to viewers who have a place before they serve it to anyone else. A newcomer has
// none. It asks on standby, and so gets only what the others leave, besides what it pays for with its own upload.
// Meanwhile its parents count it when they divide their upload, so the cover comes to include it, and everyone
// who came with it. If that is still enough, it takes a place. If not, it is queued, and tries again later.
//
// In a rush the cover reads low for some seconds, so a newcomer has the benefit of the doubt. That earns it a place, but no picture.
// Until it has one it gives up any base that is late (package quality), so it cannot make the mesh late for those who watch.
// They lose their places only when the mesh is both short and late, in a fixed order. journal/a-place-before-a-picture.md has the measurements.
package admission

import (
	"math"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

// Rates are in base layers, and times are in delays.
const (
	// There is room while the cover is at least OpenCover, and as much more as the lateness exceeds timely:
	// a deep or hurried mesh cannot use all of its upload.
	OpenCover = 1.035
	timely    = 0.45
	// A viewer that can send paysItsWay brings as much as it costs, and has a place at any cover.
	paysItsWay = 1.12
	// So has one that keeps ampleHand of the base in hand. No full mesh could give it that, whatever parents say.
	ampleHand = 0.65
	// smoothing is the weight of the latest reading.
	smoothing = 0.3

	// The cover takes leastTrial to include a newcomer. For its first delay, one that brings a base
	// overlooks a shortfall of benefit in a mesh that is not late at all. That fades over the second.
	leastTrial = 0.4
	benefit    = 0.4
	// It joins the queue with a chance each second of quitRate, times the rest of what the cover lacks of OpenCover,
	// times what it lacks of paying its way. If all went at once, too few would be left to carry the queue.
	quitRate = 10

	// Under a cover of 1, the pressure on a watcher's place is what it lacks, times shedRate, times the lateness beyond tooLate.
	// There is none with safeHand in hand, whatever parents say.
	shedRate = 10
	tooLate  = 0.6
	safeHand = 0.4
	// Lateness rises everywhere at once, and falls only seconds after viewers have gone. It would put out
	// nearly all, and they would all come back together. So no more go than shedShare of the shortfall.
	shedShare = 0.5
	// A watcher withstands its lot and leastRank more, once it has watched for well over seniority.
	leastRank = 0.1
	seniority = 4

	// A viewer waits in the queue for about the square of what it lacks, and twice as long for each earlier
	// wait, up to mostDoublings, unless it has lost a place.
	// That time passes faster for each hopeStep of cover to spare, and never slower than leastHope.
	mostDoublings = 3
	hopeStep      = 0.05
	leastHope     = 0.1
)

// State is where a viewer stands.
type State uint8

// The states.
const (
	Standby State = iota // it fetches the stream, but its base comes after that of all who have a place
	Placed               // it has one
	Queued               // it fetches only a few blocks, to pass them on
)

// Reading is what a decision goes by. Rates are in base layers.
type Reading struct {
	Delay    time.Duration
	Cover    float64
	Brings   float64 // the video that the viewer can send
	Measured bool    // which is more than a guess
	Watching bool    // it has a picture to lose
	Served   bool    // its parents have shown that they are in the mesh
	Granted  bool    // it has lanes for all of the base, or could have
	Backlog  bool    // it is fetching what an outage held back
	Lonely   bool    // it has too few parents to go by
	Choked   bool    // even its requests are queueing in its own uplink
	Lateness float64 // the age of the blocks that its parents are asked for, by those with a place
	InHand   float64 // the part of the delay until the first base that it lacks is due
	Dark     int     // segments wanted and skipped, in a row
}

// Gate is one viewer's place in the mesh.
type Gate struct {
	rng *rand.Rand
	lot float64 // drawn once, from 0 to 1

	state  State
	since  mesh.Time
	waits  int     // how often it has been queued
	wait   float64 // what is left of the present one
	seated bool    // it has ever watched from a place

	readAt   mesh.Time
	readings int
	// These are smoothed.
	cover, inHand, lateness, brings float64
	// shortfall is what the cover lacks of room for this viewer.
	shortfall float64
}

// New returns the gate of a viewer that has just arrived.
func New(now mesh.Time, rng *rand.Rand) *Gate {
	return &Gate{rng: rng, lot: rng.Float64(), since: now, readAt: now}
}

// State returns where the viewer stands.
func (g *Gate) State() State { return g.state }

// Since returns when the viewer was introduced, or last joined or left the queue.
func (g *Gate) Since() mesh.Time { return g.since }

// Introduced says when a tracker was first reached, which is when the viewer's time began.
func (g *Gate) Introduced(at mesh.Time) { g.since = at }

// EverQueued reports whether the viewer has had to wait.
func (g *Gate) EverQueued() bool { return g.waits > 0 }

// Full reports whether the mesh seems to have no room for the viewer. A first picture would not last.
func (g *Gate) Full() bool { return g.shortfall > 0 }

// Brings returns the video that the viewer can send, in base layers. A mere guess does not pay its way.
func (g *Gate) Brings() float64 { return g.brings }

// Review takes a reading, about twice a second and at each skip. It reports whether the viewer has joined or left the queue.
func (g *Gate) Review(now mesh.Time, r Reading) (moved bool) {
	span := min(now-g.readAt, time.Second)
	tried := float64(now-g.since) / float64(r.Delay)
	g.readAt = now
	r = g.smooth(r)

	needed := min(OpenCover+max(g.lateness-timely, 0), paysItsWay)
	g.shortfall = needed - r.Cover
	if r.Watching { // it has more to lose by one low reading
		g.shortfall = needed - max(g.cover, r.Cover)
	}
	if g.lack() <= 0 || r.Granted || tried >= 1 && g.inHand >= ampleHand {
		g.shortfall = 0
	}
	g.wait -= max((g.cover-needed)/hopeStep, leastHope) * float64(span) / float64(r.Delay)

	next := g.next(r, tried, span)
	moved = (next == Queued) != (g.state == Queued)
	if moved {
		g.since = now
	}
	if moved && next == Queued {
		g.beginWait()
	}
	g.state = next
	g.seated = g.seated || r.Watching && next == Placed
	return moved
}

// smooth takes a reading into the averages, and returns as much of it as is believed.
func (g *Gate) smooth(r Reading) Reading {
	if !r.Measured {
		r.Brings = min(r.Brings, 1)
	}
	if g.seated && r.Lonely && r.Backlog { // it has lost its parents in an outage, which says nothing of the mesh
		r.Cover = max(r.Cover, g.cover)
	}
	g.readings++
	weight := max(smoothing, 1/float64(g.readings))
	g.brings = max(g.brings+weight*(r.Brings-g.brings), r.Brings) // a new estimate often dips for a moment
	g.cover += weight * (r.Cover - g.cover)
	g.inHand += weight * (r.InHand - g.inHand)
	g.lateness += weight * (r.Lateness - g.lateness)
	return r
}

// lack returns what the viewer lacks of paying its way.
func (g *Gate) lack() float64 { return paysItsWay - g.brings }

func (g *Gate) beginWait() {
	g.wait = g.lack() * g.lack() * (0.5 + g.rng.Float64())
	if !g.seated {
		g.wait *= float64(int(1) << min(g.waits, mostDoublings))
	}
	g.waits++
}

// next holds every change of state. Tried is the time since [Gate.Since].
func (g *Gate) next(r Reading, tried float64, span time.Duration) State {
	excess := g.shortfall - g.doubt(tried)
	switch {
	case g.state == Queued:
		if tried > leastTrial && (g.wait < 0 || g.lack() <= 0) {
			return Standby
		}
	case g.seated && (r.Lonely || r.Choked) && excess > 0: // losing its parents or its uplink says nothing of the mesh
	case r.Watching && g.givesWay(r, tried):
		return Queued // and not on standby, where it would take back all that it gave
	case r.Watching && excess > 0:
	case excess > 0:
		// Lateness alone passes, so that is waited out on standby.
		overfull := OpenCover - r.Cover - g.doubt(tried)
		underfed := r.Served && tried > g.trial() && r.InHand < ampleHand
		if underfed && g.rng.Float64() < quitRate*overfull*g.lack()*span.Seconds() {
			return Queued
		}
		return Standby
	case tried > leastTrial && (r.Measured || r.Watching || tried > 2*leastTrial):
		return Placed
	}
	return g.state
}

// trial returns how long the viewer tries before it may give up. A newcomer asks for little at first, and only requests show up decoys.
func (g *Gate) trial() float64 {
	if g.EverQueued() {
		return leastTrial
	}
	return 2 * leastTrial
}

// doubt returns the shortfall that a newcomer overlooks. The less it brings, the more a mistake would cost the others.
// The later the mesh, the likelier it is that a low cover is true.
func (g *Gate) doubt(tried float64) float64 {
	if g.EverQueued() {
		return 0
	}
	timeLeft := 1 - g.lateness
	fade := min(max(2-tried, 0), 1)
	return benefit * min(g.brings, 1) * timeLeft * timeLeft * fade
}

// givesWay reports whether a watcher is to join the queue. One that has skipped twice has lost the picture already.
// An outage's backlog makes any mesh late, and so presses on nobody.
func (g *Gate) givesWay(r Reading, tried float64) bool {
	switch {
	case !g.Full():
		return false
	case r.Dark > 1:
		return true
	case r.Backlog || g.inHand >= safeHand || g.cover >= 1:
		return false
	}
	pressure := g.lack() * shedRate * (g.lateness - tooLate)
	pressure = min(pressure, leastRank+shedShare*g.shortfall)
	standing := 1 - math.Exp(-tried/seniority)
	return pressure > standing*standing*(leastRank+g.lot)
}
