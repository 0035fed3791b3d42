package relay

import (
	"errors"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/transport"
)

const (
	// heartbeat is well within the silence after which a child looks for another relay.
	heartbeat = 500 * time.Millisecond
	// Requests are refused while a socket has mostBacklog to send: more than a child keeps open
	// of usual blocks. With twice that and the longest block, it is not reading, and is dropped.
	mostBacklog = 512 << 10
	// sliceLen is the most of a block that fits in a message.
	sliceLen = transport.MaxMessage - wire.PieceHeader
	// A child may subscribe mostSubscribes times between heartbeats. Each is answered with manifests.
	mostSubscribes = 8
)

var errFlood = errors.New("it asks for more than it could need")

// child is a viewer on a WebSocket.
type child struct {
	addr          mesh.Addr
	source        mesh.Source
	placed        bool
	seated        mesh.Time // when it was
	turn          uint64    // its number in the queue; 0 if it has none, or was put at the front
	subscribed    bool
	resigned      bool      // it has said that it no longer needs its place
	kept          mesh.Time // until when its place, or its turn, is kept while it has no socket
	heard, probed mesh.Time
	nextReferral  mesh.Time
	greeted       mesh.Time // when it last said Hello
	joining       bool      // by that
	played        int       // and the layers of its last segment
	reporting     mesh.Time // since when it has said Hello here, and so not to a tracker
	beat          mesh.Time // when it was last sent a report
	subscribes    int       // since then
	segments      []ledger  // a ring, like the cache
	use           use
	reserved      float64 // bytes a second of the port
}

// keep notes that the child has lost its socket, and whatever had yet to leave by it. One that was using
// its place has time to begin again. One that was not gains nothing.
func (p *parent) keep(now mesh.Time, c *child) {
	if c.use.taking {
		c.use.begin(p.bases)
	}
	c.kept, c.subscribed, c.use.sent = now+placeKept, false, c.use.left
}

// ledger is what has passed between a child and the relay, of one segment. Each piece may be
// sent twice, in case the child gave up on the first. So no child can take much more than its share.
type ledger struct {
	seq               uint32
	told, once, twice stream.Set
	baseEnd           int // how much of all blocks had been sent to the child, with the last of this base
}

func (p *parent) ledger(c *child, seq uint32) *ledger {
	if size := serving.RingSize(p.source.cache.Newest().Format); len(c.segments) < size {
		c.segments = make([]ledger, size)
	}
	l := &c.segments[int(seq)%len(c.segments)]
	if l.seq != seq {
		*l = ledger{seq: seq}
	}
	return l
}

// onSubscribe answers as any parent does: with the newest manifest, then the one that a
// newcomer may play first, and then all that it holds.
func (p *parent) onSubscribe(now mesh.Time, c *child, f mesh.Frame) error {
	var m wire.Subscribe
	if m.Decode(f) != nil || m.Stream != p.tag {
		return wire.ErrMalformed
	}
	if c.subscribes++; c.subscribes > mostSubscribes {
		return errFlood
	}
	c.subscribed, c.resigned, c.heard = true, false, now
	for i := range c.segments {
		c.segments[i].told = 0
	}
	if newest := p.source.cache.Newest(); newest != nil && newest.Seq >= m.Beyond {
		p.sendPiece(now, c, wire.Ref{Seq: newest.Seq}, newest.Raw)
		if first := p.source.cache.Slot(newest.Seq + 2 - uint32(newest.Format.Window())); first != nil && m.Beyond == 0 {
			p.sendPiece(now, c, wire.Ref{Seq: first.Seq}, first.Raw)
		}
	}
	return p.answer(c, p.advert(now, p.news(c)))
}

func (p *parent) onRequest(now mesh.Time, c *child, f mesh.Frame) error {
	if err := p.request.Decode(f); err != nil {
		return err
	}
	c.heard = now
	var refusal wire.Refusal
	for _, w := range p.request.Wants {
		slot, piece := p.source.cache.Slot(w.Seq), stream.Only(w.Piece)
		if slot == nil || !p.offered(w.Ref) || p.ledger(c, w.Seq).twice&piece != 0 || p.net.Backlog(c.addr) > mostBacklog {
			refusal.Refs = append(refusal.Refs, w.Ref)
			continue
		}
		l := p.ledger(c, w.Seq)
		if p.sendPiece(now, c, w.Ref, slot.Pieces[w.Piece]); piece&baseOf(slot)&^l.once != 0 {
			l.baseEnd = c.use.sent
		}
		l.once, l.twice = l.once|piece, l.twice|l.once&piece
	}
	if refusal.Refs == nil {
		return nil
	}
	return p.answer(c, refusal.Append(p.head[:0]))
}

// advertise tells a child what is new, or that the relay is still there.
func (p *parent) advertise(now mesh.Time, c *child) {
	news := p.news(c)
	if now-c.beat >= heartbeat {
		c.beat, c.subscribes = now, 0
	} else if news == nil {
		return
	}
	if p.answer(c, p.advert(now, news)) != nil {
		p.drop(c.addr)
	}
}

// news returns what a child has yet to be told of, and takes it to be told.
func (p *parent) news(c *child) (news []wire.Holding) {
	for _, h := range p.offer {
		l := p.ledger(c, h.Seq)
		if h.Pieces &^= l.told; h.Pieces != 0 {
			l.told, news = l.told|h.Pieces, append(news, h)
		}
	}
	return news
}

func (p *parent) advert(now mesh.Time, news []wire.Holding) []byte {
	m := wire.Advert{Sent: wire.StampAt(now), HasReport: true, Report: p.report(), Holdings: news}
	return m.Append(p.head[:0])
}

func (p *parent) sendPiece(now mesh.Time, c *child, ref wire.Ref, data []byte) {
	for at := 0; at < len(data); at += sliceLen {
		m := wire.Piece{Ref: ref, Offset: at, Sent: wire.StampAt(now)}
		p.send(c, m.Append(p.head[:0]), data[at:min(at+sliceLen, len(data))])
	}
	p.served += int64(len(data))
	if ref.Piece != stream.ManifestPiece {
		c.use.sent += len(data)
	}
}

// answer sends a message, unless the child has stopped reading them.
func (p *parent) answer(c *child, head []byte) error {
	if p.net.Backlog(c.addr) > 2*mostBacklog+stream.MaxBlockLen {
		return errFlood
	}
	p.send(c, head, nil)
	return nil
}

func (p *parent) send(c *child, head, body []byte) {
	p.head = head
	p.net.Send(c.addr, mesh.Frame{Head: head, Body: body})
}
