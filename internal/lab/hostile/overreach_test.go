package hostile_test

import (
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

// tight is forty viewers at a delay of 3 s and a cover of 1.7, whose small origin restarts.
const tight = `
viewers = 43
ramp_s = 20
score_from_s = 35
duration_s = 60
stream = { segment_ms = 1000, delay_ms = 3000, layers_kbps = [400, 500, 700, 1000, 1400] }
origin = { upload_mbps = 1.8 }
network = { rtt_ms = [20, 120], wire = "webrtc", rates_known = false }
class = [
  { name = "mobile", share = 0.88, upload_mbps = [0.39, 0.7], download_mbps = [1.5, 12] },
  { name = "dsl", share = 0.05, upload_mbps = [1.3, 4.6], download_mbps = [6, 30] },
  { name = "liar", share = 0.07, upload_mbps = [10, 10], download_mbps = [100, 100], behaviour = "overreach" },
]
event = [{ at_s = 38, do = "origin_crash", for_s = 0.3 }]
`

// Known issue false-reach (hostile): At a delay of 4 s or less and a cover under about 1.8, a dishonest viewer can take a share
// of each of many parents' lanes, and be a root at the origin. In audiences of 40 to 120, one costs the others up to 4% of the base
// around a restart of the origin. Three or four cost up to a quarter, and a tenth at 2 s with no fault.

func TestAFewWhoOverstateTheirReachCannotTakeThePicture(t *testing.T) {
	if t.Parallel(); known.Bug(t, "false-reach", `the others had`) {
		return
	}
	s, err := scenario.Parse([]byte(tight))
	if err != nil {
		t.Fatal(err)
	}
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	got := score.Of(r.Record)
	if len(got.Violations) > 0 {
		t.Error(got.Violations)
	}
	if base := got.Figures["base_on_time"]; base < 0.99 {
		t.Errorf("the others had %.1f%% of the base", 100*base)
	}
}
