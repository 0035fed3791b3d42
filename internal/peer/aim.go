package peer

// How many layers to aim for.
//
// Each viewer has a fixed mark in every layer, and aims for the layers whose
// marks the tide covers. So everyone has a layer before anyone has the next,
// and when the tide moves a little, only a few viewers change quality.

import (
	"math"
	"math/bits"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/supply"
)

const (
	// hysteresis is how far the tide must pass a mark to change the aim.
	hysteresis = 0.02
	// askingCost is the upload, in bytes, to allow for each piece fetched.
	askingCost = 300
	// The base is in trouble if troubleLack of it is missing at troubleAge.
	troubleAge  = 0.7
	troubleLack = 0.4
	// If more than one parent, and over desertion of them, have gone quiet or stalled,
	// it is in trouble if any of it is missing at desertedAge.
	desertion   = 0.3
	desertedAge = 0.4
	// retreatSpell is for how much of the delay it then takes only the base: about long enough
	// for the segments that were behind to fall due.
	retreatSpell = 0.5
	// replanAge is the age up to which a segment follows a change of aim, and
	// staleAge that beyond which one just heard of is worth only its base.
	replanAge = 0.25
	staleAge  = 0.5
	// An older one gives up a layer with the aim, unless it holds halfDone of it.
	halfDone = 0.4
	// From a cover of catchUpCover, a newcomer goes back for all that is not yet due. That
	// is a whole delay of base at once, and with less a crowd would take it from everyone.
	// Going back modestCatchUp of the way needs only haste.
	catchUpCover  = 4
	modestCatchUp = 0.25
	// In a mesh without room, a segment that is past lostCause when the stream comes back is
	// left. Everyone fetching it at once would finish neither it nor those behind it.
	lostCause = 0.55
)

// takeAim sets the viewer's aim, and applies it to the segments that are still
// young enough to follow. Older ones finish the layers that are well under way.
func (p *Peer) takeAim(now mesh.Time) {
	t, most := &p.tide, p.linkLayers()
	if p.baseInTrouble(now) && p.cfg.Rules.Layers == nil {
		t.retreat = now + time.Duration(retreatSpell*float64(p.window.format.Delay))
	}
	if layers := p.cfg.Rules.Layers; layers != nil {
		t.covered = min(layers(p.Stats()), most)
		t.aim = t.covered
	} else if p.admitted(now) {
		p.followTide()
	} else {
		t.aim = 0
	}
	if now < t.retreat {
		most, t.aim = 1, min(t.aim, 1)
	}
	// A segment that was passed over may be worth going back for after all, but one
	// that leaves the queue for a tight mesh would only fall behind by trying.
	goBack := p.roomy() || !p.admission.queued || p.playout.Watching()
	for slot := range p.server.All() {
		if seg := p.window.at(slot.Seq); t.aim == 0 || seg.aim == 0 && goBack || p.clock.Age(now, slot.Manifest) < replanAge {
			seg.aim = p.aimFor(now, slot.Manifest)
		} else {
			seg.aim = min(seg.aim, most)
			for seg.aim > t.aim && progress(slot, seg.aim-1) < halfDone {
				seg.aim--
			}
		}
	}
}

// progress returns the part of a layer that is held.
func progress(slot *supply.Slot, layer int) float64 {
	pieces := slot.Upto(layer+1) &^ slot.Upto(layer)
	return float64((pieces & slot.Have).Len()) / float64(max(pieces.Len(), 1))
}

// linkLayers returns how many layers the viewer's own link allows: it must have
// the download to take them in, and the upload to ask for them.
func (p *Peer) linkLayers() int {
	f := p.window.format
	layers := p.down.layers(f)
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

// followTide aims for the layers whose marks the tide covers.
func (p *Peer) followTide() {
	t, f := &p.tide, p.window.format
	for t.covered < len(f.Ladder) && t.level() > p.mark(t.covered)*(1+hysteresis) {
		t.covered++
	}
	for t.covered > 1 && t.level() < p.mark(t.covered-1)*(1-hysteresis) {
		t.covered--
	}
	t.covered = min(t.covered, p.linkLayers())
	if p.cover() < baseOnlyCover || p.admission.wary {
		t.covered = 1
	}
	t.aim = t.covered
}

// mark returns the tide at which the viewer takes a layer: somewhere between
// the rates of the ladder without it and with it. A faster viewer's marks tend to
// lie lower: it should get a contested layer first, because it passes it on.
func (p *Peer) mark(layer int) float64 {
	without, with := p.window.format.Rate(layer), p.window.format.Rate(layer+1)
	return without + (with-without)*math.Pow(p.tide.lot, p.upload()/with)
}

// aimFor returns the layers to fetch of a segment. Of one that was under way before
// the viewer arrived, or is old when it is heard of, the base is enough.
func (p *Peer) aimFor(now mesh.Time, m *stream.Manifest) int {
	switch age := p.ageOnArrival(m); {
	case age > p.catchUp(), p.lostInOutage(m):
		return 0
	case age > 0, p.clock.Age(now, m) > staleAge:
		return min(p.tide.aim, 1)
	}
	return p.tide.aim
}

// arrival returns when the viewer began to watch. Time spent waiting out a silent
// tracker counts as watching, since a picture is owed as soon.
func (p *Peer) arrival() mesh.Time { return min(p.intro.First(), p.joined+firstRetry) }

// ageOnArrival returns how old a segment was just before the viewer arrived.
func (p *Peer) ageOnArrival(m *stream.Manifest) float64 {
	return p.clock.Age(p.arrival()-m.Format.Segment/4, m)
}

// catchUp returns the age up to which a newcomer goes back for the segments that were
// under way. The tighter the mesh, the lower it is.
func (p *Peer) catchUp() float64 { return min(p.haste(), max(p.room(catchUpCover), modestCatchUp)) }

// lostInOutage reports whether a segment was a lost cause by the time that the stream
// reached the viewer again.
func (p *Peer) lostInOutage(m *stream.Manifest) bool {
	resumed := max(p.tide.upset, p.intro.First())
	return resumed > p.arrival() && p.clock.Age(resumed, m) > lostCause && !p.roomy()
}
