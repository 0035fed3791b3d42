//go:build !race

package sim

// Restarts of the origin that are longer than the score counts, and still within the delay.

import (
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/record"
)

// wantBacklog checks that the audience played 99% of the segments that were held back, and had 2 s left when they were announced.
func wantBacklog(t *testing.T, r *record.Record) {
	owed := map[uint32]bool{}
	for _, s := range r.Segments {
		if s.AnnouncedMs-s.HandedMs > 100 && s.DueMs-s.AnnouncedMs >= 2000 {
			owed[s.Seq] = true
		}
	}
	missed := len(owed) * len(r.Viewers)
	for _, v := range r.Viewers {
		for p := range v.Plays.All() {
			if owed[p.Seq] && p.Layers > 0 {
				missed--
			}
		}
	}
	if len(owed) == 0 || 100*missed > len(owed)*len(r.Viewers) {
		t.Errorf("viewers missed %d bases of a backlog of %d segments", missed, len(owed))
	}
}

func TestSimulatedRestartOfAnOriginThatFeedsEveryoneCostsNoBacklog(t *testing.T) {
	t.Parallel()
	onSeeds(t, "restart-unshared", 2, wantBacklog)
}

func TestSimulatedRestartOfTheOriginCostsATightMeshNoBacklog(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "base-205", `viewers missed [1-9]`) {
		onSeeds(t, "restart-tight", 1, wantBacklog)
	}
}
