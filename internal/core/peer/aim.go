package peer

// Applying the choice of layers to each segment in the window.

import (
	"math/bits"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// askingCost is the upload, in bytes, to allow for each piece fetched.
	askingCost = 300
	// A layer enters the mesh only through those of the origin's children who aim for it, and a weak origin
	// may have none. So one that has been its child for rootAfter counts as rootSpeed times as fast.
	rootAfter = 30 * time.Second
	rootSpeed = 5
	// The base is in trouble if troubleLack of it is missing at troubleAge.
	troubleAge  = 0.7
	troubleLack = 0.4
	// If more than one parent, and over desertion of them, have gone quiet or stalled,
	// it is in trouble if any of it is missing at desertedAge.
	desertion   = 0.3
	desertedAge = 0.4
	// replanAge is the age up to which a segment follows a change of aim, and
	// staleAge that beyond which one just heard of is worth only its base.
	replanAge = 0.25
	staleAge  = 0.5
	// An older one gives up a layer with the aim, unless it holds halfDone of it.
	halfDone = 0.4
	// From a cover of catchUpCover, a newcomer goes back for all that is not yet due. That
	// is a whole delay of base at once, and with less a crowd would take it from everyone.
	// Going back modestCatchUp of the way needs only haste.
	catchUpCover  = 3.6
	modestCatchUp = 0.25
	// With that cover it takes every layer of the segments under settleAge, which is as far back
	// as it can finish them. So it is at its lasting quality three segments after its first picture.
	settleAge = 0.6
	// In a mesh without room, a segment that is past lostCause when the stream comes back is
	// left. Everyone fetching it at once would finish neither it nor those behind it.
	lostCause = 0.55
)

// takeAim sets the viewer's aim, and applies it to the segments that are still
// young enough to follow. Older ones finish the layers that are well under way.
func (p *Peer) takeAim(now mesh.Time) {
	f, most := p.window.format, p.linkLayers()
	if layers := p.cfg.Rules.Layers; layers != nil {
		p.quality.Set(min(layers(p.Stats()), most))
	} else {
		if p.baseInTrouble(now) {
			p.quality.Retreat(now, f)
		}
		if p.gate.Tight(p.cover()) {
			p.quality.Set(1)
		} else {
			p.quality.Follow(f, p.tide.Belief().Level(), p.reach(now), most)
		}
	}
	if p.aim = p.quality.Layers(now); p.gate.State().Queued() {
		p.aim = 0
	}
	if p.quality.Retreating(now) {
		most = 1
	}
	// A segment that was passed over may be worth going back for after all, but one
	// that leaves the queue for a tight mesh would only fall behind by trying.
	goBack := p.roomy() || !p.gate.EverQueued() || p.playout.Watching()
	replan := replanAge
	if p.settling(now) {
		replan = settleAge
	}
	for slot := range p.server.All() {
		if seg := p.window.at(slot.Seq); p.aim == 0 || seg.aim == 0 && goBack || p.clock.Age(now, slot.Manifest) < replan {
			seg.aim = p.aimFor(now, slot.Manifest)
		} else {
			seg.aim = min(seg.aim, most)
			for seg.aim > p.aim && progress(slot, seg.aim-1) < halfDone {
				seg.aim--
			}
		}
	}
}

// reach returns how well the viewer would spread a contested layer, as a multiple of the mean.
func (p *Peer) reach(now mesh.Time) float64 {
	speed := p.goodput() / p.supply()
	if i := p.parents.index(mesh.Origin); i >= 0 && now-p.parents.all[i].since > rootAfter {
		return rootSpeed * speed
	}
	return speed
}

// progress returns the part of a layer that is held.
func progress(slot *serving.Slot, layer int) float64 {
	pieces := slot.Upto(layer+1) &^ slot.Upto(layer)
	return float64((pieces & slot.Have).Len()) / float64(max(pieces.Len(), 1))
}

// linkLayers returns how many layers the viewer's own link allows: it must have
// the download to take them in, and the upload to ask for them.
func (p *Peer) linkLayers() int {
	f := p.window.format
	layers := p.down.Layers(f)
	for layers > 1 && float64(p.server.Newest().Upto(layers).Len())*askingCost > p.up.Rate()*f.Segment.Seconds() {
		layers--
	}
	return layers
}

// baseInTrouble reports whether the base of some segment is far behind, and not just
// because the viewer is new. It then gives up all but the base for a while,
// without waiting for the tide, which may be wrong or may not share its trouble.
func (p *Peer) baseInTrouble(now mesh.Time) bool {
	silent := bits.OnesCount32(p.parents.silent(now) | p.stalled(now))
	deserted := float64(silent) > max(1, desertion*float64(p.parents.count()))
	for slot := range p.server.All() {
		base, aim := slot.Upto(1), p.window.at(slot.Seq).aim
		if deserted && aim > 1 && p.clock.Age(now, slot.Manifest) > desertedAge && base&^slot.Have != 0 {
			return true
		}
		catchingUp := !p.playout.Started() || p.clock.Age(p.joined, slot.Manifest) >= 0
		if (aim > 1 || aim == 1 && !catchingUp) && p.clock.Age(now, slot.Manifest) > troubleAge && float64((base&^slot.Have).Len()) > troubleLack*float64(base.Len()) {
			return true
		}
	}
	return false
}

// stalled returns the parents that have served the viewer, but now sit on a request.
func (p *Peer) stalled(now mesh.Time) (set uint32) {
	for _, r := range p.open {
		if r.failed {
			set |= 1 << r.parent
		}
	}
	return set & p.parents.serving(now)
}

// aimFor returns the layers to fetch of a segment. Of one that was under way before
// the viewer arrived, or is old when it is heard of, the base is enough.
func (p *Peer) aimFor(now mesh.Time, m *stream.Manifest) int {
	switch age := p.ageOnArrival(m); {
	case age > p.catchUp(), p.lostInOutage(m):
		return 0
	case p.settling(now) && p.clock.Age(now, m) < settleAge:
	case age > 0, p.clock.Age(now, m) > staleAge:
		return min(p.aim, 1)
	}
	return p.aim
}

// settling reports whether the viewer is a newcomer that may go back for more than the base.
func (p *Peer) settling(now mesh.Time) bool { return p.starting(now) && p.room(catchUpCover) == 1 }

// arrival returns when the viewer began to watch. Time spent waiting out a silent
// tracker counts as watching, since a picture is owed as soon.
func (p *Peer) arrival() mesh.Time { return min(p.intro.First(), p.joined+firstRetry) }

// ageOnArrival returns how old a segment was just before the viewer arrived.
func (p *Peer) ageOnArrival(m *stream.Manifest) float64 {
	return p.clock.Age(p.arrival()-m.Format.Segment/4, m)
}

// catchUp returns the age up to which a newcomer goes back for the segments that were
// under way. The tighter the mesh, the lower it is.
func (p *Peer) catchUp() float64 {
	return min(p.room(admission.RoomyCover), max(p.room(catchUpCover), modestCatchUp))
}

// lostInOutage reports whether a segment was a lost cause by the time that the stream
// reached the viewer again.
func (p *Peer) lostInOutage(m *stream.Manifest) bool {
	resumed := max(p.upset, p.intro.First())
	return resumed > p.arrival() && p.clock.Age(resumed, m) > lostCause && !p.roomy()
}
