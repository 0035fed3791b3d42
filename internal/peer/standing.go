package peer

// Gathering what package stripe goes by, and taking in the blocks that it brings.

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/peer/stripe"
	"layermesh/internal/stream"
	"layermesh/internal/supply"
	"layermesh/internal/wire"
)

const (
	// standingShare is the part of a parent's share that may stand. The rest is for pulling.
	standingShare = 0.5
	// standingPriority is a little under that of a young block which one parent holds. Any
	// higher, and stripes keep the rarest blocks waiting; much lower, and they are refused.
	standingPriority = 120
	// receiptAfter is the longest that a receipt for a stripe waits for a request to ride with.
	receiptAfter = 500 * time.Millisecond
)

// turnStripes takes the newest manifest. Nothing stands in a mesh without room, where time is
// not what is short, and no block stands over a cramped download, which must choose their order.
func (p *Peer) turnStripes(now mesh.Time, m *stream.Manifest) {
	t := stripe.Terms{Origin: p.parents.index(mesh.Origin), Priority: uint8(standingPriority + speedWeight*p.round.Speed)}
	direct := t.Origin >= 0 && p.mainstay(&p.parents.all[t.Origin]) // so there are no hops to save
	if p.playout.Started() && p.aim > 0 && p.roomy() && !p.choked(now) && !direct && !p.cfg.Rules.PullOnly {
		if t.Wanted = m.Upto(p.aim); p.round.Cramped {
			t.Wanted = stream.Only(stream.ManifestPiece)
		}
	}
	for i := range members(p.parents.serving(now)) {
		if q := &p.parents.all[i]; i != t.Origin && !q.helper() {
			t.Room[i] = standingShare * q.report.Share * m.Format.Segment.Seconds()
		}
	}
	p.stripes.Turn(m, t)
}

// reviewStripes marks the blocks that can be expected without asking.
func (p *Peer) reviewStripes(now mesh.Time) {
	p.stripes.Review(now, func(parent int, ref wire.Ref) stripe.Sighting {
		seg, slot, q := p.window.at(ref.Seq), p.server.Slot(ref.Seq), &p.parents.all[parent]
		if seg == nil || slot == nil || (slot.Have | seg.spilt).Has(ref.Piece) {
			return stripe.Sighting{Settled: true}
		}
		return stripe.Sighting{
			GiveUp:  q.quiet(now) || !slot.Upto(seg.aim).Has(ref.Piece) || p.clock.Age(now, slot.Manifest) > doubtAge,
			Holders: seg.holders[ref.Piece], Patience: p.server.Patience() + grace, RTT: q.rtt,
		}
	}, func(ref wire.Ref) { p.window.at(ref.Seq).asked |= stream.Only(ref.Piece) })
}

// owesWord reports whether a parent must be sent a Request for the sake of its stripe.
func (p *Peer) owesWord(now mesh.Time, i int) bool {
	q := &p.parents.all[i]
	return p.stripes.HasNews(i) || p.stripes.Blocks(i) != 0 && q.hasReceipt && now-q.told > receiptAfter
}

// openStanding opens a request for a block that has begun to arrive, if it stands with
// that parent, and returns its index or -1.
func (p *Peer) openStanding(now mesh.Time, i int, slot *supply.Slot, ref wire.Ref) int {
	q := &p.parents.all[i]
	if seg := p.window.at(ref.Seq); slot == nil && seg != nil {
		seg.spilt |= stream.Only(ref.Piece)
	}
	if slot == nil || !(slot.Upto(stream.MaxLayers) &^ slot.Have).Has(ref.Piece) {
		return -1
	}
	if !p.stripes.Answered(i, ref) && (q.addr != mesh.Origin || !p.stripes.Blocks(i).Has(ref.Piece)) {
		return -1
	}
	size := slot.Len(ref.Piece)
	sending := time.Duration(float64(size) / max(q.report.Upload, 1) * float64(time.Second))
	p.open = append(p.open, request{Ref: ref, parent: i, size: size, sending: sending, at: now, overdue: now + grace, standing: true})
	p.down.Reserve(size)
	q.open++
	return len(p.open) - 1
}

// standingRefused notes a refusal of what no open request asked for. The origin does
// not advertise what it sends unprompted, so that is how the viewer learns of the offer.
func (p *Peer) standingRefused(i int, ref wire.Ref) {
	p.stripes.Refused(i, ref)
	if seg := p.window.at(ref.Seq); seg != nil && p.parents.all[i].addr == mesh.Origin && p.stripes.Blocks(i).Has(ref.Piece) {
		seg.offered |= stream.Only(ref.Piece)
		seg.holders[ref.Piece] |= 1 << i
	}
}
