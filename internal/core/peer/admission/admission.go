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
	"layermesh/internal/core/x"
)

// Rates are in base layers, and times are in delays.
const (
	// There are places while the cover is at least openCover, and as much more as the lateness exceeds timely:
	// a deep or hurried mesh cannot use all of its upload.
	openCover = 1.035
	timely    = 0.45
	// A viewer that can send paysItsWay brings as much as it costs, and has a place at any cover.
	paysItsWay = 1.12
	// So has one that keeps ampleHand of the base on standby. No full mesh could give it that, whatever parents say.
	ampleHand = 0.65
	// smoothing is the weight of the latest reading of the cover, and of what is in hand.
	smoothing = 0.3

	// A cover that is falling has further to fall. It is expected to settle foresight times as far below the latest reading as the
	// smoothed one is above it, but not below what the viewer's own links show.
	// One that lacks over heavyLack goes by that, and so does one that lacks over fairLack and has yet to have a place.
	foresight = 2.5
	fairLack  = 0.3

	// A sudden crowd makes a mesh late long before the cover shows it. So at any cover under doubtedCover, a newcomer that
	// lacks over heavyLack has no place beyond a lateness of timely, and up to borneSpread more by its lot. The later
	// the mesh, the more of the crowd give way. Lateness beyond timely then counts as a shortfall, times lateShortfall.
	doubtedCover  = 1.33
	borneSpread   = 0.4
	lateShortfall = 0.5

	// In a rush the cover reads low, and unevenly, since much of the audience has yet to measure its upload. So a newcomer
	// that lacks under modestLack has a place from evenCover, until the mesh is tooLate. Any more trust lets a crowd of takers put the audience out.
	modestLack = 0.45

	// The cover takes leastTrial to include a newcomer. A first picture comes within longestTrial, if it is going to.
	leastTrial   = 0.4
	longestTrial = 1.25
	// Until then, a viewer with no picture joins the queue with a chance each second of quitRate, times the cover's
	// shortfall, times its own. If all went at once, too few would be left to carry the queue.
	quitRate = 10

	// The pressure on a place is what its viewer lacks, times shedRate, times the lateness beyond tooLate. A mesh that is
	// catching up needs no more room, so relief of the cover beyond evenCover is taken off that lateness.
	tooLate   = 0.6
	shedRate  = 10
	evenCover = 0.97
	relief    = 2.0 / 3
	// A viewer withstands a pressure of its lot and leastRank more, once it has watched for well over seniority.
	// It withstands any while it has safeHand in hand, whatever its parents say.
	leastRank = 0.1
	seniority = 4
	safeHand  = 0.4
	// Lateness rises everywhere at once, and falls only seconds after viewers have gone. It would put out nearly all, and they would all
	// come back together. So no more go than shedShare of what the cover lacks of paysItsWay, besides those who are down to lastHand.
	shedShare = 0.5
	lastHand  = 0.1
	// A skip in a full mesh also costs a place. But a crowd on standby takes a while to leave, so one
	// that has long been watching waits out forbearance of a shortfall.
	forbearance = 0.7
	// A tight mesh has no upload to catch up with after an outage. So a viewer that lacks over heavyLack asks on standby until it has caught up.
	// So does one that finds the mesh full within heavyTrial: a large crowd takes longer than leastTrial to show in the cover.
	// That goes by the most that the viewer has shown, since a new estimate of an uplink can halve for several seconds.
	heavyLack  = 0.75
	heavyTrial = 2

	// A viewer waits in the queue for about the square of what it lacks of paying its way, and twice as long for each earlier
	// wait, up to mostDoublings, unless it has lost a place.
	// That time passes faster for each hopeStep of cover beyond openCover, and never slower than leastHope.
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
	openAt        mesh.Time // when the cover was last enough
	readings      int
	cover, inHand float64 // smoothed
	lateness      float64 // likewise
	brings        float64
	shown         float64 // the most that it has been measured to bring, after leastTrial
	watching      bool
	behind        bool // see heavyLack
	rushed        bool // it came in a rush, and has not been queued since. The trackers get over one before the cover does.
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
	g.noteRush(r)
	weight := max(smoothing, 1/float64(g.readings))
	g.brings = max(g.brings+weight*(r.Brings-g.brings), r.Brings) // a new estimate often dips for a moment
	if r.Measured && tried > leastTrial {
		g.shown = max(g.shown, r.Brings)
	}
	g.cover += weight * (r.Cover - g.cover)
	g.inHand += weight * (r.InHand - g.inHand)
	g.lateness += weight * (r.Lateness - g.lateness)
	lack, needed := paysItsWay-g.brings, min(openCover+max(g.lateness-timely, 0), paysItsWay)
	expected, shortfall := g.expected(r, lack), openCover-max(g.cover, r.Cover)
	if r.Cover < TightCover && !r.Lonely {
		shortfall += g.cover - expected
	}
	shortfall = max(shortfall, needed-max(g.cover, r.Cover))
	yields := g.yields(r, lack)
	if yields {
		shortfall = max(shortfall, lateShortfall*(g.lateness-timely))
	}
	g.full = (yields || expected < openCover || g.cover < needed) && lack > 0 && !g.provided(r, tried, lack)
	if x.NoGate {
		g.full = false
	}
	if g.cover >= needed {
		g.openAt = now
	}
	g.wait -= max((g.cover-needed)/hopeStep, leastHope) * float64(span) / float64(r.Delay)

	g.behind = lack > heavyLack && g.cover < TightCover && (r.InHand < ampleHand/2 || g.full) && (r.Backlog || g.behind)

	next := g.next(tried, shortfall, span, r)
	if moved = (next == Queued) != (g.state == Queued); moved {
		g.since = now
	}
	if moved && next == Queued {
		if g.wait = lack * lack * (0.5 + g.rng.Float64()); !g.seated {
			g.wait *= float64(int(1) << min(g.waits, mostDoublings))
		}
		g.waits++
	}
	g.state, g.watching, g.seated = next, r.Watching, g.seated || r.Watching && next == Placed
	return moved
}

