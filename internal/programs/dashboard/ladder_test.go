package dashboard

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
)

func TestTheLadderIsShownWithItsReason(t *testing.T) {
	d := New()
	var signed stream.Manifest
	signed.Run.Adds = 1 << 3
	d.Signed(&signed)
	s := Snapshot{
		Status: OnAir, Format: stream.Format{Segment: time.Second, Ladder: []int{400, 1, 2000, 400}},
		Census: tracker.Census{Audience: 12, Reports: 12, Layers: [9]int{2, 1, 0, 1, 8}},
		Ladder: ladder.Status{Why: ladder.Supply, Supply: 3100, Narrow: 0.1},
	}
	look := func() (state struct {
		Ladder ladderView
		Points []point
	}) {
		s.At += time.Second
		d.Record(s)
		if err := json.NewDecoder(request(d, "GET", "/state", "none").Body).Decode(&state); err != nil {
			t.Fatal(err)
		}
		return state
	}
	state := look()
	if v := state.Ladder; !slices.Equal(v.Renditions, []int{400, 2400}) || !slices.Equal(v.Shown, []int{400, 0, 2000, 2400}) ||
		!strings.Contains(v.Why, "viewers' uploads") || !strings.Contains(v.Why, "3.1 Mbps to each viewer, and 10%") {
		t.Errorf("got %+v", v)
	}
	if p := state.Points[0]; p.Shown != 125*(400+2000+8*2400)/10 || p.Carried != 125*(400+2401+8*2801)/10.0 {
		t.Errorf("the mean viewer has %+v", p.picture)
	}
	metrics := request(d, "GET", "/metrics", "none").Body.String()
	for _, want := range []string{`ladder_bound{by="supply"} 1`, `ladder_bound{by="limit"} 0`, `rendition_bytes_per_second{rendition="2"} 300000`, "mean_shown_bytes_per_second 270000"} {
		if !strings.Contains(metrics, "\nlayermesh_"+want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}

	s.Status = NoFeed
	unfed := look().Ladder
	s.Status, s.Ladder.Ignored = OnAir, true
	ignored := look().Ladder
	s.Fixed, s.Ladder = true, ladder.Status{}
	if fixed := look().Ladder; unfed.Bound != "unknown" || ignored.Bound != "encoder" || fixed.Bound != "fixed" {
		t.Errorf("with no feed: %+v\nwith an encoder that does not follow: %+v\nwith fixed rates: %+v", unfed, ignored, fixed)
	}
}
