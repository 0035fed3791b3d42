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

// keepChild lets time pass while a child keeps asking for nothing, and dials of it succeed.
func (v *viewer) keepChild(child mesh.Addr, upload float64, d time.Duration) {
	for end := v.Now + d; v.Now < end; {
		v.Say(child, &wire.Request{Aim: 3, Upload: upload})
		before := len(v.Dialled)
		if v.run(200 * time.Millisecond); slices.Contains(v.Dialled[before:], child) {
			v.Connect(child)
		}
	}
}

func TestAChildWithUploadIsAskedOnceToBeAParentToo(t *testing.T) {
	for upload, want := range map[float64]int{1e6: 1, 1000: 0} {
		v := watching(t, ann)
		v.wipe()
		v.Say(cat, v.show.Subscribe(upload))
		v.keepChild(cat, upload, time.Second)
		v.Say(cat, wire.KindDismiss)
		v.keepChild(cat, upload, 30*time.Second)
		if got := len(script.Heard[*wire.Subscribe](v.Scene, cat)); got != want || v.HungUp(cat) || v.Stats().Children != 1 {
			t.Errorf("a child with an upload of %.0f was asked %d times, and there are now %d children", upload, got, v.Stats().Children)
		}
	}
}

func TestAViewerWithUploadToSpareInvitesEachParentOnce(t *testing.T) {
	v := newViewer(t, ann, bob).join(100)
	v.run(5 * time.Second)
	v.Say(ann, wire.KindUnsubscribe)
	v.run(30 * time.Second)
	for _, q := range v.parents {
		if got := len(script.Heard[*wire.Invite](v.Scene, q.addr)); got != 1 || v.HungUp(q.addr) {
			t.Errorf("%d was invited %d times; hung up on: %v", q.addr, got, v.Left)
		}
	}
	v.wantUnbroken()
}

func TestAViewerThatKeepsItsUploadInvitesNoParent(t *testing.T) {
	v := newViewer(t, ann, bob).join(-1)
	if v.run(30 * time.Second); v.Told(ann, wire.KindInvite) || v.Told(bob, wire.KindInvite) {
		t.Error("it did")
	}
	v.wantUnbroken()
}

func TestATwoWayLinkLastsUntilBothWaysHaveEnded(t *testing.T) {
	for _, ends := range [][]wire.Kind{{wire.KindDismiss, wire.KindUnsubscribe}, {wire.KindUnsubscribe, wire.KindDismiss}} {
		v := watching(t, ann, bob)
		v.Say(ann, v.show.Subscribe(0))
		v.wipe()
		v.Say(ann, ends[0])
		if s := v.Stats(); v.HungUp(ann) || s.Parents+s.Children != 2 {
			t.Errorf("after %d, it has %d parents and %d children, and hung up on %v", ends[0], s.Parents, s.Children, v.Left)
		}
		v.Say(ann, ends[1])
		if s := v.Stats(); s.Parents != 1 || s.Children != 0 {
			t.Errorf("after both, it has %d parents and %d children", s.Parents, s.Children)
		}
	}
}

func TestANeighbourWhoseUplinkStallsIsStillAChildAfterwards(t *testing.T) {
	for stall, kept := range map[time.Duration]bool{8 * time.Second: true, 12 * time.Second: false} {
		v := watching(t, ann, bob)
		v.Say(ann, v.show.Subscribe(0))
		v.wipe()
		v.parent(ann).gone = true
		v.parents = v.parents[1:] // or the tracker would name her, and a dial would keep the connection
		v.run(stall)
		if s := v.Stats(); v.HungUp(ann) == kept || (s.Children == 1) != kept {
			t.Errorf("after %v it has %d children, and has hung up on %v", stall, s.Children, v.Left)
		}
	}
}

func TestAPiggybackIsHeardAndABadOneIsHeldAgainstItsSender(t *testing.T) {
	v := watching(t, ann, bob)
	seg := v.show.Segment(v.live().Seq - 3)
	v.Say(ann, v.show.Subscribe(0))
	v.wipe()
	advert := wire.Advert{Sent: wire.StampAt(v.Now)}
	v.Deliver(ann, mesh.Frame{Head: advert.Append(wire.AppendPiggyback(nil, script.Ask(seg.Seq, 100, 1).Append(nil)))})
	if v.run(time.Second); !slices.Contains(v.Blocks(ann), wire.Ref{Seq: seg.Seq, Piece: 1}) {
		t.Errorf("ann was sent %v", v.Blocks(ann))
	}
	manifest := wire.Piece{Ref: wire.Ref{Seq: seg.Seq, Piece: stream.ManifestPiece}}
	v.Deliver(bob, mesh.Frame{Head: advert.Append(wire.AppendPiggyback(nil, manifest.Append(nil)))}) // a piece cannot ride
	if !v.shuns(bob) {
		t.Error("bob is still welcome")
	}
}

func TestAdvertsRideWithTheRequestsOfATwoWayLink(t *testing.T) {
	v := watching(t, ann)
	v.Say(ann, v.show.Subscribe(0))
	v.wipe()
	v.keepChild(ann, 0, 10*time.Second)
	riding := slices.ContainsFunc(v.Sent, func(f script.Sent) bool { return f.Cost == 0 && wire.KindOf(f.Frame) == wire.KindAdvert })
	if !riding {
		t.Error("every advert had a frame to itself")
	}
}
