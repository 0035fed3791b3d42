// Simulated minutes are ten times dearer under the race detector, and on one
// core have no races to show, so make test runs these apart.
//go:build !race

package sim

import (
	"cmp"
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// Each standard audience is played small and short, with its origin
// cut down so that the viewers still have to do the work.
func TestSimulatedAudiencesAreServedWell(t *testing.T) {
	for _, c := range []struct {
		scenario   string
		originMbps float64
		targets    []string
	}{
		{"cup-final", 12, []string{"efficiency>=0.90", "worst_1pct>=0.85", "switches_per_min<=4", "join_p99_s<=4"}},
		{"herd", 8, []string{"efficiency>=0.87", "upload_use_slow_half>=0.85"}},
		{"base-only", 2, []string{"efficiency>=0.72", "queued_share<=0.01"}},
		{"overload", 2, []string{"efficiency>=0.70", "evicted<=0", "queued_share>=0.05"}},
	} {
		t.Run(c.scenario, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(c.scenario, scenario.Overrides{Viewers: new(150)})
			if err != nil {
				t.Fatal(err)
			}
			s.Origin.UploadMbps, s.RampS, s.ScoreFromS, s.DurationS = c.originMbps, s.RampS/2, s.ScoreFromS*2/3, s.DurationS/2
			for i := range s.Events {
				s.Events[i].AtS /= 2
			}
			r, err := Run(t.Context(), s, Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			verdict := score.Of(r.Record)
			for _, text := range append(c.targets, "viewers_under_99<=0") {
				target, err := score.ParseTarget(text)
				if err == nil {
					err = verdict.Check(target)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// However little gets through, a viewer that is still connected owes each skip as it falls due.
func TestSkipsAreReportedOnTimeWhateverBefallsTheViewersLink(t *testing.T) {
	throttle := func(up, down float64) scenario.Event {
		return scenario.Event{Do: scenario.Throttle, UploadFactor: &up, DownloadFactor: &down}
	}
	for name, c := range map[string]struct {
		wire  scenario.Wire
		fault scenario.Event
	}{
		"download of 50 to 200 kbps":        {fault: throttle(1, 0.01)},
		"download of 15 to 60 kbps":         {fault: throttle(1, 0.003)},
		"download of 5 to 20 kbps":          {fault: throttle(1, 0.001)},
		"upload of 3 to 9 kbps":             {fault: throttle(0.003, 1)},
		"upload of 1 to 3 kbps":             {fault: throttle(0.001, 1)},
		"both ways":                         {fault: throttle(0.001, 0.001)},
		"partition":                         {fault: scenario.Event{Do: scenario.Partition}},
		"freeze":                            {fault: scenario.Event{Do: scenario.Pause}},
		"WebRTC, download of 15 to 60 kbps": {scenario.WebRTC, throttle(1, 0.003)},
		"WebRTC, upload of 3 to 9 kbps":     {scenario.WebRTC, throttle(0.003, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/extra/trickle.toml", scenario.Overrides{})
			if err != nil {
				t.Fatal(err)
			}
			e := &s.Events[0]
			e.Do, e.UploadFactor, e.DownloadFactor = c.fault.Do, c.fault.UploadFactor, c.fault.DownloadFactor
			s.Network.Wire = cmp.Or(c.wire, s.Network.Wire)
			r, err := Run(t.Context(), s, Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			if found := score.Of(r.Record).Violations; found.Count() > 0 {
				t.Error(found)
			}
		})
	}
}
