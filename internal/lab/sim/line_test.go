//go:build !race

package sim

// An origin that may send 60 Mbps, on a line that carries less.

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/scenario"
)

// onLine runs an audience on three seeds. The line changes to so many Mbps at the given seconds, and is whole from 60 on.
// Nobody may skip more than so many segments, and the origin must be back to its stated upload by the end.
func onLine(t *testing.T, viewers int, line map[time.Duration]float64, mostSkips int) {
	onLineWith(t, viewers, false, line, mostSkips)
}

// onLineWith is onLine for an audience that may share nothing.
func onLineWith(t *testing.T, viewers int, keepsUpload bool, line map[time.Duration]float64, mostSkips int) {
	line[60] = 60
	for seed := int64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint(viewers, "-", seed), func(t *testing.T) {
			t.Parallel()
			onLineOnce(t, seed, viewers, keepsUpload, line, mostSkips)
		})
	}
}

func onLineOnce(t *testing.T, seed int64, viewers int, keepsUpload bool, line map[time.Duration]float64, mostSkips int) {
	s, err := scenario.Load("testdata/base/origin-line.toml", scenario.Overrides{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	s.Viewers = viewers
	for i := range s.Classes {
		s.Classes[i].KeepsUpload = keepsUpload
	}
	var upload float64
	r, err := Run(t.Context(), s, Options{Cores: 1, Observe: func(now time.Duration, c *Nodes) {
		if mbps, ok := line[now/time.Second]; ok {
			c.Broadcaster.SetLine(mbps * mesh.Mbps)
		}
		upload = c.Broadcaster.Seeding().Upload
	}})
	if err != nil {
		t.Fatal(err)
	}
	if upload != s.OriginUpload() {
		t.Errorf("the origin still keeps to %.1f Mbps", upload/mesh.Mbps)
	}
	for _, v := range r.Viewers {
		skips, pictures := 0, 0
		for p := range v.Plays.All() {
			if p.Layers == 0 {
				skips++
			} else {
				pictures++
			}
		}
		if skips > mostSkips || pictures < 80 {
			t.Fatalf("viewer %d skipped %d segments, and played %d", v.ID, skips, pictures)
		}
	}
}

func TestSimulatedOriginWhoseLineFallsKeepsTheBase(t *testing.T) {
	t.Parallel()
	onLine(t, 24, map[time.Duration]float64{20: 20, 30: 10, 40: 5}, 0)
}

func TestSimulatedHowOftenThatFallCostsAHundredViewersTheBase(t *testing.T) {
	if (known.Rate{Bug: "base-20", Symptom: `skipped [1-3] segments`, Failed: 2, Of: 40, Few: 3}).Holds(t) {
		return
	}
	onLineOnce(t, known.Seed(), 100, false, map[time.Duration]float64{20: 20, 30: 10, 40: 5, 60: 60}, 0)
}

func TestSimulatedOriginOnANarrowLineFromTheStartKeepsTheBase(t *testing.T) {
	t.Parallel()
	onLine(t, 100, map[time.Duration]float64{1: 5}, 0)
}

func TestSimulatedFallOfTheOriginsLineToATwelfthCostsLessThanADelay(t *testing.T) {
	t.Parallel()
	onLine(t, 100, map[time.Duration]float64{30: 5}, 7)
}

func TestSimulatedFallOfTheOriginsLineToATwelfthCostsNoBase(t *testing.T) {
	t.Parallel()
	onLine(t, 100, map[time.Duration]float64{30: 5}, 0)
}

func TestSimulatedOriginThatFeedsEveryoneIsNotCutBelowTheirBase(t *testing.T) {
	t.Parallel()
	onLineWith(t, 24, true, map[time.Duration]float64{30: 15}, 0)
	onLineWith(t, 24, true, map[time.Duration]float64{30: 5, 34: 60}, 2)
}

// Four of the five layers fit on the line that is left.
func TestSimulatedHowOftenTwoViewersOnASlightlySlowLinePlayLessThanFits(t *testing.T) {
	if (known.Rate{Bug: "base-114", Symptom: `falls short: quality`, Failed: 5, Of: 40, Few: 3}).Holds(t) {
		return
	}
	s, err := scenario.Load("testdata/base/two-viewers.toml", scenario.Overrides{Seed: new(known.Seed())})
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Cores: 1, Observe: func(now time.Duration, c *Nodes) {
		if now/time.Second == 1 {
			c.Broadcaster.SetLine(s.OriginUpload() * 6 / 7)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	wantTargets(t, r.Record, "quality>=0.8")
}
