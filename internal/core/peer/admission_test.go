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
	if v.cover = cover; cover <= 1 {
		v.refuses = onStandby
	}
	v.join(upload).run(20 * time.Second)
	return v
}

func TestASlowNewcomerToAFullMeshIsQueuedThenLetInUnasked(t *testing.T) {
	v := arriving(t, 0.5, 0.9)
	v.wantState(mesh.Queued)
	if s := v.Stats(); len(v.picture) > 0 || float64(s.FromPeers) > 20*v.show.Format.Rate(1)/2 {
		t.Errorf("while queued it played %q, and took %d bytes", v.picture, s.FromPeers)
	}

	v.cover, v.refuses = 10, nothing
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
	v.cover, v.refuses = 0.3, mostBlocks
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

// mostBlocks is what an overfull mesh has no upload for.
func mostBlocks(w wire.Want) bool { return w.Piece > 1 }

func TestANewcomerAsksForTheBaseOnStandbyUntilItHasAPlace(t *testing.T) {
	v, asked := newViewer(t, ann, bob, cat, dan), map[bool]int{}
	v.cover, v.refuses = 1.25, func(w wire.Want) bool {
		asked[w.Standby] += min(w.Piece, 1)
		return false
	}
	if v.join(-1).run(3 * time.Second); asked[true] == 0 || asked[false] > 0 {
		t.Errorf("at first it asked for %d blocks on standby, and %d others", asked[true], asked[false])
	}
	v.run(7 * time.Second)
	clear(asked)
	if v.run(3 * time.Second); asked[true] > 0 || asked[false] == 0 {
		t.Errorf("later it asked for %d blocks on standby, and %d others", asked[true], asked[false])
	}
}

// The patch is there from the start, since chance decides when the viewer comes back, and it cannot wait out what it has yet to see.
func TestAViewerBackFromTheQueueWaitsOutABadPatch(t *testing.T) {
	v := newViewer(t, ann, bob, cat, dan)
	v.cover, v.refuses = 1, onStandby
	patchEnds := v.live().Seq + 20 + 10
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq < patchEnds && seg.Seq%3 == 0 {
				return ^lastBlockOf(0)(seg)
			}
			return everything
		}
	}
	v.join(0.9).run(20 * time.Second)
	v.cover, v.refuses = 1.34, nothing
	v.run(40 * time.Second)
	v.wantUnbroken()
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

func TestViewersGiveUpTheirPlacesOnlyWhenTheMeshIsAsPoorAsTheirParentsSay(t *testing.T) {
	for _, said := range []float64{0.9, 0.6} {
		for who := range uint64(20) {
			v := amongGloomyParents(t, who, said, 1)
			v.run(time.Minute)
			v.wantUnbroken()
			v.refuses = mostBlocks
			v.run(12 * time.Second)
			v.wantReason(status.NoRoom)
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

func TestInATightMeshAViewerIsToldOnceItMissesMoreThanIsPromised(t *testing.T) {
	v := arriving(t, 0.9, 1.2)
	first := v.live().Seq + 2
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq == first || seg.Seq == first+20 {
				return ^lastBlockOf(0)(seg)
			}
			return everything
		}
	}
	for skips := 1; skips <= 2; skips++ {
		if v.run(20 * time.Second); v.Stats().Skipped != skips || slices.Contains(v.states, mesh.Queued) != (skips == 2) {
			t.Errorf("after %d skips it was told %v", v.Stats().Skipped, v.states)
		}
	}
}
