package supply_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/script"
	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

// regulars returns a shop whose children have each been served, and so may have a stripe.
func regulars(t *testing.T, children ...mesh.Addr) *shop {
	s := newShop(t, 1e6, children...)
	for _, child := range children {
		s.Say(child, script.Ask(s.seq, 100, stream.ManifestPiece))
	}
	s.Wipe()
	return s
}

func stripe(from uint32, piece int) *wire.Request {
	return &wire.Request{Aim: 3, Stripe: wire.Stripe{From: from, Pieces: stream.Only(piece), Priority: 100}}
}

// gain stocks a segment whose pieces came from cat.
func (s *shop) gain(seq uint32) {
	s.stock(seq)
	for piece := range s.Slot(seq).Have.All() {
		s.Gained(s.Now, s.Slot(seq), piece, cat)
	}
}

func (s *shop) wantSent(child mesh.Addr, refs ...wire.Ref) {
	s.T.Helper()
	if s.Run(300 * time.Millisecond); !slices.Equal(s.Blocks(child), refs) {
		s.T.Errorf("%v was sent %v, want %v", child, s.Blocks(child), refs)
	}
}

func TestAStripeIsSentAsItIsGainedAndToNobodyElse(t *testing.T) {
	s := regulars(t, ann, bob, cat)
	s.Say(ann, stripe(s.seq+2, 3))
	s.Say(cat, stripe(s.seq+2, 3))
	for seq := s.seq + 1; seq <= s.seq+3; seq++ {
		s.gain(seq)
	}
	s.wantSent(ann, wire.Ref{Seq: s.seq + 2, Piece: 3}, wire.Ref{Seq: s.seq + 3, Piece: 3})
	s.wantSent(bob)
	s.wantSent(cat)
}

func TestEarlierSegmentsKeepTheStripeThatTheyHad(t *testing.T) {
	s := regulars(t, ann)
	s.Say(ann, stripe(s.seq+1, 3))
	s.Say(ann, stripe(s.seq+2, 4))
	s.gain(s.seq + 1)
	s.gain(s.seq + 2)
	s.wantSent(ann, wire.Ref{Seq: s.seq + 1, Piece: 3}, wire.Ref{Seq: s.seq + 2, Piece: 4})
}

func TestWhatIsWithdrawnIsNotSentWhetherOrNotItIsQueued(t *testing.T) {
	s := regulars(t, ann)
	m := stripe(s.seq+1, 3)
	s.Say(ann, m)
	s.busy(100 * time.Millisecond)
	s.gain(s.seq + 1)
	m.Withdrawn = []wire.Ref{{Seq: s.seq + 1, Piece: 3}, {Seq: s.seq + 2, Piece: 3}}
	s.Say(ann, m)
	s.gain(s.seq + 2)
	s.gain(s.seq + 3)
	s.wantSent(ann, wire.Ref{Seq: s.seq + 3, Piece: 3})
}

func TestARequestWithoutAStripeEndsIt(t *testing.T) {
	s := regulars(t, ann)
	s.Say(ann, stripe(s.seq+1, 3))
	s.Say(ann, &wire.Request{Aim: 3})
	s.gain(s.seq + 1)
	s.wantSent(ann)
}

func TestAChildThatWasNeverServedHasNoStripe(t *testing.T) {
	s := newShop(t, 1e6, eve)
	s.Say(eve, stripe(s.seq+1, 3))
	s.gain(s.seq + 1)
	s.wantSent(eve)
}
