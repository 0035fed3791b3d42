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

func TestAChildIsGivenTheNewestManifestAndTwoToStartWithThenWhatItAsksFor(t *testing.T) {
	v := watching(t, ann)
	seg := v.show.Segment(v.live().Seq - 3)
	v.Say(cat, v.show.Subscribe(0))
	if pieces := script.Heard[*wire.Piece](v.Scene, cat); len(pieces) != 3 || pieces[0].Piece != stream.ManifestPiece || pieces[0].Seq <= seg.Seq ||
		pieces[1].Ref != (wire.Ref{Seq: pieces[0].Seq + 1 - uint32(seg.Format.Window())}) || pieces[2].Ref != (wire.Ref{Seq: pieces[1].Seq + 1}) {
		t.Errorf("cat was greeted with %+v", pieces)
	}
	if told := v.Advertised(cat, seg.Seq); told != seg.Upto(3) {
		t.Errorf("cat was told of %b", told)
	}
	v.Say(cat, script.Ask(seg.Seq, 0, 2))
	v.run(time.Second)
	if sent := v.Blocks(cat); !slices.Equal(sent, []wire.Ref{{Seq: seg.Seq, Piece: 2}}) {
		t.Errorf("cat was sent %v", sent)
	}
}

func TestAStrangerIsGivenNothing(t *testing.T) {
	v := watching(t, ann)
	v.wipe()
	v.Say(eve, script.Ask(v.live().Seq-3, 0, 0, 1, 2))
	v.Say(eve, wire.KindAskContacts)
	if len(v.Sent) != 1 || !v.Told(eve, wire.KindDismiss) || !v.HungUp(eve) {
		t.Errorf("eve was sent %v", v.Sent)
	}
}

func TestAFullViewerNamesOthersAsItTurnsANewcomerAway(t *testing.T) {
	v := watching(t, ann)
	const last = script.Crowd + 999
	for addr := script.Crowd; addr <= last; addr++ {
		v.Say(addr, v.show.Subscribe(0))
	}
	contacts := script.Heard[*wire.Contacts](v.Scene, last)
	if len(contacts) != 1 || !slices.Contains(contacts[0].Parents, ann) || !v.Told(last, wire.KindDismiss) || !v.HungUp(last) {
		t.Errorf("the last comer was sent %+v, among %d children", contacts, v.Stats().Children)
	}
}

func TestAViewerThatStopsSharingDismissesItsChildrenAndWatchesOn(t *testing.T) {
	v := watching(t, ann)
	v.Say(cat, v.show.Subscribe(0))
	v.SetUpload(v.Now, -1)
	v.Say(dan, v.show.Subscribe(0))
	v.run(10 * time.Second)
	if !v.Told(cat, wire.KindDismiss) || !v.Told(dan, wire.KindDismiss) || v.Stats().Children > 0 {
		t.Error("the viewer still has children")
	}
	v.wantUnbroken()
}

func TestAParentThatVanishesIsGivenUpAtNoCost(t *testing.T) {
	v := watching(t, ann, bob)
	v.parent(bob).gone = true
	v.run(15 * time.Second)
	v.wantLately("333333333333")
	if v.Stats().Parents != 1 || v.shuns(bob) {
		t.Error("bob should be forgotten, but welcome back")
	}
}

func TestAChildOfTheOriginGoesBackAfterACrashAndShowsItTheNewestManifest(t *testing.T) {
	v := watching(t, mesh.Origin, ann, bob, cat, dan)
	v.wipe()
	v.Closed(v.Now, mesh.Origin)
	v.run(2 * time.Second)
	if shown := script.Heard[*wire.Piece](v.Scene, mesh.Origin); len(shown) != 1 || shown[0].Seq < v.live().Seq-3 || !v.Told(mesh.Origin, wire.KindSubscribe) {
		t.Errorf("the origin was shown %+v", shown)
	}
}

