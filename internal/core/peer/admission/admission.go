// Package admission decides who has a place in the mesh, and who waits for one.
//
// A place is a lane for every stripe of the base. Parents grant a newcomer only upload that nobody with a place needs, and take
// that back for anyone who has one. So a viewer goes by what it has been granted, and by what it has been sent, and by nobody's
// opinion of the mesh. One that cannot get a whole set gives up what it has, so that others can.
package admission

import (
	"math/rand/v2"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
)

// Rates are in base layers.
const (
	// A viewer that can send paysItsWay brings as much as it costs, and always has a place.
	paysItsWay = 1.12
	// So has one that keeps ampleHand of the base by plain requests. No full mesh could give it that.
	ampleHand = 0.65
	// smoothing is the weight of the latest reading of what is in hand, and of the upload.
	smoothing = 0.3
	// A viewer waits in the queue for about queueWait times the square of what it lacks of paying its way, and twice as long for each earlier
	// wait, up to mostDoublings.
	queueWait     = 16 * time.Second
	mostDoublings = 3
)

var (
	kAll = knob.F("all", 0)
	// A newcomer gives up when it has gained no lane for about patience.
	patience = time.Duration(knob.F("patience", 4) * float64(time.Second))
	// One with a place gives it up when it has lacked a lane for about forbearance, and has under bareHand of the base.
	forbearance = time.Duration(knob.F("forbear", 8) * float64(time.Second))
	bareHand    = knob.F("bare", 0.25)
	kSteady     = time.Duration(knob.F("steady", 1) * float64(time.Second))
)

// State is where a viewer stands.
type State uint8

// The states.
const (
	Standby State = iota // it fetches the stream, but its base comes after that of all who have a place
	Placed               // it has one
	Queued               // it fetches only a stripe or two, to pass them on
)

// Reading is what a decision goes by. Rates are in base layers.
type Reading struct {
	Delay    time.Duration
	Lacking  int     // stripes for which it has no lane
	Room     int     // lanes that its parents would grant it
	Brings   float64 // the video that the viewer can send
	Measured bool    // which is more than a guess
	Watching bool    // it has a picture to lose
	Served   bool    // its parents have shown that they are in the mesh
	Excused  bool    // an outage, lost parents or its own uplink explain any shortfall
	InHand   float64 // the part of the delay until the first base that it lacks is due
}

// Gate is one viewer's place in the mesh.
type Gate struct {
	rng *rand.Rand
	lot float64 // drawn once, from 0 to 1

	state State
	since mesh.Time
	waits int       // how often it has been queued
	until mesh.Time // the end of the present wait

	inHand, brings float64   // smoothed
	fewest         int       // the stripes that it lacked at its best, in this trial
	gained         mesh.Time // when that was, or when it last had no reason to give up
	lacked         mesh.Time // when it last lacked any
	secure         bool
}

// New returns the gate of a viewer that has just arrived.
func New(now mesh.Time, rng *rand.Rand) *Gate {
	return &Gate{rng: rng, lot: rng.Float64(), since: now, gained: now}
}

// State returns where the viewer stands.
func (g *Gate) State() State { return g.state }

// Since returns when the viewer was introduced, or last joined or left the queue.
func (g *Gate) Since() mesh.Time { return g.since }

// Introduced says when a tracker was first reached, which is when the viewer's time began.
func (g *Gate) Introduced(at mesh.Time) { g.since = at }

// EverQueued reports whether the viewer has had to wait.
func (g *Gate) EverQueued() bool { return g.waits > 0 }

// Full reports whether a picture might not last.
func (g *Gate) Full() bool { return !g.secure }

// Review takes a reading, about twice a second and at each skip. It reports whether the viewer has joined or left the queue.
func (g *Gate) Review(now mesh.Time, r Reading) (moved bool) {
	if !r.Measured {
		r.Brings = min(r.Brings, 1)
	}
	g.brings = max(g.brings+smoothing*(r.Brings-g.brings), r.Brings) // a new estimate often dips for a moment
	g.inHand += smoothing * (r.InHand - g.inHand)
	if r.Lacking > 0 {
		g.lacked = now
	}
	if r.Lacking < g.fewest && g.state == Standby || r.Lacking == 0 || r.Excused || !r.Served {
		g.fewest, g.gained = r.Lacking, now
	}
	g.secure = now-g.lacked >= kSteady || now-g.since > r.Delay && g.inHand >= ampleHand

	next := g.next(now, r)
	if kAll > 0 {
		next = Placed
	}
	if moved = (next == Queued) != (g.state == Queued); moved {
		g.since, g.gained, g.fewest, g.inHand = now, now, r.Lacking, 0
	}
	if moved && next == Queued {
		if g.state == Placed {
			knob.Count("resigned")
		}
		lack := paysItsWay - g.brings
		g.until = now + time.Duration(lack*lack*(0.5+g.rng.Float64())*float64(queueWait<<min(g.waits, mostDoublings)))
		g.waits++
	}
	g.state = next
	return moved
}

// next holds every change of state.
func (g *Gate) next(now mesh.Time, r Reading) State {
	stuck := float64(now-g.gained) / (0.5 + g.lot)
	switch {
	case g.brings >= paysItsWay:
		return Placed
	case g.state == Queued && (now > g.until || r.Room >= r.Lacking):
		return Standby
	case g.state == Standby && (g.secure || r.Lacking == 0):
		return Placed
	case g.state == Standby && stuck > float64(patience) && g.inHand < ampleHand:
		return Queued
	case g.state == Placed && stuck > float64(forbearance)*g.brings && g.inHand < bareHand:
		return Queued
	}
	return g.state
}
