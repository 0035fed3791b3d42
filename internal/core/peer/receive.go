package peer

import (
	"errors"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// recency is how much slower than the quickest a later slice may be, and still be the one reported.
const recency = 5 * time.Millisecond

var errBadBlock = errors.New("block does not match its manifest")

func (p *Peer) onAdvert(now mesh.Time, i int, f mesh.Frame) error {
	m, q := &p.advert, &p.parents.all[i]
	if err := m.Decode(f); err != nil {
		return err
	}
	transit := wire.StampAt(now) - m.Sent
	if !q.answered {
		q.answered, q.rtt, q.transit = true, now-q.since, transit
	} else if q.late = transit.Since(q.transit); q.late < 0 {
		q.transit = transit
	} else {
		p.down.AdvertDelayed(q.late)
		p.missManifest(now, i, now-q.late)
	}
	p.signs.Heard(now, q.late, q.since)
	q.ready = now + m.Wait
	if m.HasReport {
		q.report = m.Report
	}
	only := p.parents.used&^p.parents.silent(now) == 1<<i
	for _, h := range m.Holdings {
		seg := p.window.at(h.Seq)
		if seg == nil {
			q.missed = q.missed || h.Seq >= p.window.next
			continue
		}
		p.signs.Offered(now, h.Seq, q.addr, only)
		if h.Pieces&^stream.Only(stream.ManifestPiece) != 0 {
			q.offered, q.fetched = now, p.fetched()
		}
		if slot := p.server.Slot(h.Seq); slot != nil {
			h.Pieces &^= slot.Have
		}
		seg.offered |= h.Pieces
		for piece := range h.Pieces.All() {
			seg.holders[piece] |= 1 << i
		}
	}
	return nil
}

// closeRequest removes an open request and returns it, if there is one.
func (p *Peer) closeRequest(parent int, ref wire.Ref) (request, bool) {
	i := slices.IndexFunc(p.open, func(r request) bool { return r.Ref == ref && r.parent == parent })
	if i < 0 {
		return request{}, false
	}
	r := p.open[i]
	p.open = slices.Delete(p.open, i, i+1)
	if ref.Piece != stream.ManifestPiece {
		p.parents.all[parent].open--
	}
	return r, true
}

func (p *Peer) onRefusal(now mesh.Time, i int, f mesh.Frame) error {
	m, q := &p.refusal, &p.parents.all[i]
	if err := m.Decode(f); err != nil {
		return err
	}
	q.ready = now + m.Wait
	for _, ref := range m.Refs {
		if r, ok := p.closeRequest(i, ref); ok {
			p.down.Release(r.size)
			p.requestAnswered(now, r)
			q.failures++
			if ref.Piece == stream.ManifestPiece && q.addr != mesh.Origin { // which rations them
				q.discredited = now + disgrace
			}
		}
	}
	return nil
}

func (p *Peer) onPiece(now mesh.Time, i int, f mesh.Frame) error {
	var m wire.Piece
	if err := m.Decode(f); err != nil {
		return err
	}
	q := &p.parents.all[i]
	late := (wire.StampAt(now) - m.Sent).Since(q.transit)
	if q.answered {
		p.signs.Heard(now, late, q.since)
	}
	if m.Piece == stream.ManifestPiece {
		if r, asked := p.closeRequest(i, m.Ref); asked {
			p.requestAnswered(now, r)
			if q.rtt = min(q.rtt, now-r.at); r.heldUp(q, now-late) {
				p.examine(now, q, r.at)
			} else {
				p.witness(now, q.addr, false)
			}
		}
		return p.onManifest(now, m.Seq, f.Body)
	}

	q.ready = now + m.Wait
	p.down.Delayed(late - time.Duration(float64(len(f.Body))/max(q.report.Upload, 1)*float64(time.Second)))
	if !q.hasReceipt || late <= q.receipt.Delay+recency { // the quickest met the least besides the parent's queue
		q.hasReceipt, q.receipt = true, wire.Receipt{Sent: m.Sent, Delay: late}
	}
	slot, block := p.server.Slot(m.Seq), f.Body
	k := slices.IndexFunc(p.open, func(r request) bool { return r.Ref == m.Ref && r.parent == i })
	switch {
	case k >= 0 && len(block) < p.open[k].size:
		r := &p.open[k]
		if whole, err := r.slices.add(m.Offset, block, r.size); !whole {
			r.progressed(now)
			return err
		}
		if slot != nil && !slot.Have.Has(m.Piece) {
			block = p.cfg.Verifier.Join(slot.Manifest, m.Piece, r.slices.parts)
		}
	case slot != nil && len(block) < slot.Len(m.Piece): // a slice of a block that was given up
		p.stats.DuplicateBytes += int64(len(block))
		return nil
	}
	size := int64(len(block))
	if r, asked := p.closeRequest(i, m.Ref); asked {
		p.requestAnswered(now, r)
		if size = int64(r.size); r.at >= q.subscribed {
			q.earned++
		}
	}
	if slot == nil || slot.Have.Has(m.Piece) {
		p.stats.DuplicateBytes += size
		return nil
	}
	if !p.cfg.Verifier.Check(slot.Manifest, m.Piece, block) {
		return errBadBlock
	}
	if q.addr == mesh.Origin {
		p.stats.FromOrigin += size
	} else {
		p.stats.FromPeers += size
	}
	p.up.Took(len(block))
	slot.Put(m.Piece, block)
	q.delivered, q.failures = q.delivered+1, 0
	if !p.playout.Started() {
		p.play(now)
	}
	return nil
}

func (p *Peer) onManifest(now mesh.Time, seq uint32, raw []byte) error {
	if p.window.known() && (seq < p.window.next || p.server.Slot(seq) != nil) {
		return nil
	}
	m, err := p.cfg.Verifier.Open(raw)
	if err != nil {
		return err
	}
	if m.Seq != seq {
		return stream.ErrMalformed
	}
	if !p.window.known() {
		p.down.Open(m.Format)
		p.openWindow(m)
		p.nextFetch = now + eagerRound
	}
	p.timetable.Saw(now, m)
	for emptied := p.window.end(); seq >= p.window.end(); {
		if p.window.next == emptied && !p.playout.Started() {
			// No skips are owed yet, and a replay of any age may have opened the window.
			p.window.next += seq + 1 - p.window.end()
			break
		}
		p.pass(now, 0) // more than a window older than a signed segment, so past due
	}
	p.server.Open(m)
	p.window.at(seq).aim = p.aimFor(now, m)
	p.play(now)
	return nil
}
