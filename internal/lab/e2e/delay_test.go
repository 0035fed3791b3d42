//go:build netns

package e2e

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/rig"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

var (
	staged     = flag.String("scenario", "rtc-camera", "the one to stage with real viewers")
	stagedSize = flag.Int("homes", 64, "the size of its audience")
	stagedTabs = flag.Int("tabs", 4, "how many of those use Chromium")
	stagedSeed = flag.Int64("seed", 1, "its draw")
	stagedMbps = flag.Float64("origin-mbps", 12, "its origin's upload")
)

const (
	// kinderBy is by how much the simulator's efficiency may be over the real one.
	kinderBy = 0.02
	// beyondDelay is how much longer than the delay it may be from the camera to the screen, with the segments of low_delay.
	beyondDelay = 800 * time.Millisecond
)

func stagedPlan(t *testing.T) *scenario.Plan {
	s, err := scenario.Load(*staged, scenario.Overrides{Viewers: stagedSize, Seed: stagedSeed})
	if err != nil {
		t.Fatal(err)
	}
	s.Origin.UploadMbps = *stagedMbps
	return s.Plan()
}

func TestAStagedAudience(t *testing.T) {
	startInternet(t)
	plan := stagedPlan(t)
	t.Run("FaresAsItsSimulationDoes", func(t *testing.T) {
		simulated, err := sim.Run(t.Context(), plan.Scenario, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		want := score.Of(simulated.Record).Figures
		got, _ := stage(t, plan, false)
		for _, name := range []string{"efficiency", "efficiency_worst_10s", "base_on_time", "switches_per_min", "join_p50_s"} {
			t.Logf("%-20s %7.3f, and %7.3f in the simulator", name, got[name], want[name])
		}
		if got["efficiency"] < want["efficiency"]-kinderBy {
			t.Errorf("the simulator is the kinder, by over %v", kinderBy)
		}
	})
	t.Run("SeesTheCameraSoon", func(t *testing.T) {
		got, behind := stage(t, plan, true)
		t.Logf("efficiency %.3f, base on time %.5f, %.1f switches a minute", got["efficiency"], got["base_on_time"], got["switches_per_min"])
		t.Logf("from camera to screen: median %.2f s, worst %.2f s", quantile(behind, 0.5), slices.Max(behind))
		if limit := plan.Format().Delay + beyondDelay; slices.Max(behind) > limit.Seconds() {
			t.Errorf("that is over %v", limit)
		}
	})
}

// stage plays a plan's arrivals and departures with real processes, each behind the links that the plan gives it. The
// stream is noise at exactly the ladder's rates, or else a camera. It returns the score, and the ages of the camera's pictures in the tabs.
func stage(t *testing.T, plan *scenario.Plan, filmed bool) (score.Figures, []float64) {
	b := startStaged(t, plan, filmed)
	homes, viewers := make([]*home, len(plan.Audience)), make([]*viewer, len(plan.Audience))
	for i, v := range plan.Audience {
		homes[i] = connect(t, 1+i, int(v.Rates[0].Upload/mesh.Kbps), v.RTT, homeBuffer)
		shape(t, nil, fmt.Sprint("home", 1+i), int(v.Rates[0].Download/mesh.Kbps), homeBuffer)
	}
	var steps []rig.Step
	var tabs []*browser
	began := time.Now().Add(warmUp)
	for i, v := range plan.Audience {
		if len(tabs) < *stagedTabs && v.Exit == scenario.Stays && i >= plan.Viewers/2 {
			tabs = append(tabs, homes[i].browse(b.link, began.Add(v.Join)))
			viewers[i] = &tabs[len(tabs)-1].viewer
			continue
		}
		steps = append(steps, rig.Step{At: v.Join, Do: func() { viewers[i] = b.watch(append(slices.Clip(homes[i].computer), "env", "GOMAXPROCS=1")) }},
			rig.Step{At: v.Leave, Do: func() { viewers[i].Kill() }})
	}
	rig.Perform(began, steps)
	figures := score.Of(recordOf(plan, began, viewers)).Figures
	if n := figures["viewers_under_99"]; n > 0 {
		t.Errorf("%v viewers had under 99%% of the base", n)
	}
	if !filmed {
		return figures, nil
	}
	return figures, judge(t, tabs, began.Add(time.Duration(plan.ScoreFromS)*time.Second), began.Add(plan.Duration())).behind
}

func startStaged(t *testing.T, plan *scenario.Plan, filmed bool) *broadcast {
	origin, f := connectOrigin(t, plan).router, plan.Format()
	b := newBroadcast(t, f.Ladder, 0)
	b.format, b.filmed = f, filmed
	b.command = slices.Concat(origin, []string{program, "origin", "--data", t.TempDir(), "--listen", originIP + ":8080"})
	for name, value := range map[string]any{
		"ICE": stunServer, "PAGE": hostPage(t), "SYNTHETIC": !filmed, "UPLOAD_MBPS": fmt.Sprintf("%.3f", plan.Origin.UploadMbps),
		"SEGMENT_MS": f.Segment.Milliseconds(), "DELAY_MS": f.Delay.Milliseconds(),
	} {
		b.env = append(b.env, fmt.Sprintf("LAYERMESH_ORIGIN_%s=%v", name, value))
	}
	if b.start(); filmed {
		b.film(origin)
	}
	return b
}

// recordOf has only what the figures need. The bytes that were played are checked by [broadcast.audit].
func recordOf(plan *scenario.Plan, began time.Time, viewers []*viewer) *record.Record {
	r, f, dues := &record.Record{Scenario: plan.Scenario}, plan.Format(), map[uint32]time.Duration{}
	since := func(ms int64) time.Duration { return time.UnixMilli(ms).Sub(began) }
	for i, v := range viewers {
		line := record.NewRecorder(&plan.Audience[i])
		for _, l := range v.Since(began) {
			if p := l.Play; p != nil {
				if line.Play(since(l.AtMs), p.Seq, p.Layers, 0); p.Layers > 0 && p.DueMs > 0 {
					dues[p.Seq] = since(p.DueMs)
				}
			}
		}
		r.Viewers = append(r.Viewers, line.Finish(plan.Audience[i].Leave, record.Received{}))
	}
	var sizes []int
	for j := range f.Ladder {
		sizes = append(sizes, int((f.Rate(j+1)-f.Rate(j))*f.Segment.Seconds()))
	}
	for _, seq := range slices.Sorted(maps.Keys(dues)) {
		handed := record.Millis(dues[seq] - f.Delay)
		r.Segments = append(r.Segments, record.Segment{
			Seq: seq, HandedMs: handed, AnnouncedMs: handed, DueMs: record.Millis(dues[seq]), Bytes: sizes, CRC: make([]uint32, len(sizes)),
		})
	}
	return r
}
