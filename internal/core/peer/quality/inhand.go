package quality

// The tide takes seconds to follow a shock, and knows nothing of one viewer's trouble. So a viewer also
// watches how much time it has in hand, and leaves out as many of its top layers as a shortfall needs.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/xp"
)

const (
	// It takes spreadSeconds for a base to reach a viewer, so only the rest of the delay can be in hand.
	spreadSeconds = 1.2
	// With easyHand of that rest in hand, a viewer asks for every layer. With bareHand, it asks only for the base.
	easyHand = 0.5
	bareHand = 0.25
	// It counts on fetching at surePace times the rate that it aims for until sureAge, and on spareSeconds of video besides.
	surePace     = 0.8
	sureAge      = 0.83
	spareSeconds = 0.55
	// It is up to date while it lacks under easyLag of a delay of video.
	easyLag = 0.35
)

// Ease says how much of the base is in hand, from 0 for too little to 1 for enough. What is in hand is
// the time until the first base with a gap is due, less the video that is missing from that base.
func (p *Plan) Ease(now mesh.Time) float64 {
	slot := p.firstGap()
	if slot == nil {
		return 1
	}
	f := p.window.Format()
	inHand := (1-p.clock.Age(now, slot.Manifest))*f.Delay.Seconds() - (1-window.Progress(slot, 0))*f.Segment.Seconds()
	part := inHand / max(f.Delay.Seconds()-spreadSeconds, f.Segment.Seconds())
	return min(max((part-bareHand)/(easyHand-bareHand), 0), 1)
}

// InHand returns the part of the delay until the first base with a gap is due.
func (p *Plan) InHand(now mesh.Time) float64 {
	if slot := p.firstGap(); slot != nil {
		return 1 - p.clock.Age(now, slot.Manifest)
	}
	return 1
}

func (p *Plan) firstGap() *serving.Slot {
	for slot := range p.window.All() {
		if slot.Upto(1)&^slot.Have != 0 && p.window.Aim(slot.Seq) > 0 {
			return slot
		}
	}
	return nil
}

var xNoMost = xp.K("nomost", 0) > 0

// Short reports whether the viewer has less of the base in hand than it should.
func (p *Plan) Short(now mesh.Time) bool { return p.Ease(now) < 1 }

// Most returns how many layers the base in hand allows the viewer to ask for now.
// A file's first slice is worth no more than the rest, and at a short delay too little of each new one is ever in hand.
func (p *Plan) Most(now mesh.Time) int {
	if ease := p.Ease(now); ease < 1 && !p.window.Format().Sliced {
		return 1 + int(ease*float64(p.Layers()))
	}
	return len(p.window.Format().Ladder)
}

// shed gives up the top layers of each segment that could not be finished in time, after the segments that are due before it.
func (p *Plan) shed(now mesh.Time, v Viewer) {
	f, owed, pace := p.window.Format(), 0.0, surePace
	if f.Sliced && v.hasPlenty(f) { // a file is so long beside its delay that the usual pace would never finish one that came a little late
		pace *= plenty
	}
	for slot := range p.window.All() {
		missing := func(layers int) float64 { return float64(slot.Bytes(slot.Upto(layers) &^ slot.Have)) }
		aim, left := p.window.Aim(slot.Seq), (sureAge-p.clock.Age(now, slot.Manifest))*f.Delay.Seconds()
		for aim > 1 && owed+missing(aim) > f.Rate(p.Layers())*(pace*left+spareSeconds) && window.Progress(slot, aim-1) < halfDone {
			aim--
		}
		owed += missing(aim)
		p.window.SetAim(slot.Seq, aim)
	}
	p.lag = owed / f.Rate(p.Layers()) / f.Delay.Seconds()
}

// UpToDate reports whether the viewer has so little of its own left to fetch that it can fetch for others.
func (p *Plan) UpToDate() bool { return p.lag < easyLag }
