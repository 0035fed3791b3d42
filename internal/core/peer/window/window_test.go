package window_test

import (
	"testing"

	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

const ann, bob = 0, 5 // indexes of parents

// open returns a window that holds one segment's manifest, and the cache behind it.
func open() (*window.Window, *serving.Cache, stream.Segment) {
	show, cache := script.Final(), new(serving.Cache)
	w, seg := window.New(cache), show.Segment(show.First)
	w.Open(seg.Manifest)
	w.Add(seg.Manifest, 2)
	return w, cache, seg
}

func TestItOpensOnEverySegmentThatCanBeInFlightAndTheNext(t *testing.T) {
	for first, oldest := range map[uint32]uint32{100: 92, 3: 0} {
		show, w := script.Final(), window.New(new(serving.Cache))
		if show.First = first; w.IsOpen() || w.Contains(0) {
			t.Error("it is open before any manifest")
		}
		w.Open(show.Segment(first).Manifest)
		if next, end := w.Span(); next != oldest || !w.Contains(first+1) || w.Contains(oldest-1) || w.Contains(end) {
			t.Errorf("opened by %d, it runs from %d to %d", first, next, end)
		}
	}
}

func TestAPieceIsOnOfferUntilItsLastHolderLeavesAndNotIfItWasHeld(t *testing.T) {
	w, _, seg := open()
	w.Put(seg.Seq, 3, seg.Pieces[3])
	w.Offer(ann, seg.Seq, 0b1110)
	w.Offer(bob, seg.Seq, 0b0100)
	if w.Offered(seg.Seq) != 0b0110 || w.Holders(seg.Seq, 2) != parents.Only(ann)|parents.Only(bob) {
		t.Errorf("%b is on offer, and piece 2 from %b", w.Offered(seg.Seq), w.Holders(seg.Seq, 2))
	}
	if w.Withdraw(ann); w.Offered(seg.Seq) != 0b0100 || w.Holders(seg.Seq, 2) != parents.Only(bob) {
		t.Errorf("without Ann, %b is on offer, and piece 2 from %b", w.Offered(seg.Seq), w.Holders(seg.Seq, 2))
	}
}

func TestASegmentThatHasPassedIsNotServedAndLeavesNothingToALaterOne(t *testing.T) {
	w, cache, seg := open()
	w.Offer(ann, seg.Seq, 0b0110)
	for w.Contains(seg.Seq) {
		if cache.Slot(seg.Seq) == nil || w.Aim(seg.Seq) != 2 {
			t.Fatal("it was let go early")
		}
		w.Advance()
	}
	if cache.Slot(seg.Seq) != nil || w.Newest() != seg.Manifest {
		t.Error("it is still served, or no longer known to be the newest")
	}
	for seq, end := w.Span(); seq != end; seq++ {
		if w.Offered(seq) != 0 || w.Holders(seq, 1) != 0 || w.Aim(seq) != 0 {
			t.Errorf("segment %d has its offers or its aim", seq)
		}
	}
}

func TestEachLayerMakesItsOwnProgress(t *testing.T) {
	w, _, seg := open()
	for piece := range (seg.Upto(2) &^ seg.Upto(1)).All() {
		w.Put(seg.Seq, piece, seg.Pieces[piece])
	}
	slot := w.Slot(seg.Seq)
	if base, middle, top := window.Progress(slot, 0), window.Progress(slot, 1), window.Progress(slot, 2); base != 0 || middle != 1 || top != 0 {
		t.Errorf("with the middle layer alone, progress is %v, %v and %v", base, middle, top)
	}
}
