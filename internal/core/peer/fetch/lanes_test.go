package fetch_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/lanes"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// laned is a viewer that takes its base on lanes. The test's parents grant whatever is asked of them.
type laned struct {
	*viewer
	grants map[mesh.Addr]*wire.Grant
}

// newLaned returns one whose parents, ann and bob, have both served it, and offer nothing yet.
func newLaned(t *testing.T) laned {
	v := laned{newViewerWithDelay(t, 4000*ms), map[mesh.Addr]*wire.Grant{ann: {}, bob: {}}}
	v.add(ann, plenty, 1)
	v.add(bob, plenty, 1)
	v.Aim, v.Upload = 1, 0
	v.hold(base)
	v.route()
	return v
}

// offers has a parent offer a stripe at an age.
func (v laned) offers(by mesh.Addr, stripe int, age float64) {
	v.grants[by].Ages[stripe] = uint8(age * wire.AgeParts)
}

func (v laned) tell(by mesh.Addr) {
	report := wire.Report{Upload: 1e6, Share: plenty, Supply: supply, Aim: 1}
	v.Say(by, &wire.Advert{Sent: wire.StampAt(v.Now), HasReport: true, Report: report, HasGrant: true, Grant: *v.grants[by]})
}

// route has the viewer review its lanes, and the parents answer until it has no more to say.
func (v laned) route() {
	for range 3 {
		v.tell(ann)
		v.tell(bob)
		v.Lanes.Review(v.Now, lanes.Viewer{Takes: true, Goodput: v.Upload})
		v.round()
		for by, g := range v.grants {
			for _, m := range script.Heard[*wire.Request](v.Scene, by) {
				if m.HasLanes {
					g.Turn, g.Stripes = m.Lanes.Turn, m.Lanes.Stripes
				}
			}
		}
	}
}

func (v laned) routeFor(seconds int) {
	for range 2 * seconds {
		v.wait(500 * ms)
		v.route()
	}
}

// withLane returns a viewer that has the first stripe from ann, and that stripe's block of a segment just made.
func withLane(t *testing.T) (laned, stream.Set) {
	v := newLaned(t)
	v.grants[ann].Room = 1
	v.offers(ann, 0, 0.1)
	v.route()
	v.nextSegment()
	v.hold(base &^ v.seg.Blocks(1))
	return v, v.seg.Blocks(1)
}

// cancelled returns the blocks that the last round told a parent to leave out.
func (v laned) cancelled(with mesh.Addr) (pieces stream.Set) {
	for _, m := range script.Heard[*wire.Request](v.Scene, with) {
		for _, w := range m.Wants {
			if w.Cancel {
				pieces |= stream.Only(w.Piece)
			}
		}
	}
	return pieces
}

func TestEachStripeIsTakenFromWhereItIsYoungestAndThereIsRoom(t *testing.T) {
	v := newLaned(t)
	v.grants[ann].Room, v.grants[bob].Room = 4, 4
	v.offers(ann, 0, 0.1)
	v.offers(bob, 0, 0.3)
	v.offers(ann, 1, 0.3)
	v.offers(bob, 1, 0.1)
	v.route()
	v.grants[ann].Room = 0
	v.offers(ann, 2, 0.1)
	v.offers(bob, 2, 0.3)
	v.route()
	if a, b := v.grants[ann].Stripes, v.grants[bob].Stripes; a != 0b001 || b != 0b110 {
		t.Errorf("it has %b of ann, and %b of bob", a, b)
	}
}

func TestTwoFullParentsSwapTheirStripesIfBothThenComeSooner(t *testing.T) {
	v := newLaned(t)
	v.grants[ann].Room, v.grants[bob].Room = 1, 1
	v.offers(ann, 0, 0.4)
	v.offers(bob, 1, 0.4)
	v.route()
	v.grants[ann].Room, v.grants[bob].Room = 0, 0
	v.offers(ann, 1, 0.1)
	v.offers(bob, 0, 0.1)
	v.routeFor(5)
	if a, b := v.grants[ann].Stripes, v.grants[bob].Stripes; a != 0b10 || b != 0b01 {
		t.Errorf("it has %b of ann, and %b of bob", a, b)
	}
}