func TestAViewerSaysGoodbyeAndThenNothing(t *testing.T) {
	v := watching(t, ann)
	v.Say(cat, v.show.Subscribe(0))
	v.wipe()
	v.Leave(v.Now)
	if !v.Told(ann, wire.KindUnsubscribe) || !v.Told(cat, wire.KindDismiss) || !v.HungUp(ann) || !v.HungUp(cat) {
		t.Errorf("it sent %v, and hung up on %v", v.Sent, v.Left)
	}
	v.wipe()
	played := len(v.picture)
	v.Say(dan, v.show.Subscribe(0))
	v.Wake(v.Now + time.Minute)
	if len(v.Sent) > 0 || len(v.picture) > played || v.NextWake() != mesh.Never {
		t.Errorf("after leaving it sent %v", v.Sent)
	}
}

func TestAViewerDoesNotHammerASilentTracker(t *testing.T) {
	v := newViewer(t)
	v.Hear = nil
	v.join(10).run(time.Minute)
	if n := len(v.Sent); n < 3 || n > 60 {
		t.Errorf("it said Hello %d times in a minute", n)
	}
}

func TestAParentThatStopsOfferingIsReplacedButNotForAPauseInTheFeed(t *testing.T) {
	v := watching(t, ann, eve)
	v.offAir = v.Now
	if v.run(20 * time.Second); v.Told(ann, wire.KindUnsubscribe) || v.Told(eve, wire.KindUnsubscribe) {
		t.Fatal("a parent was dropped while there was nothing to offer")
	}

	v = watching(t, ann, eve)
	v.parent(eve).holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	if v.run(10 * time.Second); v.Told(ann, wire.KindUnsubscribe) || !v.Told(eve, wire.KindUnsubscribe) {
		t.Error("eve should have been dropped, and ann not")
	}
}

func TestOneStallDoesNotCostAGoodParent(t *testing.T) {
	v := watching(t, ann)
	v.parent(ann).withholdBlocks()
	v.wipe()
	if v.run(3 * time.Second); v.asked(ann) < 4 || v.Told(ann, wire.KindUnsubscribe) {
		t.Errorf("ann was dropped, or was asked for only %d blocks", v.asked(ann))
	}
}

// tenViewers are more than a viewer needs for parents.
func tenViewers() (addrs []mesh.Addr) {
	for i := range mesh.Addr(10) {
		addrs = append(addrs, script.Crowd+i)
	}
	return addrs
}

// wantToLookFurther cuts the share behind the viewer's links, and checks whether it asks a tracker.
func (v *viewer) wantToLookFurther(share float64, looks bool) {
	v.T.Helper()
	for _, q := range v.parents {
		q.report = func(r *wire.Report) { r.Share *= share }
	}
	v.wipe()
	v.run(5 * time.Second)
	if asked := v.Told(mesh.Tracker(0), wire.KindHello); asked != looks {
		v.T.Errorf("with %v of the usual share behind its links, it asked a tracker: %v", share, asked)
	}
}

func TestAViewerInAPoorCornerOfARoomyMeshLooksFurther(t *testing.T) {
	for share, looks := range map[float64]bool{1: false, 0.1: true} {
		watching(t, tenViewers()...).wantToLookFurther(share, looks)
	}
}

func TestASettledViewerLooksFurtherThoughItsPoorCornerThinksTheMeshTight(t *testing.T) {
	for share, looks := range map[float64]bool{1: false, 0.1: true} {
		v := newViewer(t, tenViewers()...)
		v.cover = 1.5
		v.join(3).run(20 * time.Second)
		v.wantToLookFurther(share, looks)
	}
}

func TestAChildOfTheOriginDoesNotRushForMoreParentsWhenItIsLost(t *testing.T) {
	v := newViewer(t, append([]mesh.Addr{mesh.Origin}, tenViewers()...)...)
	v.parent(mesh.Origin).report = func(r *wire.Report) { r.Share = r.Supply } // so it needs few others
	v.comeBack = 2 * time.Second                                               // and always knows of more
	v.join(10).run(30 * time.Second)
	before := v.Stats().Parents
	v.parent(mesh.Origin).gone = true
	v.Closed(v.Now, mesh.Origin)
	v.run(5 * time.Second)
	soon := v.Stats().Parents
	if v.run(10 * time.Second); soon > before || v.Stats().Parents <= before {
		t.Errorf("it had %d parents, %d soon after the loss, and %d in the end", before, soon, v.Stats().Parents)
	}
}
