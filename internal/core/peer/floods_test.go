package peer_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAFloodOfSmallMessagesBuysLittleUpload(t *testing.T) {
	for name, pester := range map[string]func(*viewer){
		"manifests": func(v *viewer) {
			v.Say(eve, script.Ask(v.live().Seq-1, 0, slices.Repeat([]int{stream.ManifestPiece}, wire.MaxWants)...))
		},
		"refusals":      func(v *viewer) { v.Say(eve, script.Ask(1, 0, slices.Repeat([]int{1}, wire.MaxWants)...)) },
		"contacts":      func(v *viewer) { v.Say(eve, wire.KindAskContacts) },
		"subscriptions": func(v *viewer) { v.Say(eve, v.show.Subscribe(0)) },
		"invitations":   func(v *viewer) { v.Say(eve, &wire.Invite{Stream: v.show.Tag(), Share: 2}) },
		"comings and goings": func(v *viewer) {
			v.Say(eve, wire.KindUnsubscribe)
			v.Say(eve, v.show.Subscribe(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann)
			v.Say(eve, v.show.Subscribe(0))
			before := v.Stats().SentBytes
			for range 5000 {
				pester(v)
			}
			// Half of this allows for the Dismiss that a stranger's every Request draws.
			if spent := v.Stats().SentBytes - before; spent > 500_000 {
				t.Errorf("the flood cost %d bytes", spent)
			}
			if !v.shuns(eve) || v.shuns(dan) {
				t.Error("eve should be shunned, and nobody else")
			}
		})
	}
}

func TestAFlooderCannotClearItsRecordByLeaving(t *testing.T) {
	v := watching(t, ann)
	v.Say(eve, v.show.Subscribe(0))
	v.Say(eve, script.Ask(v.live().Seq-3, 0, 1, 2, 3, 4, 5, 6))
	v.Say(eve, wire.KindUnsubscribe)
	if v.run(10 * time.Second); !v.shuns(eve) {
		t.Error("eve was taken back")
	}
}

// asked counts the blocks that a parent has been asked for.
func (v *viewer) asked(addr mesh.Addr) (blocks int) {
	for _, m := range script.Heard[*wire.Request](v.Scene, addr) {
		for _, w := range m.Wants {
			blocks += min(w.Piece, 1)
		}
	}
	return blocks
}

// withholdBlocks makes a parent answer for manifests alone.
func (q *parent) withholdBlocks() {
	q.serve = func(seg stream.Segment, piece int) []byte {
		if piece == stream.ManifestPiece {
			return seg.Raw
		}
		return nil
	}
}

func TestAViewerThatSubscribesAgainEarnsItsRequestsAgain(t *testing.T) {
	v := watching(t, ann)
	v.parent(ann).withholdBlocks()
	v.wipe()
	// An advert from beyond its window, such as it would find on waking from a stall.
	v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{{Seq: v.live().Seq + 100, Pieces: 1}}})
	v.Run(500 * time.Millisecond)
	if v.run(2 * time.Second); !v.Told(ann, wire.KindSubscribe) || v.asked(ann) > 2 {
		t.Errorf("ann may have forgotten the viewer, yet was asked for %d blocks at once", v.asked(ann))
	}
}

func TestARequestThatWasGivenUpStillCountsAgainstTheLimit(t *testing.T) {
	v := newViewer(t, ann)
	serve := v.parent(ann).serve
	v.parent(ann).serve = func(seg stream.Segment, piece int) []byte {
		if piece != stream.ManifestPiece {
			v.parent(ann).withholdBlocks() // it sends this one, and the requests after it are held up
		}
		return serve(seg, piece)
	}
	// With one block served, a parent takes five more requests and no sixth.
	for end := v.join(10).Now + 10*time.Second; !v.Told(ann, wire.KindUnsubscribe); v.run(200 * time.Millisecond) {
		if v.asked(ann) > 1+5 {
			t.Fatalf("ann was asked for %d blocks", v.asked(ann))
		}
		if v.Now > end {
			t.Fatal("ann was kept, though she can be asked for nothing more")
		}
	}
}

func TestAFlooderThatHasFilledItsTabStillPaysForLeaving(t *testing.T) {
	for asks := 185; asks < 195; asks++ { // about where the tab is full
		v := watching(t, ann)
		v.Say(eve, v.show.Subscribe(0))
		v.Say(eve, script.Ask(v.live().Seq-3, 0, 1, 2, 3, 4, 5, 6))
		for range asks {
			v.Say(eve, wire.KindAskContacts)
		}
		v.Say(eve, wire.KindUnsubscribe)
		if v.run(time.Second); !v.shuns(eve) {
			t.Fatalf("after %d requests for contacts, eve was taken back in a second", asks)
		}
	}
}

// Eve is a parent and no child, so each Request of hers draws a Dismiss.
func TestAParentCannotCallForDismissalsWithoutEnd(t *testing.T) {
	v := watching(t, ann, eve)
	request := []byte{byte(wire.KindRequest)}
	two := mesh.Frame{Head: append(wire.AppendPiggyback(nil, request), request...)}
	v.wipe()
	sent := 0
	for ; sent < 5000 && !v.HungUp(eve); sent++ {
		v.Deliver(eve, two)
	}
	if !v.HungUp(eve) {
		t.Errorf("%d frames of %d bytes drew %d answers at once, which cost %d bytes, and eve is still a parent", sent, two.Len(), len(v.Sent), v.Spent())
	}
}
