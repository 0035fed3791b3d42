package fetch_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// stands returns the piece numbers in the last round's standing requests of a parent, and whether that was sent anything.
func (v *viewer) stands(with mesh.Addr) (pieces stream.Set, told bool) {
	for _, m := range script.Heard[*wire.Request](v.Scene, with) {
		told = true
		for _, w := range m.Standing {
			pieces |= stream.Only(w.Piece)
		}
	}
	return pieces, told
}

// withEarlyParent returns a viewer to which ann, who has long served it, has just sent the first block before bob had it.
func withEarlyParent(t *testing.T) *viewer {
	v := newViewerWithDelay(t, 4000*ms)
	v.add(ann, plenty, blocks)
	for _, other := range []mesh.Addr{bob, eve, script.Crowd} {
		v.add(other, plenty, 0)
	}
	for piece := serving.MaxOpen - blocks; piece > 0; piece-- {
		v.wait(100 * ms)
		v.offer(ann, stream.Only(piece))
		v.serve(ann, v.round()[ann])
	}
	v.round()
	if pieces, _ := v.stands(ann); pieces != first {
		t.Fatalf("its standing requests are for %b", pieces)
	}
	return v
}

// nextSegment moves on to a segment that has just been made.
func (v *viewer) nextSegment() {
	v.seg = v.show.Segment(v.seg.Seq + 1)
	v.ageTo(0)
	v.Window.Add(v.seg.Manifest, v.Aim)
	v.Expect(v.Now, v.seg.Manifest)
}

func TestABlockThatAStandingRequestWillBringIsAskedOfNobody(t *testing.T) {
	v := withEarlyParent(t)
	v.nextSegment()
	v.offer(ann, first)
	v.offer(bob, first)
	if asked := v.round(); len(asked) > 0 {
		t.Errorf("it asked for %v", asked)
	}
	if v.serve(ann, first); v.have() != first || v.Totals().Duplicate > 0 {
		t.Errorf("it has %b, and wasted %d bytes", v.have(), v.Totals().Duplicate)
	}
}

func TestAStandingRequestIsTakenBackFromAParentThatFallsBehindOrWithholds(t *testing.T) {
	for _, advertised := range []stream.Set{0, first} {
		v := withEarlyParent(t)
		v.nextSegment()
		v.offer(ann, advertised)
		v.offer(bob, first)
		v.offer(script.Crowd, first)
		takenBack := false
		for began, asked := v.Now, false; !asked; v.wait(50 * ms) {
			if now := v.Now - began; now > v.show.Format.Delay/4 {
				t.Fatalf("ann advertised %b, and after %v bob has not been asked", advertised, now)
			}
			asked = v.round()[bob] == first
			pieces, told := v.stands(ann)
			takenBack = takenBack || told && pieces == 0
		}
		if !takenBack {
			t.Errorf("ann advertised %b, and may still send a second copy", advertised)
		}
	}
}

func TestStandingRequestsForBlocksEndWhenAViewerLosesItsPlaceInATightMesh(t *testing.T) {
	v := withEarlyParent(t)
	v.Room = tight
	v.round()
	if pieces, told := v.stands(ann); told && pieces == 0 {
		t.Error("they ended while it had a place")
	}
	v.Standby = true
	v.round()
	if pieces, told := v.stands(ann); !told || pieces != 0 {
		t.Errorf("ann was told: %v, of %b", told, pieces)
	}
}
