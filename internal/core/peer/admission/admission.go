// Package admission decides who has a place in the mesh, and who waits for one.
//
// Parents serve the base to viewers who have a place before they serve it to anyone else. A newcomer has
// none. It asks on standby, and so gets only what the others leave, besides what it pays for with its own upload.
// Meanwhile its parents count it when they divide their upload, so the cover comes to include it, and everyone
// who came with it. If that is still enough, it takes a place. If not, it is queued, and tries again later.
//
// The cover is only what uplinks promise. What the mesh delivers shows in its lateness: the age of the blocks that viewers
// with a place ask for. A late mesh opens no places, and one that is later still takes them back, in a fixed order.
// So a stale or false cover costs those who are watching nothing. journal/places.md and journal/lateness-and-places.md have the reasons for the numbers.
package admission

import (
	"math"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

// Rates are in base layers, and times are in delays.
const (
	paysItsWay = 1.12
	ampleHand = 0.65
	smoothing = 0.3
	leastTrial   = 0.4
	seniority = 4
	safeHand  = 0.4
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
	Links    float64 // the cover by its own links alone, which is prompt but rough
	Brings   float64 // the video that the viewer can send
	Measured bool    // which is more than a guess
	Watching bool    // it has a picture to lose
	Served   bool    // its parents have shown that they are in the mesh
	Granted  bool    // it has lanes for all of the base, or could have
	Backlog  bool    // it is fetching what an outage held back
	Rushed   bool    // it came in a rush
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

	state State
	since mesh.Time
	waits int     // how often it has been queued
	wait  float64 // what is left of the present one

	readAt        mesh.Time
	readings      int
	cover, inHand float64 // smoothed
	lateness      float64 // likewise
	brings        float64
	behind        bool // see heavyLack
	seated        bool // it has ever watched from a place
	full          bool // there is no place for this viewer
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

// Full reports whether the viewer has no place, and there is none for it. A picture would not last.
func (g *Gate) Full() bool { return g.full && g.state != Placed }

// Brings returns the video that the viewer can send, in base layers. A mere guess does not pay its way.
func (g *Gate) Brings() float64 { return g.brings }

// Review takes a reading, about twice a second and at each skip. It reports whether the viewer has joined or left the queue.
func (g *Gate) Review(now mesh.Time, r Reading) (moved bool) {
	span, tried := min(now-g.readAt, time.Second), float64(now-g.since)/float64(r.Delay)
	if g.readAt, g.readings = now, g.readings+1; !r.Measured {
		r.Brings = min(r.Brings, 1)
	}
	if g.seated && r.Lonely && r.Backlog { // it has lost its parents in an outage, which says nothing of the mesh
		r.Cover = max(r.Cover, g.cover)
	}
	weight := max(smoothing, 1/float64(g.readings))
	g.brings = max(g.brings+weight*(r.Brings-g.brings), r.Brings) // a new estimate often dips for a moment
	g.cover += weight * (r.Cover - g.cover)
	g.inHand += weight * (r.InHand - g.inHand)
	g.lateness += weight * (r.Lateness - g.lateness)
	lack := paysItsWay - g.brings
	needed := min(openCover+max(g.lateness-xTimely, 0), paysItsWay)
	expected := min(g.cover, max(r.Cover-foresight*(g.cover-r.Cover), r.Links))
	if r.Lonely || r.Watching || lack < xForeLack {
		expected = max(g.cover, r.Cover)
	}
	shortfall := needed - expected
	if lack <= 0 || r.Granted || tried >= 1 && g.inHand >= ampleHand && r.InHand < 1 {
		shortfall = min(shortfall, 0)
	}
	doubt := 0.0
	if g.waits == 0 {
		doubt = benefit * min(g.brings, 1) * min(max(longTrial-tried, 0), 1)
	}
	g.full = shortfall > xPic*doubt
	g.wait -= max((g.cover-needed)/hopeStep, leastHope) * float64(span) / float64(r.Delay)
	g.behind = lack > 1-xBehind+0.12 && g.cover < TightCover && (r.InHand < ampleHand/2 || g.full) && (r.Backlog || g.behind)

	next := g.state
	switch {
	case g.state == Queued:
		if tried > leastTrial && (g.wait < 0 || lack <= 0) {
			next = Standby
		}
	case g.behind && r.Dark > 0:
		next = Queued
	case g.behind:
		next = Standby
	case r.Watching:
		if next = Placed; g.givesWay(r, tried, lack) {
			next = Queued
		}
	case shortfall > doubt:
		next = Standby
		own := g.seated && (r.Lonely || r.Choked)
		if !own && r.InHand < ampleHand && r.Served && tried > leastTrial && g.rng.Float64() < quitRate*(shortfall-doubt)*lack*span.Seconds() && r.Cover < TightCover {
			next = Queued
		}
	case tried > leastTrial && (r.Measured || tried > 2*leastTrial):
		next = Placed
	}
	if r.Watching && g.state == Standby && next == Placed && tried < leastTrial && Room(g.cover).Roomy() {
		next = Standby
	}
	if moved = (next == Queued) != (g.state == Queued); moved {
		g.since = now
	}
	if moved && next == Queued {
		if g.wait = lack * lack * (0.5 + g.rng.Float64()); !g.seated {
			g.wait *= float64(int(1) << min(g.waits, mostDoublings))
		}
		g.waits++
	}
	g.state, g.seated = next, g.seated || r.Watching && next == Placed
	return moved
}

func (g *Gate) givesWay(r Reading, tried, lack float64) bool {
	if r.Lonely || r.Choked || r.Granted || lack <= 0 {
		return false
	}
	if g.full && r.Dark >= int(xDark) {
		return true
	}
	if r.Backlog || g.inHand >= safeHand || g.lateness < tooLate {
		return false
	}
	standing := 1 - math.Exp(-tried/seniority)
	return min((g.lateness-tooLate)/xRamp, 1)*shedRate*lack*(paysItsWay-max(g.cover, r.Cover)) > standing*standing*(leastRank+g.lot) && g.full && g.cover < xEv
}
