package quality

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// The origin's children aim for no more than it can send originCopies times. It would finish another layer only now and then.
	originCopies = 1.2
	// replanAge is the age up to which a segment follows a change of aim.
	replanAge = 0.25
	// An older one gives up a layer with the aim, unless it holds halfDone of it.
	halfDone = 0.4
	// From a cover of catchUpCover, a newcomer goes back for all that is not yet due. With less, a crowd that did so
	// would start with nothing in hand, and stay so. Going back modestCatchUp of the way needs only some upload to spare.
	catchUpCover  = 3.6
	modestCatchUp = 0.5
	// With that cover it takes every layer of the segments under settleAge, which is as far back
	// as it can finish them. So it is at its lasting quality three segments after its first picture.
	settleAge = 0.6
	// Going back further takes from the rest, unless the mesh could send everyone plenty times the whole ladder.
	// There it goes back to plentyAge, and is at the top two segments after its first picture.
	plenty    = 2
	plentyAge = 0.85
	// A viewer's time runs from when it reached a tracker, but from no later than trackerWait after
	// it came: a picture is owed as soon, however long the tracker was silent.
	trackerWait = 700 * time.Millisecond
)

// Viewer is where the viewer stands.
type Viewer struct {
	Room               admission.Room
	Ample              bool // the votes say that there is room, whatever its own links show
	Queued, EverQueued bool
	New                bool // it has only just arrived
	Rushed             bool // it came in a rush
	Backed             bool // a CDN or a relay gives it any base that the mesh does not
	Starting           bool // it is hurrying to its first picture
	Started, Watching  bool // it has had one, and has kept its place since
	Introduced         mesh.Time
	Since              mesh.Time // when it last left the queue, if it was ever in it
	CutOff             mesh.Time // when it last was, or else when it joined
}

// Means is what the mesh and the viewer's links can carry.
type Means struct {
	Tide   float64 // bytes a second
	Tight  bool    // nobody may take more than the base
	Speed  float64 // the viewer's upload, as a multiple of the mean
	Layers int     // that its download has room for
	Origin float64 // what that can send, in bytes a second; 0 if it is no parent
}

// Plan applies a [Selector]'s choice to each segment in the window.
type Plan struct {
	window   *window.Window
	clock    *clock.Clock
	joined   mesh.Time
	selector Selector
	damper   damper
	backlog  backlog
	lag      float64   // the video that it has yet to fetch, as a part of the delay
	stopped  mesh.Time // when the stream was last found to have, or 0
}

// NewPlan returns the plan of a viewer that has just arrived. The lot is as for [New].
func NewPlan(now mesh.Time, w *window.Window, c *clock.Clock, lot float64) *Plan {
	return &Plan{window: w, clock: c, joined: now, selector: New(lot)}
}

// Layers returns how many the viewer aims for, unless it is queued. The highest is never one that the ladder omits.
func (p *Plan) Layers() int {
	f, layers := p.window.Format(), p.selector.Layers()
	for layers > 1 && layers <= len(f.Ladder) && f.Omits(layers-1) {
		layers--
	}
	return layers
}

// Follow chooses the layers by the tide. It should be called about twice a second.
func (p *Plan) Follow(now mesh.Time, v Viewer, m Means) {
	f := p.window.Format()
	for m.Origin > 0 && m.Layers > 1 && originCopies*f.Rate(m.Layers) > m.Origin {
		m.Layers--
	}
	if m.Tight {
		p.selector.Set(1)
	} else {
		// A newcomer is still measuring its links, and a layer that the origin's children leave is lost to everyone.
		if now-p.joined < findingFeet || m.Origin > 0 {
			p.damper = damper{}
		}
		before := p.Layers()
		p.selector.Follow(f, m.Tide, m.Speed, min(m.Layers, p.damper.most(now, f)))
		p.damper.moved(now, f, before, p.Layers())
	}
	p.apply(now, v, m.Layers)
}

// Set takes the place of Follow, for a design that has no tide.
func (p *Plan) Set(now mesh.Time, v Viewer, m Means, layers int) {
	p.selector.Set(min(layers, m.Layers))
	p.apply(now, v, m.Layers)
}

