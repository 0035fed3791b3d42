package cdn

// The layers above the base.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// The mesh has until upperAge to bring the layers that the viewer aims for.
	upperAge = 0.85
	// Parents are asked for no more of those for drainAge before that, so that what they have yet to send is not bought too.
	drainAge = 0.08
	// The layers beyond its aim are fetched from beyondAge, when the aim for that segment has settled.
	beyondAge = 0.3
	// A block that is bought to be passed on should be sent seedCopies times. At one, the purchases would leave as much
	// upload idle at the viewer's parents as they filled at its own.
	seedCopies = 4
	// A layer is priced at priceMargin times its rate, since some segments are over that.
	priceMargin = 1.1
)

// aim returns how many layers of a segment are being asked of the mesh, or 1 if none are.
func (p *Parent) aim(v Viewer, seq uint32) int {
	if v.Alone {
		return 1
	}
	return max(p.Window.Aim(seq), 1)
}

// allowed returns the viewer's own allowance. One that falls between the prices of two layers is rounded up or down by lot, so that
// the audience's mean is right. Otherwise everyone would take the next layer at the same allowance, and the cost would swing round the cap.
func (p *Parent) allowed(f stream.Format, aim int) float64 {
	for layers := aim; layers < len(f.Ladder); layers++ {
		down, up := priceMargin*(f.Rate(layers)-f.Rate(aim)), priceMargin*(f.Rate(layers+1)-f.Rate(aim))
		if p.allowance.Upper < up-p.lot*(up-down) {
			return down
		} else if p.allowance.Upper < up {
			return up
		}
	}
	return p.allowance.Upper
}

// goal returns how many layers of a segment the sources are to make whole, and how many of those the allowance pays for.
// A relay gives the rest only in place of a mesh.
func (p *Parent) goal(v Viewer, slot *serving.Slot) (layers, paid int) {
	f, aim := slot.Format, p.aim(v, slot.Seq)
	layers = min(max(p.gauge.layers, aim), len(slot.Sizes), v.Most)
	allowed := p.allowed(f, aim)
	for paid = layers; paid > 1 && f.Rate(paid)-f.Rate(aim) > allowed; {
		paid--
	}
	if allowed == 0 {
		paid = 1
	}
	if slot.Seq >= p.unfedFor {
		return paid, paid
	}
	return layers, paid
}

// askUpper asks for the other layers, oldest first.
func (p *Parent) askUpper(now mesh.Time, v Viewer) {
	for slot, before := range p.Window.Playheads(p.Coming) {
		age, aim := p.Clock.Age(now, slot.Manifest), p.aim(v, slot.Seq)
		goal, paid := p.goal(v, slot)
		goal, _ = before.Could(slot.Manifest, goal)
		for layer := 2; layer <= goal && (age >= beyondAge || v.Alone); layer++ {
			missing := p.missing(slot, layer)
			if missing == 0 || layer <= aim && age < upperAge {
				continue
			}
			size, awaited := int(slot.Bytes(missing)), p.awaited(topLane)
			if p.gauge.time(awaited+size) > p.Clock.PlayTime(slot.Due)-now {
				break
			}
			fits := p.fitting(v, slot, missing, awaited)
			if fits != 0 && !p.askBlocks(now, slot, layer, fits, layer <= paid && float64(size) <= p.purse.bytes) {
				break
			} else if fits != missing {
				p.gauge.holdBack()
				return
			}
		}
	}
}

// fitting returns those of some blocks that the download has room for. They are divided only if they
// would fill it by themselves, and parents are sending too.
func (p *Parent) fitting(v Viewer, slot *serving.Slot, blocks stream.Set, awaited int) (fits stream.Set) {
	size := int(slot.Bytes(blocks))
	if v.Alone {
		size = 0
	}
	if p.gauge.time(size) <= queueTime {
		if p.gauge.hasRoom(awaited, size) {
			return blocks
		}
		return 0
	}
	for piece := range blocks.All() {
		if !p.gauge.hasRoom(awaited, slot.Len(piece)) {
			break
		}
		fits, awaited = fits|stream.Only(piece), awaited+slot.Len(piece)
	}
	return fits
}

// seed gives an idle uplink something that its children lack. A viewer that has to buy layers anyway
// buys some blocks of each new segment at once, drawn at random, unless its download is short.
func (p *Parent) seed(now mesh.Time, v Viewer) {
	slot := p.Window.Slot(p.Window.Newest().Seq)
	if slot == nil || slot.Seq < p.seeded {
		return
	}
	p.seeded = slot.Seq + 1
	aim := p.aim(v, slot.Seq)
	if _, paid := p.goal(v, slot); paid <= aim || p.gauge.layers < len(slot.Sizes) || !p.roster.sells(now) {
		return
	}
	for piece := range (slot.Upto(aim) &^ slot.Upto(1) &^ slot.Have).All() {
		drawn, size := p.Rand.Float64()*slot.Format.Rate(aim) < v.Idle/seedCopies, slot.Len(piece)
		if drawn && float64(size) <= p.purse.bytes && p.gauge.hasRoom(p.awaited(topLane), size) {
			p.ask(now, Object{Block, slot.Seq, piece}, true)
		}
	}
}

// claim returns the blocks of a segment that no parent is to be asked for. Both may always try for the base.
func (p *Parent) claim(now mesh.Time, v Viewer, slot *serving.Slot) stream.Set {
	if !p.roster.sells(now) {
		return 0
	}
	blocks := p.Coming(slot.Seq)
	if p.Clock.Age(now, slot.Manifest) >= upperAge-drainAge {
		if _, paid := p.goal(v, slot); float64(slot.Bytes(slot.Upto(paid)&^slot.Have)) <= p.purse.bytes {
			blocks |= slot.Upto(paid)
		}
	}
	return blocks &^ slot.Upto(1)
}
