package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// arriving returns a viewer, with upload for so many base layers, some time after
// it joined a mesh that has the given cover.
func arriving(t *testing.T, upload, cover float64) *viewer {
	v := newViewer(t, ann, bob, cat, dan)
	v.cover = cover
	v.join(upload).run(20 * time.Second)
	return v
}

func TestASlowNewcomerToAFullMeshIsQueuedThenLetInUnasked(t *testing.T) {
	v := arriving(t, 0.5, 0.9)
	v.wantState(mesh.Queued)
	if s := v.Stats(); len(v.picture) > 0 || float64(s.FromPeers) > 20*v.show.Format.Rate(1)/2 {
		t.Errorf("while queued it played %q, and took %d bytes", v.picture, s.FromPeers)
	}

	v.cover = 10
	v.run(40 * time.Second)
	v.wantState(mesh.Playing)
	v.wantUnbroken()
}

func TestANewcomerThatBringsMoreThanItTakesIsNotQueued(t *testing.T) {
	v := arriving(t, 3, 0.9)
	v.wantState(mesh.BaseOnly)
	v.wantLately("11111")
	v.wantUnbroken()
}

func TestANewcomerWithNoPictureAfterAWholeDelayIsToldToWait(t *testing.T) {
	v := newViewer(t, ann, bob)
	for _, q := range v.parents {
		q.holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	}
	v.join(10).run(v.show.Format.Delay + 2*time.Second)
	v.wantState(mesh.Queued)
}

func TestANewcomerWhosePictureIsSlowToComeAsksOnlyForTheBase(t *testing.T) {
	v := newViewer(t, ann, bob)
	for _, q := range v.parents {
		q.holds = func(stream.Segment) stream.Set { return everything &^ stream.Only(1) }
	}
	v.join(10).run(v.show.Format.Delay/2 + time.Second)
	v.wipe()
	v.run(2 * time.Second)
	for _, q := range v.parents {
		for _, m := range script.Heard[*wire.Request](v.Scene, q.addr) {
			for _, w := range m.Wants {
				if layer := v.show.Segment(w.Seq).LayerOf(w.Piece); layer > 0 {
					t.Fatalf("it asked for layer %d of segment %d", layer, w.Seq)
				}
			}
		}
	}
}

func TestAViewerThatLosesItsPlaceIsTold(t *testing.T) {
	v := arriving(t, 0.5, 10)
	v.wantState(mesh.Playing)
	v.cover = 0.3
	v.run(time.Minute)
	v.wantState(mesh.Queued)
}

func TestQualityFollowsTheSupplyDownAndUpWithoutASkip(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.cover = 1.2
	v.run(20 * time.Second)
	v.wantLately("111")
	v.cover = 10
	v.run(20 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestALatecomerThatTheOriginAnswersFirstIsNotQueued(t *testing.T) {
	v := newViewer(t, mesh.Origin, ann, bob, cat)
	v.cover = 1.3
	v.parent(mesh.Origin).report = func(r *wire.Report) { *r = wire.Report{Upload: 1e6, Share: v.show.Format.Rate(1) / 3} }
	for _, q := range v.parents[1:] {
		q.gone = true
	}
	v.join(0.8).run(700 * time.Millisecond)
	for _, q := range v.parents[1:] {
		q.gone = false
		v.Connect(q.addr)
	}
	for range 40 {
		if v.run(200 * time.Millisecond); v.Stats().Aim == 0 {
			t.Fatalf("it queued itself, at a supply of %.2f base layers", v.Stats().Supply/v.show.Format.Rate(1))
		}
	}
}

// urgency returns the highest priority at which a viewer, with upload for so many base
// layers, asks for a block some time after joining a tight mesh.
func urgency(t *testing.T, upload float64, after time.Duration) (priority uint8) {
	v := newViewer(t, ann, bob, cat, dan)
	v.cover = 1.3
	v.join(upload).run(after)
	v.wipe()
	v.run(2 * time.Second)
	for _, f := range v.Sent {
		if m, ok := f.Message().(*wire.Request); ok {
			for _, w := range m.Wants {
				if w.Piece != stream.ManifestPiece {
					priority = max(priority, w.Priority)
				}
			}
		}
	}
	return priority
}

func TestANewcomerThatBringsLittleAsksBehindOneThatPaysItsWay(t *testing.T) {
	if poor, paying := urgency(t, 0.1, 5*time.Second), urgency(t, 1.3, 5*time.Second); poor == 0 || poor+30 > paying {
		t.Errorf("the poor one asked at up to %d, and the other at %d", poor, paying)
	}
}

func TestANewcomerThatIsALittleShortAsksLikeAnyOtherOnceItHasAPicture(t *testing.T) {
	if short, paying := urgency(t, 0.55, 10*time.Second), urgency(t, 1.3, 10*time.Second); short+5 < paying {
		t.Errorf("the short one asked at up to %d, and the other at %d", short, paying)
	}
}

func TestASecondSkipQueuesOnlyANewcomerThatBringsLittle(t *testing.T) {
	for upload, want := range map[float64]mesh.State{0.1: mesh.Queued, 1.3: mesh.BaseOnly} {
		v := newViewer(t, ann, bob, cat, dan)
		v.cover = 1.3
		v.join(upload).run(10 * time.Second)
		for _, state := range []mesh.State{mesh.BaseOnly, want} {
			v.runUntil(v.lacking(lastBlockOf(0)).Due)
			v.wantLately("10")
			v.wantState(state)
		}
	}
}

func TestAViewerBackFromTheQueueWaitsOutABadPatch(t *testing.T) {
	v := arriving(t, 0.9, 1)
	patchEnds := v.live().Seq + 10
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq < patchEnds && seg.Seq%3 == 0 {
				return ^lastBlockOf(0)(seg)
			}
			return everything
		}
	}
	v.cover = 1.34
	v.run(40 * time.Second)
	v.wantUnbroken()
}

