package stripe_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/script"
	"layermesh/internal/mesh"
	"layermesh/internal/peer/stripe"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

const (
	ann, bob, origin = 0, 1, 2

	block = 1
	rtt   = 80 * time.Millisecond
)

// viewer drives a book, with two parents that have room for everything.
type viewer struct {
	stripe.Book
	show  *script.Broadcast
	seq   uint32
	now   mesh.Time
	terms stripe.Terms
}

func newViewer() *viewer {
	v := &viewer{show: script.Final(), now: script.Start}
	v.seq = v.show.First
	v.terms = stripe.Terms{Wanted: v.show.Segment(v.seq).Upto(stream.MaxLayers), Origin: -1}
	v.terms.Room[ann], v.terms.Room[bob] = 1e9, 1e9
	return v
}

// awaiting returns a viewer that awaits the block of its newest segment from ann.
func awaiting() *viewer {
	v := newViewer()
	v.deliveries(ann, ann, ann)
	v.turn()
	return v
}

func (v *viewer) turn() {
	v.seq++
	v.Turn(v.show.Segment(v.seq).Manifest, v.terms)
}

// deliveries has each parent in turn deliver the block of one segment.
func (v *viewer) deliveries(parents ...int) {
	for _, parent := range parents {
		v.Delivered(parent, block)
		v.turn()
	}
}

func (v *viewer) ref() wire.Ref { return wire.Ref{Seq: v.seq, Piece: block} }

// expects lets time pass, and reports whether the block is then still left to its parent.
func (v *viewer) expects(after time.Duration, s stripe.Sighting) (expected bool) {
	v.now += after
	s.RTT, s.Patience = rtt, time.Second
	v.Review(v.now, func(int, wire.Ref) stripe.Sighting { return s }, func(ref wire.Ref) { expected = expected || ref == v.ref() })
	return expected
}

func (v *viewer) told(parent int) (m wire.Request) {
	v.Tell(parent, &m)
	return m
}

func (v *viewer) withdrew() bool { return slices.Contains(v.told(ann).Withdrawn, v.ref()) }

func TestABlockStandsWithAParentThatKeepsDeliveringIt(t *testing.T) {
	v := newViewer()
	if v.deliveries(ann, ann, bob, ann, ann); v.Blocks(ann)|v.Blocks(bob) != 0 {
		t.Fatal("a broken streak was promoted")
	}
	v.deliveries(ann)
	if !v.HasNews(ann) {
		t.Error("ann need not be told")
	}
	if s := v.told(ann).Stripe; !s.Pieces.Has(block) || s.From != v.seq+1 || v.HasNews(ann) {
		t.Errorf("at segment %d ann was told %+v", v.seq, s)
	}
	if v.expects(0, stripe.Sighting{}) {
		t.Error("it is awaited of a segment that was already under way")
	}
	if v.turn(); !v.expects(0, stripe.Sighting{}) || v.Answered(bob, v.ref()) || !v.Answered(ann, v.ref()) {
		t.Error("it is not awaited from ann alone")
	}
}

func TestNothingStandsBeyondAParentsRoomOrTheViewersWants(t *testing.T) {
	for name, narrow := range map[string]func(*stripe.Terms){
		"room":  func(t *stripe.Terms) { t.Room[ann] = 1 },
		"wants": func(t *stripe.Terms) { t.Wanted = 0 },
	} {
		v := awaiting()
		narrow(&v.terms)
		if v.turn(); v.Blocks(ann) != 0 {
			t.Errorf("%b stands beyond the %s", v.Blocks(ann), name)
		}
	}
}

func TestALateBlockIsWithdrawnARoundTripBeforeItIsPulled(t *testing.T) {
	v, late := awaiting(), stripe.Sighting{Holders: 1 << bob}
	if !v.expects(time.Second, stripe.Sighting{}) || !v.expects(0, late) || v.withdrew() {
		t.Fatal("it was given up before anyone else had held it for long")
	}
	if !v.expects(300*time.Millisecond, late) || !v.withdrew() || !v.expects(rtt, late) {
		t.Fatal("it was not withdrawn, or may be pulled while it could be on its way")
	}
	if v.expects(rtt, late) {
		t.Error("it may not be pulled")
	}
	if v.turn(); v.Blocks(ann) != 0 {
		t.Error("it still stands")
	}
}

func TestAParentThatHoldsTheBlockGetsItsPatienceAndNoMore(t *testing.T) {
	v, held := awaiting(), stripe.Sighting{Holders: 1<<ann | 1<<bob}
	v.expects(0, held)
	if v.expects(time.Second, held); v.withdrew() {
		t.Error("it was withdrawn from the queue")
	}
	if v.expects(rtt, held); !v.withdrew() {
		t.Error("ann may sit on it")
	}
}

func TestABlockMayBePulledAtOnceIfItsParentRefusesOrGoes(t *testing.T) {
	for name, befall := range map[string]func(*viewer){
		"refuses": func(v *viewer) { v.Refused(ann, v.ref()) },
		"goes":    func(v *viewer) { v.Forget(ann) },
	} {
		v := awaiting()
		if befall(v); v.expects(0, stripe.Sighting{}) {
			t.Errorf("it is awaited from a parent that %s", name)
		}
		if v.turn(); v.Blocks(ann) != 0 {
			t.Errorf("it stands with a parent that %s", name)
		}
	}
}

func TestTheManifestStandsWithWhoeverIsMostOftenFirst(t *testing.T) {
	v := newViewer()
	v.Delivered(bob, stream.ManifestPiece)
	if v.turn(); v.told(ann).Stripe.Pieces != 0 || v.told(bob).Stripe.Pieces != stream.Only(stream.ManifestPiece) {
		t.Error("it does not stand with bob alone")
	}
}

func TestEverythingStandsWithTheOriginButNothingIsAwaited(t *testing.T) {
	v := newViewer()
	v.terms.Origin = origin
	v.turn()
	if v.turn(); v.told(origin).Stripe.Pieces != v.terms.Wanted || v.expects(0, stripe.Sighting{}) {
		t.Errorf("the origin was told %+v", v.told(origin).Stripe)
	}
}