func TestAViewerThatFeedsAStripeDoesNotTakeItFromOneThatHasItLater(t *testing.T) {
	v, _ := withLane(t)
	v.Upload = rate
	v.route()
	child := v.Server.Adopt(v.Now, eve, *v.show.Subscribe(0))
	m := wire.Request{Aim: 1, HasLanes: true, Lanes: wire.Lanes{Stripes: 1, From: v.seg.Seq + 1}}
	if err := v.Server.Request(v.Now, child, mesh.Frame{Head: m.Append(nil)}); err != nil || v.Server.Fed(0) != 1 {
		t.Fatalf("eve has no lane: %v", err)
	}
	v.offers(ann, 0, 0.9) // bob is below eve, and has yet to hear of that
	v.offers(bob, 0, 0.3)
	v.grants[bob].Room = 1
	v.routeFor(4)
	if b := v.grants[bob].Stripes; b != 0 {
		t.Errorf("it has %b of bob", b)
	}
}

func TestAViewerThatLosesALaneAsksAFullParentOnlyIfItHasATree(t *testing.T) {
	for reach, want := range map[uint8]stream.Stripes{0: 0, 9: 1} {
		v, block := withLane(t)
		v.Upload = rate
		v.route()
		child := v.Server.Adopt(v.Now, eve, *v.show.Subscribe(0))
		m := wire.Request{Aim: 1, HasLanes: true, Lanes: wire.Lanes{Stripes: 1, From: v.seg.Seq + 1, Reach: wire.ByStripe{reach}}}
		if err := v.Server.Request(v.Now, child, mesh.Frame{Head: m.Append(nil)}); err != nil {
			t.Fatal(err)
		}
		v.offers(bob, 0, 0.2) // a hop later than ann
		v.offer(bob, block)
		v.offers(ann, 0, 0)
		v.Lanes.Forget(v.Parents.Index(ann))
		v.route()
		if b := v.grants[bob].Stripes; b != want {
			t.Errorf("with a child that reaches %d, it has %b of bob", reach, b)
		}
	}
}

func TestABlockThatALaneWillBringIsAskedOfNobody(t *testing.T) {
	v, block := withLane(t)
	v.offer(bob, block)
	if asked := v.round(); len(asked) > 0 {
		t.Errorf("it asked for %v", asked)
	}
	v.serve(ann, block)
	if v.have() != base || v.Totals().Duplicate > 0 {
		t.Errorf("it has %b, and wasted %d bytes", v.have(), v.Totals().Duplicate)
	}
}

func TestALateBlockIsAskedOfAParentWithRoomAndTakenOffItsLane(t *testing.T) {
	v, block := withLane(t)
	v.offer(bob, block)
	v.ageTo(0.3)
	if asked := v.round(); len(asked) > 0 {
		t.Errorf("bob is full, and it asked for %v", asked)
	}
	v.grants[bob].Room = 1
	v.tell(bob)
	if asked := v.round(); asked[bob] != block || v.cancelled(ann) != block {
		t.Errorf("it asked for %v, and told ann to leave out %b", asked, v.cancelled(ann))
	}
}

func TestAnOverdueBlockIsAskedOfAnyParent(t *testing.T) {
	v, block := withLane(t)
	v.offer(bob, block)
	v.ageTo(0.6)
	if asked := v.round(); asked[bob] != block {
		t.Errorf("it asked for %v", asked)
	}
}

