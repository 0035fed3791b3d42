package cdn

// The layers above the base.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// The mesh has until upperAge to bring the layers that the viewer aims for.
	upperAge = 0.85
	// One that fetches for a site waits only until leadAge, so that its mates can have them from it.
	leadAge = 0.7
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

func (v Viewer) upperAge() float64 {
	if v.Leads {
		return leadAge
	}
	return upperAge
}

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

// askUpper asks for the other layers, oldest first. A CDN is asked twice: for those beyond the aim, and then for what the mesh has left.
func (p *Parent) askUpper(now mesh.Time, v Viewer) {
	for slot, before := range p.Window.Playheads(p.Coming) {
		goal, paid := p.goal(v, slot)
		goal, _ = before.Could(slot.Manifest, goal)
		for asked := true; asked; {
			wanted := p.ripe(now, v, slot) & slot.Upto(goal) &^ slot.Have &^ p.Coming(slot.Seq)
			blocks, pay := p.afford(now, slot, wanted&slot.Upto(paid), p.purse.bytes), true
			if blocks == 0 {
				blocks, pay = p.afford(now, slot, wanted, math.Inf(1)), false
			}
			if blocks == 0 {
				break
			} else if blocks = p.fitting(v, slot, blocks); blocks == 0 {
				p.gauge.holdBack()
				return
			}
			asked = p.askBlocks(now, slot, blocks, pay, paid > p.aim(v, slot.Seq))
		}
	}
}

// fitting returns those of some blocks that the download has room for. A range is cut short only if parents are
// sending too, and a late base could not wait behind it.
func (p *Parent) fitting(v Viewer, slot *serving.Slot, blocks stream.Set) (fits stream.Set) {
	awaited := p.awaited(topLane)
	if v.Alone && p.gauge.hasRoom(awaited, 0) {
		return blocks
	}
	longest := max(time.Duration((1-baseAge)*float64(slot.Format.Delay))-patience, queueTime+p.gauge.trip)
	for piece := range blocks.All() {
		if p.gauge.time(int(slot.Bytes((fits|stream.Only(piece)).Hull()))) > longest && fits != 0 {
			p.gauge.holdBack()
			break
		}
		fits |= stream.Only(piece)
	}
	if !p.gauge.hasRoom(awaited, int(slot.Bytes(fits.Hull()))) {
		return 0
	}
	return fits
}

// ripe returns the upper blocks of a segment that the mesh has had its chance at, or that are worth buying to pass on.
func (p *Parent) ripe(now mesh.Time, v Viewer, slot *serving.Slot) stream.Set {
	age, aim := p.Clock.Age(now, slot.Manifest), p.aim(v, slot.Seq)
	switch {
	case age >= v.upperAge():
		return ^slot.Upto(1)
	case age >= beyondAge || v.Alone:
		return ^slot.Upto(aim)
	}
	return p.seed(now, v, slot)
}

// afford returns those of some blocks, in whole layers from the lowest, whose range can come in time and costs no more than so many bytes.
func (p *Parent) afford(now mesh.Time, slot *serving.Slot, blocks stream.Set, bytes float64) stream.Set {
	for layers := len(slot.Sizes); blocks != 0; blocks &= slot.Upto(layers) {
		size := int(slot.Bytes(blocks.Hull()))
		if layers--; float64(size) <= bytes && p.gauge.time(p.awaited(topLane)+size) <= p.Clock.PlayTime(slot.Due)-now {
			break
		}
	}
	return blocks
}

// along returns the upper blocks that a viewer with no parents buys in one request with the base, if there would be time to fetch that again by itself.
func (p *Parent) along(now mesh.Time, v Viewer, slot *serving.Slot) (blocks stream.Set) {
	if !v.Alone || !v.Started || p.awaited(baseLane) > 0 || now < p.roster.waryUntil || !p.roster.sells(now) {
		return 0
	}
	for other, before := range p.Window.Playheads(p.Coming) {
		if other == slot {
			_, paid := p.goal(v, slot)
			paid, _ = before.Could(slot.Manifest, paid)
			blocks = p.afford(now, slot, slot.Upto(paid)&^slot.Upto(1)&^slot.Have&^p.Coming(slot.Seq), p.purse.bytes)
		}
	}
	if 2*(patience+p.gauge.trip)+p.gauge.longest(p.awaited(topLane)+int(slot.Bytes(blocks|slot.Base())), slot.Format) > p.Clock.PlayTime(slot.Due)-now {
		return 0
	}
	return blocks
}

// seed gives an idle uplink something that its children lack. A viewer that has to buy layers anyway may buy those
// of a new segment at once, and begin its range some way within its aim, unless its download is short.
func (p *Parent) seed(now mesh.Time, v Viewer, slot *serving.Slot) stream.Set {
	if slot.Manifest != p.Window.Newest() || slot.Seq < p.seeded {
		return 0
	}
	p.seeded = slot.Seq + 1
	aim := p.aim(v, slot.Seq)
	if _, paid := p.goal(v, slot); paid <= aim || p.gauge.layers < len(slot.Sizes) || !p.roster.sells(now) {
		return 0
	}
	upper := slot.Upto(aim) &^ slot.Upto(1)
	if upper == 0 || p.Rand.Float64()*slot.Format.Rate(aim) >= 2*v.Idle/seedCopies { // a range has half of them, on average
		return 0
	}
	return ^(stream.Only(upper.First()+p.Rand.IntN(upper.Len())) - 1)
}

// claim returns the blocks of a segment that no parent is to be asked for. Both may always try for the base.
func (p *Parent) claim(now mesh.Time, v Viewer, slot *serving.Slot) stream.Set {
	if !p.roster.sells(now) {
		return 0
	}
	blocks := p.Coming(slot.Seq)
	if p.Clock.Age(now, slot.Manifest) >= v.upperAge()-drainAge {
		if _, paid := p.goal(v, slot); float64(slot.Bytes(slot.Upto(paid)&^slot.Have)) <= p.purse.bytes {
			blocks |= slot.Upto(paid)
		}
	}
	return blocks &^ slot.Upto(1)
}
