//go:build !race

package sim

import (
	"fmt"
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// scoreExtra scores one of the extra scenarios, after a change to it.
func scoreExtra(t *testing.T, name string, change func(*scenario.Scenario)) *score.Score {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/extra/"+name+".toml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	change(s)
	r, err := Run(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	return score.Of(r.Record)
}

// However little gets through, and for however long, a viewer reports each deadline as it comes.
func TestSimulatedSkipsAreReportedOnTimeWhateverBefallsTheViewersLink(t *testing.T) {
	throttle := func(up, down float64) scenario.Event {
		return scenario.Event{Do: scenario.Throttle, UploadFactor: &up, DownloadFactor: &down}
	}
	for name, fault := range map[string]scenario.Event{
		"download of 50 to 200 kbps": throttle(1, 0.01),
		"download of 15 to 60 kbps":  throttle(1, 0.003),
		"download of 5 to 20 kbps":   throttle(1, 0.001),
		"download of 0.5 to 2 kbps":  throttle(1, 0.0001),
		"upload of 3 to 9 kbps":      throttle(0.003, 1),
		"upload of 1 to 3 kbps":      throttle(0.001, 1),
		"both ways":                  throttle(0.001, 0.001),
		"partition":                  {Do: scenario.Partition},
		"freeze":                     {Do: scenario.Pause},
	} {
		for _, wire := range []scenario.Wire{scenario.Plain, scenario.WebRTC} {
			for _, seconds := range []float64{30, 120} {
				t.Run(fmt.Sprint(name, " for ", seconds, " s on ", wire), func(t *testing.T) {
					t.Parallel()
					got := scoreExtra(t, "trickle", func(s *scenario.Scenario) {
						e := &s.Events[0]
						e.Do, e.UploadFactor, e.DownloadFactor, e.ForS = fault.Do, fault.UploadFactor, fault.DownloadFactor, seconds
						s.Network.Wire, s.DurationS = wire, 60+seconds
					})
					if got.Violations.Count() > 0 {
						t.Error(got.Violations)
					}
				})
			}
		}
	}
}