func TestTheLastBlockIsLeftInItsCarriersQueueOnlyWhileAnotherCouldStillSendIt(t *testing.T) {
	v, block := withLane(t)
	v.offer(ann, block)
	v.offer(bob, block)
	v.ageTo(0.75)
	if asked := v.round(); len(asked) > 0 {
		t.Errorf("ann has it, bob is full, and it asked for %v", asked)
	}
	v.ageTo(0.82)
	if asked := v.round(); asked[ann]|asked[bob] != block {
		t.Errorf("with little time left it asked for %v", asked)
	}
}

func TestALanesBlockThatOvertakesItsManifestIsKept(t *testing.T) {
	v, _ := withLane(t)
	next := v.show.Segment(v.seg.Seq + 1)
	for piece := range next.Blocks(1).All() {
		v.Give(ann, next, piece)
	}
	v.nextSegment()
	if v.have() != next.Blocks(1) || v.Totals().Duplicate > 0 {
		t.Errorf("it has %b, and wasted %d bytes", v.have(), v.Totals().Duplicate)
	}
}

func TestABacklogIsLeftToPlainRequests(t *testing.T) {
	v, _ := withLane(t)
	v.seg = v.show.Segment(v.seg.Seq + 1)
	v.ageTo(0.6)
	v.Window.Add(v.seg.Manifest, v.Aim)
	v.Expect(v.Now, v.seg.Manifest)
	v.offer(bob, v.seg.Blocks(1))
	if asked := v.round(); asked[bob] != v.seg.Blocks(1) || v.cancelled(ann) != 0 {
		t.Errorf("it asked for %v", asked)
	}
}

func TestAParentThatHasSentNothingIsTriedWithOneLaneAndLosesItByWithholding(t *testing.T) {
	v := newLaned(t)
	v.add(eve, plenty, 0)
	v.grants[eve] = &wire.Grant{Room: 9}
	v.offers(eve, 0, 0.05)
	v.offers(eve, 1, 0.05)
	v.tell(eve)
	v.route()
	v.tell(eve)
	v.route()
	if e := v.grants[eve].Stripes; e.Len() != 1 || v.Lanes.Granted() {
		t.Fatalf("it has %b of eve, and a place: %v", e, v.Lanes.Granted())
	}
	v.nextSegment()
	v.offer(eve, base)
	v.ageTo(0.3)
	v.route()
	if e := v.grants[eve].Stripes; e != 0 {
		t.Errorf("it still has %b of eve", e)
	}
}

func TestWhateverParentsSayOfLanesTheBaseCanStillBeAskedFor(t *testing.T) {
	v, _ := withLane(t)
	rng := v.Scene.Rand
	for range 20 {
		v.Window.MoveTo(v.seg.Seq)
		for _, g := range v.grants {
			g.Room, g.Load, g.Stripes = uint8(rng.Uint32()), rng.Float64(), stream.Stripes(rng.Uint32())
			for k := range g.Ages {
				g.Ages[k] = uint8(rng.Uint32())
			}
		}
		v.route()
		v.nextSegment()
		for _, age := range []float64{0.1, 0.25} {
			v.ageTo(age)
			v.route()
		}
	}
	v.nextSegment()
	v.ageTo(0.86)
	v.offer(bob, base)
	v.run(300*ms, nil)
	if v.have() != base {
		t.Errorf("it has %b", v.have())
	}
}

func TestANewcomerAsksOnStandbyForABlockThatItCouldNotPassOnInTime(t *testing.T) {
	for _, c := range []struct {
		age              float64
		started, standby bool
	}{{0.2, false, false}, {0.5, false, true}, {0.5, true, false}} {
		v := newLaned(t)
		v.Room, v.Started = 1.2, c.started
		v.nextSegment()
		v.ageTo(c.age)
		v.offer(bob, base)
		v.round()
		if m := script.Heard[*wire.Request](v.Scene, bob); len(m) != 1 || len(m[0].Wants) == 0 || m[0].Wants[0].Standby != c.standby {
			t.Errorf("%+v: it said %+v", c, m)
		}
	}
}
