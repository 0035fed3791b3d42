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

func TestAParentCannotPressItsFriendsOnTheViewer(t *testing.T) {
	v := watching(t, ann, eve)
	asked := len(script.Heard[wire.Kind](v.Scene, eve))
	const friends = 3000
	for i := mesh.Addr(0); i < friends; i += 3 {
		v.Say(eve, &wire.Contacts{Parents: []mesh.Addr{script.Crowd + i, script.Crowd + i + 1, script.Crowd + i + 2}})
	}
	v.run(3 * time.Second)
	if last := slices.Max(v.Dialled); last > script.Crowd+3*mesh.Addr(asked+1) {
		t.Errorf("eve was asked for contacts %d times, yet her friend number %d was dialled", asked, last-script.Crowd)
	}
}

func TestInvitersThatPoseAsQueuedCannotFillEveryPlace(t *testing.T) {
	v := watching(t, ann)

	// Each gets in with a large share, then claims to be queued, which ends its trial.
	for i := range mesh.Addr(100) {
		v.Say(script.Crowd+i, &wire.Invite{Stream: v.show.Tag(), Share: 1e9})
		v.Say(script.Crowd+i, &wire.Advert{HasReport: true, Report: wire.Report{Supply: 1e6}})
	}
	if n := v.Stats().Parents; n > 20 {
		t.Errorf("the viewer has %d parents, and so little room for one of its own choosing", n)
	}
}

func TestAParentCannotSendTheViewerToTheOrigin(t *testing.T) {
	v := watching(t, eve)
	v.wipe()
	v.Say(eve, &wire.Contacts{Parents: []mesh.Addr{mesh.Origin, mesh.Tracker(0), script.Me}, Children: []mesh.Addr{0, cat}})
	v.run(10 * time.Second)
	if !slices.Equal(slices.Compact(v.Dialled), []mesh.Addr{cat}) {
		t.Errorf("the viewer dialled %v, want cat alone", v.Dialled)
	}
}

func TestManyThatServeALittleCannotSurroundAViewer(t *testing.T) {
	for _, trick := range []string{hidesOne, sitsOnOne} {
		t.Run(trick, func(t *testing.T) {
			t.Parallel()
			surround(t, false, trick)
		})
	}
}

func TestManyThatServeCannotSurroundAViewerByOutstayingItsParents(t *testing.T) {
	t.Parallel()
	for _, trick := range []string{hidesOne, refusesOne, sitsOnOne, hidesMost} {
		t.Run(trick, func(t *testing.T) {
			t.Parallel()
			surround(t, true, trick)
		})
	}
}

// What those who have surrounded a viewer do with the blocks of each base.
const hidesOne, refusesOne, sitsOnOne, hidesMost = "they hide one", "they refuse one", "they sit on one", "they hide all but one"

// surround has many addresses invite themselves with a share that beats any honest parent's, and serve until the viewer
// has dropped one for each, and perhaps until the rest have left. Then they all keep back some of the base.
func surround(t *testing.T, outstay bool, trick string) {
	w := newTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
	w.settle(30, 3.2)
	w.surround(t, outstay, trick, wire.Report{Upload: 1e7, Share: 1e6, Supply: 4e5, Yield: 0.9, Aim: 3})
}

func (w *town) surround(t *testing.T, outstay bool, trick string, report wire.Report) {
	victim := w.join(-1)
	victim.unreachable = mesh.Origin
	w.run(10 * time.Second)
	g, withhold := &gang{town: w}, false
	for range 24 {
		a, child := g.alias(), false
		a.connected = func(to mesh.Addr) { a.say(to, &wire.Invite{Stream: a.show.Tag(), Share: 1e6}) }
		a.hear = func(from mesh.Addr, m script.Message) {
			switch m := m.(type) {
			case *wire.Subscribe:
				child = true
			case *wire.Request:
				for _, want := range m.Wants {
					switch kept := withhold && want.Piece == refuserTarget; {
					case kept && trick == refusesOne:
						a.say(from, &wire.Refusal{Refs: []wire.Ref{want.Ref}})
					case !kept || trick != sitsOnOne:
						a.give(from, want.Ref)
					}
				}
			case wire.Kind:
				child = child && m != wire.KindUnsubscribe
			}
		}
		a.every(3*time.Second, func() {
			if !child {
				a.Dial(victim.addr, mesh.Tracker(0))
			}
		})
		a.every(250*time.Millisecond, func() {
			seg := a.show.Segment(a.show.Live(a.now))
			offer := seg.Upto(3)
			if withhold && trick == hidesOne {
				offer &^= stream.Only(refuserTarget)
			} else if withhold && trick == hidesMost {
				offer &^= seg.Upto(1) &^ stream.Only(stream.ManifestPiece) &^ stream.Only(refuserTarget)
			}
			a.say(victim.addr, &wire.Advert{
				Sent: wire.StampAt(a.now), HasReport: true, Report: report,
				Holdings: []wire.Holding{{Seq: seg.Seq, Pieces: offer}},
			})
		})
		w.run(125 * time.Millisecond)
	}
	w.run(40 * time.Second)
	for _, n := range w.viewers {
		if outstay && w.linked[n.pair(victim.addr)] {
			n.leave()
		}
	}
	w.run(5 * time.Second)
	withhold, w.viewers = true, []*townNode{victim}
	if got := w.watch(time.Minute); got < 0.99 {
		t.Errorf("it played %s", victim.picture)
	}
}
