// Package admission decides who watches when upload is short.
//
// Nobody keeps the queue. A viewer that would take more than it brings reads the
// mesh's cover, which is the video that it can send for each viewer, in base layers,
// and waits while that is too low. A reading is seconds old, and a crowd can arrive in
// less. So a newcomer that brings little also asks behind everyone else, and is the
// first to find the mesh full. journal/admission-control.md has the reasons for the numbers.
package admission

import (
	"math"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

// Headers, acknowledgements and control are already taken out of a cover, so these hold on any wire.
const (
	// Under TightCover nobody takes more than the base, since others may be waiting.
	TightCover = 1.22

	// A newcomer is let straight in if the mean of its firstReadings is over openCover, or the last is over owedCover.
	firstReadings = 4
	openCover     = 1.1
	// The cover takes seconds to show who has come in, so the queue may use up only a part of the room in a second.
	// A queued viewer's chance is entryRate times the cover beyond entryCover, divided by what it lacks
	// of paying its way, which is at least leastLack, and by the number who are trying too. The queued take no samples
	// and keep their best parents, so they read the cover a few hundredths high, and entryCover allows for that.
	entryCover = 1.11
	entryRate  = 0.06
	leastLack  = 0.1
	// Beyond owedCover everyone in a shortQueue is owed a place. They take turns over longestTurn,
	// those who bring most first.
	owedCover   = 1.12
	shortQueue  = 0.05
	longestTurn = 8 * time.Second
	// A long queue soon uses up a cover beyond TightCover. So if that lasts for unusedRoom, the queue is short, whatever is said.
	unusedRoom = 15 * time.Second

	// Until its first picture, a viewer goes back to the queue with a chance each second of withdrawRate times
	// the cover's shortfall from withdrawCover. The gap up to openCover is the hysteresis. One that is known
	// to lack little is far slower to go: if all went at once, too few would be left to carry the queue.
	withdrawCover = 1.085
	withdrawRate  = 10
	// After that it gives up its place only under shedCover, with a chance of shedRate times the shortfall from
	// recoveryCover, since a mesh that has fallen behind must catch up. The cover may be wrong, so to that is added
	// skipRate times the part of recent segments that let it down, beyond forgivenSkips. That
	// chance fades over seniority, to seniorDuty of what it was.
	shedCover     = 1.0
	recoveryCover = 1.06
	shedRate      = 4
	skipRate      = 2
	forgivenSkips = 0.04
	seniority     = 30 * time.Second
	seniorDuty    = 0.15
	// A crowd takes seconds to withdraw, and the cover seconds more to show it. So one that has
	// long been watching heeds a shortfall only after seniorPatience, and a newer one sooner.
	seniorPatience = 8 * time.Second

	// A viewer gives up deferWeight of priority for a whole burden, and roomyDefer of
	// that in a roomy mesh, where it would otherwise rank behind every upper layer. Once it
	// has a picture it gives up watchingDefer of that, so those with none to lose come last.
	deferWeight   = 100
	roomyDefer    = 0.25
	watchingDefer = 0.3
	// With more than heavyBurden, it leaves a tight mesh on its second skip.
	heavyBurden = 0.2
	// For wariness after a mesh was full, nobody hurries or takes a second layer on a cover
	// under waryCover: it is high only because those who bring least have yet to come back.
	wariness  = 10 * time.Second
	waryCover = 2.0
	// paysItsWay is the video, in base layers, that a viewer must be able to send to bring
	// as much as it costs. Such a viewer is never queued for want of cover.
	paysItsWay = 1.12
	// RoomyCover is where a mesh can afford haste: a first picture at once, or a
	// late segment fetched twice over.
	RoomyCover = 1.53
	// endlessCover is more than anyone needs.
	endlessCover = 100
	// A viewer that has waited in vain for giveUp segments queues itself, unless there
	// is room, when it needs more parents and not fewer. A tight mesh takes most of that to
	// catch a newcomer up, and one that left sooner would only have wasted it. Any wait lasts leastWait.
	giveUp    = 12
	leastWait = 3 * time.Second
	// smoothing is the weight of the latest reading of the cover.
	smoothing = 0.3
)

// State is where a viewer stands, and why.
type State uint8

// The states. A viewer fetches the stream in the first two.
const (
	Arriving   State = iota // it has too few readings to decide by
	Admitted                //
	TurnedAway              // the mesh was full when it came
	Withdrawn               // it filled up before the viewer had a picture
	Shed                    // or afterwards
)

// Queued reports whether the viewer waits.
func (s State) Queued() bool { return s > Admitted }

// Room is the cover that a viewer may count on to hurry, or to take more than it needs.
type Room float64

// Towards returns how far it has come from TightCover towards an ample cover, from 0 to 1.
func (r Room) Towards(ample float64) float64 {
	return min(max((float64(r)-TightCover)/(ample-TightCover), 0), 1)
}

// Haste returns how far it has come towards RoomyCover.
func (r Room) Haste() float64 { return r.Towards(RoomyCover) }

// Roomy reports whether it is there.
func (r Room) Roomy() bool { return r.Haste() >= 1 }

// Reading is what a decision goes by. Rates are in base layers.
type Reading struct {
	Cover    float64
	OwnCover float64 // behind the viewer's own links
	Told     float64 // by most of its parents, even if that is more than it believes; 0 if they are few
	Queue    float64 // how long the queue is, from 0 to 1
	Brings   float64 // the video that it can send
	Measured bool    // which is more than a guess
	Waiting  bool    // it has no picture to lose
	Dark     int     // segments wanted and skipped, in a row
	LetDown  float64 // the share of recent ones that were
}

// Gate is one viewer's place in the mesh.
type Gate struct {
	rng  *rand.Rand
	turn float64 // drawn once, from 0 to 1

	state      State
	since      mesh.Time
	backlogAt  mesh.Time // when a segment last came that an outage had held back
	everQueued bool
	passedOver float64 // its chances in the queue, added up. One or two are enough, or a large audience would have some who never won

	readAt   mesh.Time
	readings int
	cover    float64   // smoothed
	fullAt   mesh.Time // when that was last too low to owe everyone a place
	tightAt  mesh.Time // when it was last under TightCover
	enoughAt mesh.Time // when it was last enough for those who are watching
	wary     bool
	spared   bool // its parents say that the mesh is far from full, so it would make room for nobody by queueing
	brings   float64
	brought  float64 // the most that it has lately brought: a dip may be a bad measurement
}

// New returns the gate of a viewer that has just arrived.
func New(now mesh.Time, rng *rand.Rand) *Gate {
	return &Gate{rng: rng, turn: rng.Float64(), since: now, readAt: now, tightAt: now, brings: 1}
}

// State returns where the viewer stands.
func (g *Gate) State() State { return g.state }

// Since returns when the viewer was introduced, or was last queued or let in.
func (g *Gate) Since() mesh.Time { return g.since }

// Introduced says when a tracker was first reached, which is when the viewer's time began.
func (g *Gate) Introduced(at mesh.Time) { g.since = at }

// EverQueued reports whether the viewer has had to wait.
func (g *Gate) EverQueued() bool { return g.everQueued }

// Brings returns the video that the viewer can send, in base layers. A mere guess does not pay its way.
func (g *Gate) Brings() float64 { return g.brings }

// Tight reports whether to take nothing but the base, at a cover.
func (g *Gate) Tight(cover float64) bool { return g.wary || cover < TightCover }

// Room returns the room that a cover leaves. There is none while the viewer is wary.
func (g *Gate) Room(cover float64) Room {
	if g.wary {
		return 0
	}
	return Room(min(cover, endlessCover))
}

// Review takes a reading, about twice a second, and reports whether the viewer has changed places.
func (g *Gate) Review(now mesh.Time, r Reading) bool {
	span := min(now-g.readAt, time.Second)
	g.readAt, g.readings, g.brings = now, g.readings+1, r.Brings
	if r.Measured {
		g.brought = max(r.Brings, g.brought*math.Exp(-float64(span)/float64(seniority)))
	} else {
		g.brings = min(r.Brings, 1)
	}
	if g.cover += max(smoothing, 1/float64(g.readings)) * (r.Cover - g.cover); g.cover <= owedCover {
		g.fullAt = now
	}
	if g.cover < TightCover {
		g.tightAt = now
	}
	if g.cover >= shedCover {
		g.enoughAt = now
	}
	g.wary = g.fullAt > 0 && now-g.fullAt < wariness && g.cover < waryCover
	if r.Told > 0 { // losing its parents says nothing of the mesh
		g.spared = r.Told >= waryCover
	}
	return g.become(now, g.next(now, span, r))
}

// next holds every change of state, but for [Gate.Missed].
func (g *Gate) next(now mesh.Time, span time.Duration, r Reading) State {
	chance := func(perSecond float64) bool { return g.rng.Float64() < perSecond*span.Seconds() }
	lack := 1 - g.brings/paysItsWay
	switch {
	case g.state.Queued():
		// Watchers take only so many of the queue as children, so it is longer than it seems as it nears 1.
		rivals := (r.Queue + shortQueue) / (1 - r.Queue/2)
		rate := entryRate * (g.cover - entryCover) / max(paysItsWay-g.brings, leastLack) / rivals
		turn := float64(longestTurn) * lack * g.turn * owedCover / g.cover
		short, unused := r.Queue <= shortQueue && float64(now-g.fullAt) > turn, float64(now-g.tightAt-unusedRoom) > turn
		g.passedOver = max(g.passedOver+rate*span.Seconds(), 0)
		if now-g.since > leastWait && (lack <= 0 || short || unused || chance(rate) || g.passedOver > 1+g.turn) {
			return Admitted
		}
		return g.state
	case g.readings < firstReadings:
		return Arriving
	case g.brings >= paysItsWay, g.spared:
	case g.state == Arriving && r.Waiting: // one that was quick to a picture is not to lose it at the door
		if g.cover <= openCover && r.Cover <= owedCover { // the first readings are of the fewest parents
			return TurnedAway
		}
	case r.Waiting: // so it loses nothing by thinking again
		rate := withdrawRate * (withdrawCover - g.cover)
		if r.Measured {
			rate *= lack * lack
		}
		if chance(rate) || r.Dark >= giveUp && !g.Room(r.Cover).Roomy() {
			return Withdrawn
		}
	default:
		var rate float64
		lasting := float64(now-g.enoughAt) > float64(seniorPatience)*(1-g.juniority(now))
		if lasting && r.OwnCover < RoomyCover { // or its parents' gloom is not its own
			rate = shedRate * (recoveryCover - g.cover)
		}
		if g.cover < TightCover {
			rate += skipRate * max(r.LetDown-forgivenSkips, 0)
		}
		// The newest go first, and of them those who bring least.
		if chance(rate * (paysItsWay - g.brings) * (seniorDuty + g.juniority(now))) {
			return Shed
		}
	}
	return Admitted
}

// Missed says that the viewer has skipped a segment that it wanted, which makes so many skips in all. A heavy
// newcomer is served last, so without room its second is the earliest sign that the mesh is overfull.
// It reports whether the viewer has changed places.
func (g *Gate) Missed(now mesh.Time, skips int, room Room) bool {
	return skips > 1 && !room.Roomy() && !g.spared && !g.state.Queued() && g.burden(now-g.since) > heavyBurden && g.become(now, Shed)
}

func (g *Gate) become(now mesh.Time, s State) (moved bool) {
	if moved = s.Queued() != g.state.Queued(); moved {
		g.since, g.everQueued, g.passedOver = now, true, 0
	}
	g.state = s
	return moved
}

// Backlog says that a segment has come which an outage held back.
func (g *Gate) Backlog(now mesh.Time) { g.backlogAt = now }

// juniority is 1 for a viewer that has just been let in, and fades to 0.
func (g *Gate) juniority(now mesh.Time) float64 { return faded(now - g.since) }

func faded(d time.Duration) float64 { return math.Exp(-float64(d) / float64(seniority)) }

// burden is 1 for a newcomer that brings nothing, and 0 for one that brings a base
// layer, or long after it came. It is squared, so that a little short is nearly 0.
func (g *Gate) burden(after time.Duration) float64 {
	lack := max(1-max(g.brings, g.brought)*1.25/paysItsWay, 0)
	return lack * lack * faded(after)
}

// Deference returns the priority that the viewer gives up on every block, given how far the mesh
// has room. One that is queued gives up none: it asks for little, and only to pass it on. Nor does
// one that is watching and is too light to be shed, or it would lose every tie, and miss
// the base in a mesh that has room for it.
//
// A tight mesh has no upload to catch up with after an outage, and all would miss segments by turns for
// half a minute. So there a backlog makes a newcomer of everyone again, and those who pass blocks on get them first.
func (g *Gate) Deference(now mesh.Time, room float64, watching bool) float64 {
	since := g.since
	if g.cover < TightCover {
		since = max(since, g.backlogAt)
	}
	burden := g.burden(now - since)
	if g.state.Queued() || watching && burden <= heavyBurden {
		return 0
	}
	if watching {
		burden *= watchingDefer
	}
	return deferWeight * burden * (1 - (1-roomyDefer)*room)
}
