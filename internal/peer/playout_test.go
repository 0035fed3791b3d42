package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/script"
	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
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

func TestWhenTheFeedStopsTheViewerIsToldAndNothingIsSkipped(t *testing.T) {
	v := watching(t, ann, bob)
	v.offAir = v.Now
	v.run(20 * time.Second)
	v.wantState(mesh.OffAir)
	v.wantUnbroken()
	if v.last != v.live().Seq {
		t.Errorf("the last segment was %d, but playback ended at %d", v.live().Seq, v.last)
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

func TestAViewerIsNotLeftOffAirWhileAParentSpeaksOfNewerSegments(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir = v.Now
	v.run(12 * time.Second)
	v.wantState(mesh.OffAir)
	for range 8 {
		newer := wire.Holding{Seq: v.last + 1, Pieces: stream.Only(stream.ManifestPiece)}
		v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{newer}})
		v.run(200 * time.Millisecond)
	}
	v.wantState(mesh.Queued)
	v.wantUnbroken()
}

func TestANewcomerWhoseParentsAreAsNewIsToldOffAirOnlyIfTheTrackerAgrees(t *testing.T) {
	for onAir, want := range map[bool]mesh.State{false: mesh.OffAir, true: mesh.Queued} {
		v := newViewer(t)
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: time.Minute, OnAir: onAir, Contacts: []mesh.Addr{ann}})
			}
		}
		v.join(10).run(100 * time.Millisecond)
		v.Connect(ann)
		for range 20 {
			v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now)})
			v.run(500 * time.Millisecond)
		}
		v.wantState(want)
	}
}

func TestAnAnswerThatWaitedAtAFrozenTrackerDoesNotMakeANewcomerPlayEarly(t *testing.T) {
	for _, wait := range []time.Duration{500 * time.Millisecond, 950 * time.Millisecond, 1500 * time.Millisecond} {
		v := newViewer(t, ann, bob)
		var hellos []script.Sent
		var nonce uint64
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				hellos, nonce = append(hellos, f), m.Nonce
			}
		}
		for v.join(10); len(hellos) < 4; {
			v.run(10 * time.Millisecond)
		}
		v.run(hellos[3].At + wait - v.Now)
		v.Hear = v.answer
		v.Say(hellos[3].To, &wire.Introduction{Nonce: nonce, Time: v.originTime(), ComeBack: time.Minute, Contacts: []mesh.Addr{ann, bob}})
		v.run(15 * time.Second)
		v.wantUnbroken()
	}
}
