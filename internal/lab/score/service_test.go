package score

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record/recordtest"
	"layermesh/internal/lab/scenario"
)

// A pause leaves a whole delay of segments out of the score. Pictures in those still end a run without one.
func TestPicturesInSegmentsLeftOutEndADarkRun(t *testing.T) {
	s, err := scenario.Parse([]byte(`
viewers = 4
score_from_s = 10
duration_s = 80
stream = { segment_ms = 1000, delay_ms = 8000, layers_kbps = [400] }
origin = { upload_mbps = 10 }
network = { rtt_ms = [20, 120] }
class = [{ name = "home", share = 1.0, upload_mbps = [2, 2], download_mbps = [20, 20] }]
event = [{ at_s = 40, do = "pause", share = 1.0, for_s = 1 }]
`))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name    string
		between int // layers played of segments 33 to 40, which are left out
		starved bool
	}{{"six dark, eight pictures, six dark", 1, false}, {"twenty dark", 0, true}} {
		r := recordtest.Make(s, func(_ *scenario.Viewer, seq uint32) int {
			switch {
			case seq >= 33 && seq <= 40:
				return c.between
			case seq >= 27 && seq <= 46:
				return 0
			}
			return 1
		})
		starved := false
		for _, v := range Of(r).Violations {
			starved = starved || v.Kind == Starved
		}
		if starved != c.starved {
			t.Errorf("%s: silently starved is %v, want %v", c.name, starved, c.starved)
		}
	}
}

func TestInATightMeshOnlyAWatcherWhoIsRefusedAPlaceIsExcused(t *testing.T) {
	s, err := scenario.Parse([]byte(`
viewers = 10
score_from_s = 10
duration_s = 60
stream = { segment_ms = 1000, delay_ms = 8000, layers_kbps = [400] }
origin = { upload_mbps = 1 }
network = { rtt_ms = [20, 120] }
class = [{ name = "home", share = 1.0, upload_mbps = [0.35, 0.35], download_mbps = [20, 20] }]
`))
	if err != nil {
		t.Fatal(err)
	}
	r := recordtest.Make(s, func(_ *scenario.Viewer, seq uint32) int {
		if seq >= 30 && seq < 35 {
			return -1
		}
		return 1
	})
	for i, state := range r.Viewers[0].States {
		r.Viewers[0].States[i].Failed = state.State == mesh.Queued
	}
	if o := Of(r).Outcomes; o[0].Missed != 5 || o[1].Missed != 0 {
		t.Errorf("one that skipped five in its place missed %d, and one that was refused a place %d", o[0].Missed, o[1].Missed)
	}
}
