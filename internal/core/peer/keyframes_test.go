package peer_test

import (
	"regexp"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// watchingGroups returns a viewer of a broadcast whose upper layers have key frames in even segments, just before one of those is made.
func watchingGroups(t *testing.T, first uint32) *viewer {
	v := newViewer(t, ann, bob)
	v.show.Grouped, v.show.First = true, first
	v.join(10).run(20 * time.Second)
	v.wantLately("333")
	if v.live().Seq%2 != 0 {
		v.run(time.Second)
	}
	return v
}

func TestANewcomerRisesAtAKeyFrameAndFetchesNothingBeforeIt(t *testing.T) {
	for _, live := range []uint32{100, 101} {
		v := watchingGroups(t, live)
		first := v.last + 1 - uint32(len(v.picture))
		for i := 1; i < len(v.picture); i++ {
			if v.picture[i] > v.picture[i-1] && (first+uint32(i))%2 != 0 {
				t.Errorf("it rose in mid-group: %s from segment %d", v.picture, first)
			}
		}
		if s := v.Stats(); s.UnfinishedBytes > 0 {
			t.Errorf("it fetched %d bytes that it did not show, in playing %s", s.UnfinishedBytes, v.picture)
		}
	}
}

func TestALostLayerCostsTheRestOfItsGroup(t *testing.T) {
	for layer, want := range []string{"30133", "31133", "32233"} {
		v := watchingGroups(t, 100)
		seg := v.lacking(lastBlockOf(layer))
		v.runUntil(seg.Due + 3*time.Second)
		v.wantLately(want)
	}
}

func TestAViewerFallsToTheBaseInMidGroup(t *testing.T) {
	v := watchingGroups(t, 100)
	v.run(time.Second)
	seg := v.lacking(lastBlockOf(2))
	v.runUntil(seg.Due + 2*time.Second)
	if !regexp.MustCompile("3(31|22)33$").Match(v.picture) {
		t.Errorf("played %s", v.picture)
	}
}

func TestALowerChoiceIsTakenFromAKeyFrame(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Second} {
		v := watchingGroups(t, 100)
		v.run(lead)
		v.picture = v.picture[len(v.picture)-1:]
		v.SetMostKbps(200)
		v.run(15 * time.Second)
		if !regexp.MustCompile("^3+2+$").Match(v.picture) {
			t.Errorf("played %s", v.picture)
		}
	}
}

func TestNobodyFetchesTheRestOfAGroupThatAStandbyBeginsIn(t *testing.T) {
	v := watchingGroups(t, 100)
	v.show.Broke = v.live().Seq + 2
	seg := v.show.Segment(v.show.Broke + 1)
	for _, q := range v.parents {
		q.serve = func(asked stream.Segment, piece int) []byte {
			if asked.Seq == seg.Seq && asked.LayerOf(piece) > 0 {
				t.Errorf("it asked for piece %d", piece)
			}
			return asked.Pieces[piece]
		}
	}
	v.runUntil(seg.Due + time.Second)
	v.wantLately("313")
}

func TestAViewerWithRoomOnlyForAnOmittedLayerIsToldThatItHasTheBase(t *testing.T) {
	v := newViewer(t, ann, bob)
	v.show.Format.Ladder = []int{100, 1, 200}
	v.join(10).SetMostKbps(150)
	v.run(20 * time.Second)
	v.wantLately("111")
	v.wantState(mesh.BaseOnly)
}
