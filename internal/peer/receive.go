package peer

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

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
		p.down.advertDelayed(q.late)
		p.missManifest(now, i, now-q.late)
	}
	q.ready = now + m.Wait
	if m.HasReport {
		q.report = m.Report
	}
	for _, h := range m.Holdings {
		seg := p.window.at(h.Seq)
		if seg == nil {
			q.missed = q.missed || h.Seq >= p.window.next
			continue
		}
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
	p.parents.all[parent].open--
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
			p.down.credit += float64(mesh.Cost(r.size))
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
	r, asked := p.closeRequest(i, m.Ref)
	if asked {
		p.requestAnswered(now, r)
	}
	late := (wire.StampAt(now) - m.Sent).Since(q.transit)
	if m.Piece == stream.ManifestPiece {
		if asked {
			if q.rtt = min(q.rtt, now-r.at); r.heldUp(q, now-late) {
				p.examine(now, q, r.at)
			} else {
				p.witness(now, q.addr, false)
			}
		}
		return p.onManifest(now, m.Seq, f.Body)
	}

	if asked && r.at >= q.subscribed {
		q.earned++
	}
	size := int64(len(f.Body))
	q.ready = now + m.Wait
	p.down.delayed(late - time.Duration(float64(size)/max(q.report.Upload, 1)*float64(time.Second)))
	q.hasReceipt, q.receipt = true, wire.Receipt{Sent: m.Sent, Delay: late}
	slot := p.server.Slot(m.Seq)
	if slot == nil || slot.Have.Has(m.Piece) {
		p.stats.DuplicateBytes += size
		return nil
	}
	if !p.cfg.Verifier.Check(slot.Manifest, m.Piece, f.Body) {
		return errBadBlock
	}
	if q.addr == mesh.Origin {
		p.stats.FromOrigin += size
	} else {
		p.stats.FromPeers += size
	}
	slot.Put(m.Piece, f.Body)
	p.news.gained(bits.OnesCount32(p.window.at(m.Seq).holders[m.Piece]))
	q.delivered, q.failures = q.delivered+1, 0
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
		p.down.floor = m.Format.Rate(1) / downlinkUse
		p.openWindow(m)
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
	p.news.gained(bits.OnesCount32(p.window.at(seq).holders[stream.ManifestPiece]))
	p.window.at(seq).aim = p.aimFor(now, m)
	p.play(now)
	return nil
}