// expected returns where the cover will settle. A crowd that lacks much overfills a mesh long before the cover shows it.
func (g *Gate) expected(r Reading, lack float64) float64 {
	if lack > heavyLack || lack > fairLack && !g.seated {
		return min(g.cover, max(r.Cover-foresight*(g.cover-r.Cover), r.Links))
	}
	return g.cover
}

// yields reports whether the mesh is too late for a newcomer that brings little. It would get a picture only to lose it.
func (g *Gate) yields(r Reading, lack float64) bool {
	newcomer := !g.seated && !r.Watching
	return newcomer && lack > heavyLack && r.Cover < doubtedCover && g.lateness > timely+borneSpread*(1-g.lot)
}

func (g *Gate) noteRush(r Reading) { g.rushed = r.Rushed || g.rushed && !g.EverQueued() }

// trusted reports whether a newcomer is taken to fit: see modestLack.
func (g *Gate) trusted(lack float64) bool {
	return g.rushed && !g.seated && lack < modestLack && g.cover > evenCover && g.lateness < tooLate
}

// provided reports whether the viewer has its base whatever the cover is: by grants, on trust, or by having been served well while it waited.
func (g *Gate) provided(r Reading, tried, lack float64) bool {
	return r.Granted || g.trusted(lack) || tried >= 1 && g.inHand >= ampleHand
}

// pressure returns how badly the mesh needs the viewer's place. Lost parents and an outage's backlog say nothing of that.
func (g *Gate) pressure(r Reading) float64 {
	if !g.full || !r.Watching || r.Lonely || r.Backlog || g.inHand >= safeHand {
		return 0
	}
	pressure := (paysItsWay - g.brings) * shedRate * (g.lateness - tooLate - relief*max(r.Cover-evenCover, 0))
	if r.InHand < lastHand {
		return pressure
	}
	return min(pressure, leastRank+shedShare*(paysItsWay-r.Cover))
}

// next holds every change of state. Tried is the time since [Gate.Since].
func (g *Gate) next(tried, shortfall float64, span time.Duration, r Reading) State {
	lack, skips := paysItsWay-g.brings, r.Dark
	if !r.Watching && tried < longestTrial {
		skips = 0 // of segments that it only went back for
	}
	juniority := math.Exp(-tried / seniority)
	lasting := float64(g.readAt-g.openAt) > forbearance*(1-juniority)*float64(r.Delay)
	switch g.state {
	case Queued:
		if tried > leastTrial && (g.wait < 0 || lack <= 0) {
			return Standby
		}
	case Placed:
		if g.pressure(r) > (1-juniority)*(1-juniority)*(leastRank+g.lot) {
			return Queued // and not on standby, where it would take back all that it gave
		}
		if g.behind || g.full && (!r.Watching || lasting && skips > 0 || min(lack, paysItsWay-g.shown) > heavyLack && tried < heavyTrial) {
			return Standby
		}
	case Standby:
		waiting := !x.NoQuit && !r.Watching && r.Served && tried > leastTrial && r.InHand < ampleHand
		switch {
		case g.seated && (r.Lonely || r.Choked) && skips > 0: // losing its parents or its uplink says nothing of the mesh
		case g.full && shortfall > 0 && (skips > 0 || waiting && g.rng.Float64() < quitRate*shortfall*lack*span.Seconds()):
			return Queued
		case g.behind && skips > 0:
			return Queued
		case g.behind, g.full:
		case r.Watching && !g.watching && !Room(g.cover).Roomy(): // there a first picture waits for a place
			return Placed
		case tried > leastTrial && (r.Measured || r.Watching || tried > 2*leastTrial):
			return Placed
		}
	}
	return g.state
}
