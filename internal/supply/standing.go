package supply

// A child may ask for the same pieces of every segment: its stripe. They are queued as
// they are gained, and are from then on like any other request.

import (
	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

// standing is a child's standing request.
type standing struct {
	wire.Stripe
	owed []wire.Holding // a ring of what is yet to be queued of each segment
}

// of returns what is yet to be queued of a segment.
func (st *standing) of(seq uint32) *stream.Set {
	h := &st.owed[int(seq)&(len(st.owed)-1)]
	if h.Seq < seq {
		if *h = (wire.Holding{Seq: seq}); seq >= st.From {
			h.Pieces = st.Pieces
		}
	} else if h.Seq > seq {
		return new(stream.Set)
	}
	return &h.Pieces
}

// Stands reports whether a piece is in the child's latest stripe.
func (c *Child) Stands(piece int) bool { return c.standing.Pieces.Has(piece) }

// stand takes a child's stripe, and its withdrawals. Earlier segments keep the stripe that they had.
// Only a child that has been served may have one, or a Subscribe could start a flood.
func (s *Server) stand(c *Child, m *wire.Request) {
	st := &c.standing
	if st.owed == nil {
		if m.Stripe.Pieces == 0 || c.served == 0 {
			return
		}
		st.owed = make([]wire.Holding, len(s.slots))
	}
	if m.Stripe.Pieces == 0 {
		st.Pieces = 0
	} else if m.Stripe.From >= st.From && m.Stripe.From <= s.last+uint32(len(s.slots)) {
		for back := min(m.Stripe.From-st.From, uint32(len(st.owed)-1)); back > 0; back-- {
			st.of(m.Stripe.From - back)
		}
		st.Stripe = m.Stripe
	}
	for _, ref := range m.Withdrawn {
		*st.of(ref.Seq) &^= stream.Only(ref.Piece)
		for i := len(s.queue) - 1; i >= 0; i-- {
			if r := &s.queue[i]; r.standing && r.child == c && r.Ref == ref {
				s.remove(i)
			}
		}
	}
}

// Gained passes a new piece on to the children in whose stripes it is, but for the one that it came from.
func (s *Server) Gained(now mesh.Time, slot *Slot, piece int, from mesh.Addr) {
	for _, c := range s.children {
		if c.Addr != from {
			s.Push(now, c, slot, piece)
		}
	}
}

// Push queues a piece for a child if it is in that child's stripe, and reports whether it is.
func (s *Server) Push(now mesh.Time, c *Child, slot *Slot, piece int) bool {
	if c.standing.owed == nil || c.Glutton {
		return false
	}
	owed := c.standing.of(slot.seq)
	if !owed.Has(piece) {
		return false
	}
	*owed &^= stream.Only(piece)
	w := wire.Want{Ref: wire.Ref{Seq: slot.seq, Piece: piece}, Priority: c.standing.Priority}
	c.appetite += float64(slot.Len(piece)) * s.price(c, slot, w)
	if c.Offered != nil { // an advert would have it asked for again
		s.toldOf(c, slot.seq).Pieces |= stream.Only(piece)
	}
	if piece == stream.ManifestPiece {
		s.sendManifest(now, c, slot)
	} else {
		s.enqueue(now, c, slot, w, true)
	}
	return true
}
