package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// lacking makes every parent lack some pieces of one segment that is yet to be
// made, and returns that segment.
func (v *viewer) lacking(pieces func(stream.Segment) stream.Set) stream.Segment {
	victim := v.show.Segment(v.live().Seq + 2)
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq == victim.Seq {
				return ^pieces(seg)
			}
			return everything
		}
	}
	return victim
}

func (v *viewer) runUntil(originTime mesh.Time) { v.run(originTime - v.originTime()) }

// lastBlockOf returns a function that picks a layer's last block.
func lastBlockOf(layer int) func(stream.Segment) stream.Set {
	return func(seg stream.Segment) stream.Set { return stream.Only(seg.Upto(layer+1).Len() - 1) }
}

func TestANewcomerClimbsToEveryLayerWithoutASkip(t *testing.T) {
	for _, parents := range [][]mesh.Addr{{ann}, {mesh.Origin}, {ann, bob, cat, dan}} {
		v := watching(t, parents...)
		v.wantUnbroken()
		v.wantState(mesh.Playing)
		if s := v.Stats(); s.DuplicateBytes > 0 || s.Played != len(v.picture) {
			t.Errorf("with parents %v: %+v", parents, s)
		}
	}
}

func TestALayerPlaysOnlyWithAllBelowIt(t *testing.T) {
	for layer, want := range []string{"303", "313", "323"} {
		v := watching(t, ann, bob)
		seg := v.lacking(lastBlockOf(layer))
		v.runUntil(seg.Due + time.Second)
		v.wantLately(want)
	}
}

func TestASegmentThatNobodyHeardOfIsSkippedInItsTurn(t *testing.T) {
	v := watching(t, ann)
	seg := v.lacking(func(stream.Segment) stream.Set { return everything })
	v.runUntil(seg.Due)
	v.wantLately("330")
	v.run(time.Second)
	v.wantLately("3303")
}

func TestABlockThatComesLateIsNotPlayed(t *testing.T) {
	v := watching(t, ann)
	seg := v.lacking(lastBlockOf(0))
	v.runUntil(seg.Due)
	for piece := range seg.Pieces {
		v.Give(ann, seg, piece)
	}
	v.run(time.Second)
	v.wantLately("3303")
}

func TestAViewerThatWasFrozenSkipsWhatFellDueAndCarriesOn(t *testing.T) {
	for _, frozen := range []time.Duration{3 * time.Second, time.Minute, time.Hour} {
		v := watching(t, ann, bob)
		v.Now += frozen
		v.run(30 * time.Second)
		v.wantLately("333")
		if skips := bytes.Count(v.picture, []byte("0")); skips < int(frozen.Seconds())-1 || skips > int(frozen.Seconds())+8 {
			t.Errorf("frozen for %v, it skipped %d segments", frozen, skips)
		}
	}
}

func TestTheViewersOwnClockMayBeWrongByAnyAmount(t *testing.T) {
	for _, skew := range []time.Duration{-50 * 365 * 24 * time.Hour, -time.Hour, 7 * time.Second, 365 * 24 * time.Hour} {
		v := newViewer(t, ann, bob)
		v.skew = skew
		v.join(10).run(20 * time.Second)
		v.wantLately("333")
		v.wantUnbroken()
	}
}

func TestAViewerThatWasCutOffReportsItsSkipsAndFindsItsWayBack(t *testing.T) {
	v := watching(t, ann)
	v.parent(ann).gone = true
	v.run(15 * time.Second)
	v.wantLately("000")
	v.parent(ann).gone = false
	v.run(30 * time.Second)
	v.wantLately("333")
}

func TestWhenTheStreamComesBackOnlyATightMeshLeavesTheOldestSegments(t *testing.T) {
	for cover, leaves := range map[float64]bool{1.5: true, 2: false, 3.5: false} {
		v := newViewer(t, ann, bob, cat, dan)
		v.cover = cover
		v.join(cover).run(time.Minute)
		v.wantUnbroken()
		v.strand()
		v.run(7 * time.Second)
		for _, q := range v.parents {
			q.holds = func(stream.Segment) stream.Set { return everything }
		}
		v.run(15 * time.Second)
		if slices.Contains(v.picture, '0') != leaves || v.picture[len(v.picture)-1] == '0' {
			t.Errorf("at a cover of %v it played %q", cover, v.picture)
		}
	}
}

func TestReplayedSegmentsAreNotPlayedAgain(t *testing.T) {
	v := watching(t, ann, eve)
	before := slices.Clone(v.picture)
	old := v.show.Segment(v.last - 3)
	for piece := range old.Pieces {
		v.Give(eve, old, piece)
	}
	if !bytes.Equal(v.picture, before) {
		t.Errorf("played %q, then %q", before, v.picture)
	}
	v.run(10 * time.Second)
	v.wantUnbroken()
}

func TestAReplayedManifestDoesNotDelayANewcomer(t *testing.T) {
	v := newViewer(t, eve, ann)
	v.show.First = 2_000_000_000 // so that counting up to it would take minutes
	v.parent(eve).gone = true
	v.join(10).Run(0)
	v.Connect(eve)
	v.Give(eve, v.show.Segment(300_000_000), stream.ManifestPiece)
	v.run(20 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestASlowParentIsGivenLongerThanAFastOneToSendANearlyDueBlock(t *testing.T) {
	const enough = 500 * time.Millisecond // for two blocks at the slow one's rate, but little more
	for upload, waits := range map[float64]bool{150_000 / 8: true, 1e6: false} {
		v := watching(t, ann, bob)
		victim := v.lacking(lastBlockOf(0))
		v.runUntil(victim.Due - 1800*time.Millisecond)
		var asked []mesh.Time
		for _, q := range v.parents {
			q.holds = func(stream.Segment) stream.Set { return everything }
			q.report = func(r *wire.Report) { r.Upload = upload }
			q.serve = func(seg stream.Segment, piece int) []byte {
				if seg.Seq == victim.Seq && lastBlockOf(0)(seg).Has(piece) {
					asked = append(asked, v.Now)
					return nil
				}
				return seg.Pieces[piece]
			}
		}
		v.runUntil(victim.Due)
		if len(asked) < 2 || (asked[1]-asked[0] > enough) != waits {
			t.Errorf("parents that can send %.0f were asked at %v", upload, asked)
		}
	}
}