// apply gives the choice to the segments that are still young enough to follow.
// Older ones finish the layers that are well under way.
func (p *Plan) apply(now mesh.Time, v Viewer, most int) {
	replan := replanAge
	if v.settling() {
		replan = settleAge
	}
	if v.amidPlenty(p.window.Format()) {
		replan = plentyAge
	}
	// A newcomer may have chosen its oldest segments before any parent had spoken. It thinks again, up to the first that is well under way.
	rash := !v.Watching
	p.giveFirst(v)
	p.dropBacklog(now, v)
	for slot := range p.window.All() {
		aim := p.window.Aim(slot.Seq)
		rash = rash && (aim == 0 || window.Progress(slot, 0) < halfDone)
		if v.finishes(slot, aim) {
			aim = 1 // most of its cost has been paid
		} else if v.Queued || rash || p.givenUp(slot.Manifest) || aim == 0 || p.clock.Age(now, slot.Manifest) < replan {
			aim = p.AimFor(now, v, slot.Manifest)
		} else {
			for aim = min(aim, most); aim > p.Layers() && window.Progress(slot, aim-1) < halfDone; {
				aim--
			}
		}
		p.window.SetAim(slot.Seq, aim)
	}
	p.window.Trim()
	p.shed(now, v)
	p.window.Trim()
}

// Starved notes that the next manifest is overdue, in a mesh of some lateness. If a parent offers it, the fault is in the viewer's own links, and haste would only fill them.
func (p *Plan) Starved(now mesh.Time, lateness float64) {
	if next := p.window.Newest().Seq + 1; !p.window.Contains(next) || p.window.Offered(next) == 0 {
		p.stopped = now
		p.backlog.lateness, p.backlog.lastDue = lateness, p.window.Newest().Due
	}
}

// CatchingUp reports whether the stream has lately come back, and the viewer is still short of the base.
func (p *Plan) CatchingUp(now mesh.Time) bool {
	return p.stopped != 0 && now-p.stopped < p.window.Format().Delay && p.Short(now)
}

// AimFor returns the layers to fetch of a segment. Of one that was under way before
// the viewer arrived, the base is enough.
func (p *Plan) AimFor(now mesh.Time, v Viewer, m *stream.Manifest) int {
	arrived, resumed := p.arrived(v), max(v.CutOff, v.Introduced)
	lostInOutage := resumed > arrived && p.lost(v, m, p.clock.Age(resumed, m))
	switch ageOnArrival := p.clock.Age(arrived-m.Format.Segment/4, m); {
	case v.Queued, ageOnArrival > v.catchUp(), lostInOutage, p.givenUp(m):
		return 0
	case v.settling() && p.clock.Age(now, m) < settleAge, v.amidPlenty(m.Format) && p.clock.Age(now, m) < plentyAge:
	case ageOnArrival > 0:
		return 1
	}
	return p.Layers()
}

// arrived returns when the viewer's time began, or it last left the queue.
func (p *Plan) arrived(v Viewer) mesh.Time {
	if v.EverQueued {
		return v.Since
	}
	return min(v.Introduced, p.joined+trackerWait)
}

// finishes reports whether the viewer has lost its place, and goes on with a base that it has aimed for.
func (v Viewer) finishes(slot *serving.Slot, aim int) bool {
	return v.Queued && v.Started && aim > 0 && window.Progress(slot, 0) >= halfDone
}

func (v Viewer) amidPlenty(f stream.Format) bool { return v.New && v.hasPlenty(f) }

func (v Viewer) hasPlenty(f stream.Format) bool { return Plenty(v.Room, f) }

// Plenty reports whether a mesh with some room could send everyone the whole ladder several times over.
func Plenty(room admission.Room, f stream.Format) bool {
	return float64(room)*f.Rate(1) > plenty*f.Rate(stream.MaxLayers)
}

// settling reports whether the viewer is a newcomer that may go back for more than the base.
func (v Viewer) settling() bool { return v.Starting && v.Room.Towards(catchUpCover) == 1 }

// catchUp returns the age up to which a newcomer goes back for the segments that were
// under way. The tighter the mesh, the lower it is.
func (v Viewer) catchUp() float64 {
	if v.Room <= admission.SpareCover || v.EverQueued && !v.Room.Roomy() {
		return 0
	}
	return max(modestCatchUp, v.Room.Towards(catchUpCover))
}

// Arrive has the viewer count as new from now.
func (p *Plan) Arrive(now mesh.Time) { p.joined = now }