func TestAViewerKeepsToTheBaseForAWhileAfterTheMeshWasFull(t *testing.T) {
	v := arriving(t, 3, 1.2)
	v.cover = 2.1
	for _, q := range v.parents {
		q.report = func(r *wire.Report) { r.Yield = 1.15 } // so that the tide offers everyone a second layer
	}
	if v.run(8 * time.Second); v.Stats().Aim != 1 {
		t.Errorf("it aims for %d layers already", v.Stats().Aim)
	}
	if v.run(8 * time.Second); v.Stats().Aim == 1 {
		t.Error("it still aims for the base alone")
	}
}

// amongGloomyParents returns one of many viewers, who was watching when its parents began to report
// one cover, and to give it links that are worth another.
func amongGloomyParents(t *testing.T, who uint64, said, own float64) *viewer {
	v := newViewer(t, ann, bob, cat, dan)
	v.Rand, v.cover = script.Rand(who, 3), 2
	v.join(0.5).run(20 * time.Second)
	v.cover = said
	for _, q := range v.parents {
		q.report = func(r *wire.Report) { r.Share *= own / said }
	}
	return v
}

func TestAViewerWhoseOwnLinksAreAmpleKeepsItsPlaceWhateverItsParentsSay(t *testing.T) {
	// Whether it wants 7 parents or 8, the first is near enough to its links to be believed, and the second is not.
	for said, believed := range map[float64]bool{0.9: true, 0.6: false} {
		for who := range uint64(4) {
			v := amongGloomyParents(t, who, said, 1.75)
			v.run(time.Minute)
			if cover := v.Stats().Supply / v.show.Format.Rate(1); cover < 1 != believed {
				t.Fatalf("told of a cover of %v, it reads %.2f", said, cover)
			}
			if slices.Contains(v.states, mesh.Queued) || believed && v.reason != status.BaseOnly {
				t.Errorf("told of a cover of %v, the viewer was told %v", said, v.states)
			}
			v.wantUnbroken()
		}
	}
}

// Each leaves by chance, so one in a hundred takes over a minute.
func TestViewersWhoseOwnLinksAreAsPoorAsTheirParentsSayGiveUpTheirPlaces(t *testing.T) {
	const viewers, mostSlow = 20, 4
	for _, said := range []float64{0.9, 0.6} {
		slow := 0
		for who := range uint64(viewers) {
			v := amongGloomyParents(t, who, said, 1)
			if v.run(time.Minute); v.reason != status.NoRoom {
				slow++
				v.run(5 * time.Minute)
			}
			v.wantReason(status.NoRoom)
		}
		if slow > mostSlow {
			t.Errorf("at a cover of %v, %d of %d kept their places for over a minute", said, slow, viewers)
		}
	}
}

func TestAViewerThatGoesByItsOwnLinksAloneSettlesOnOneQuality(t *testing.T) {
	for who := range uint64(10) {
		v := amongGloomyParents(t, who, 0.3, 2)
		v.run(time.Minute)
		v.states, v.picture = nil, nil
		if v.run(time.Minute); len(v.states) > 0 || bytes.Count(v.picture, v.picture[:1]) < len(v.picture) {
			t.Errorf("it played %q, and was told %v", v.picture, v.states)
		}
	}
}

func TestTimeSpentWaitingOutASilentTrackerDoesNotPutOffTheFirstPicture(t *testing.T) {
	v := newViewer(t, ann, bob, cat, dan)
	v.Now += time.Minute
	v.cover, v.noTracker = 1.3, true // too tight to go back for what was made before it came
	v.join(3).run(1500 * time.Millisecond)
	v.noTracker = false
	v.run(v.show.Format.Delay)
	v.wantUnbroken()
}

func TestASlowTrackerDoesNotPutOffTellingANewcomerThatNothingReachesIt(t *testing.T) {
	v := newViewer(t)
	v.noTracker = true
	v.join(10).run(2400 * time.Millisecond)
	v.noTracker = false
	v.run(2400 * time.Millisecond)
	v.wantState(mesh.Queued)
}
