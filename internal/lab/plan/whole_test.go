//go:build whole

package plan

import (
	"flag"
	"math"
	"strings"
	"testing"

	"layermesh/internal/core/ladder"
)

var wholeViewers = flag.Int("viewers", 3000, "the size of each audience")

// whole simulates everyone, with none of a plan's short cuts: the real origin and no other tracker, the ladder that a match
// begins with, and time to settle from there.
func whole(t *testing.T, q Question) *Answer {
	p, err := begin(q)
	if err != nil {
		t.Fatal(err)
	}
	all := swarms(p.Audience, p.Broadcast)
	results := make([]measured, len(all))
	for i, s := range all {
		run := s.scenario(p.Audience, p.Broadcast, int(math.Round(s.viewers)), 7001)
		run.RampS, run.ScoreFromS, run.DurationS, run.Trackers.Count = 30, 100, 160, 0
		for j := range run.Events {
			run.Events[j].AtS, run.Events[j].OverS, run.Events[j].Share = 100, 60, churn
		}
		if first := ladder.First(); run.Stream.Follows() {
			run.Stream.LayersKbps = []float64{float64(first.Base), 1, float64(first.Top)}
		}
		if results[i], err = simulate(t.Context(), run, 1); err != nil {
			t.Fatal(err)
		}
	}
	p.conclude(all, [][]measured{results})
	return p
}

func covers(e Estimate, x float64) bool { return math.Abs(e.Value-x) <= e.Margin+1e-6 }

func TestPlansHoldForTheWholeAudience(t *testing.T) {
	for _, flags := range []string{
		"--audience match-day",
		"--audience phones",
		"--audience fibre",
		"--audience ideal --renditions-kbps 400,1200,2400",
		"--audience restricted --cdn-fill all",
		"--sharing 20 --cdn-fill base",
		"--sharing 10",
		"--sharing 20",
		"--as-is --renditions-kbps 800,1600,3000,6000 --sharing 33",
		"--as-is --renditions-kbps 3000",
	} {
		t.Run(strings.ReplaceAll(flags, "--", ""), func(t *testing.T) {
			t.Parallel()
			q := question(t, flags)
			q.Viewers = wholeViewers
			p, truth := ask(t, q), whole(t, q)
			t.Logf("samples of %d: picture %v and truly %.0f; GB %v and truly %.0f; no picture %.3f and truly %.3f", p.Sample.Viewers,
				p.Quality.PictureKbps, truth.Quality.PictureKbps.Value, p.Saving.GB, truth.Saving.GB.Value, p.Quality.NoPicture, truth.Quality.NoPicture)
			if !covers(p.Quality.PictureKbps, truth.Quality.PictureKbps.Value) || !covers(p.Saving.GB, truth.Saving.GB.Value) || p.CarriesBase != truth.CarriesBase {
				t.Error("the plan is wrong")
			}
		})
	}
}
