package dashboard

import (
	"encoding/json"
	"fmt"
	"math"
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
	signed.Format.Ladder, signed.Run.Adds = []int{400, 1, 2000, 400}, 1<<3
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

func TestTheRatesAreThoseOfTheVideoOnScreen(t *testing.T) {
	d := New()
	s := Snapshot{
		Status: OnAir, Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 1, 2400}},
		Census: tracker.Census{Audience: 10, Reports: 10, Layers: [9]int{1: 2, 3: 8}},
	}
	air := func(seconds, base, top int) point {
		for range seconds {
			s.At, s.Seq = s.At+time.Second, s.Seq+1
			key := int(s.Seq%2)*2 - 1 // every other segment has a key frame
			var m stream.Manifest
			m.Format, m.Due, m.Sizes = s.Format, s.At+s.Format.Delay, []int{125 * base, 0, 125 * (top + key*top/5)}
			d.Signed(&m)
			d.Record(s)
		}
		return d.history[len(d.history)-1]
	}
	for _, c := range []struct {
		name               string
		seconds, base, top int
		shown, carried     float64
	}{
		{"a still picture", 30, 60, 200, 0.2*60 + 0.8*200, 60 + 0.8*201},
		{"play that is yet to be shown", 7, 400, 2400, 0.2*60 + 0.8*200, 60 + 0.8*201},
		{"play", 9, 400, 2400, 0.2*400 + 0.8*2400, 400 + 0.8*2401},
	} {
		p := air(c.seconds, c.base, c.top)
		if math.Abs(p.Shown/125-c.shown) > 1 || math.Abs(p.Carried/125-c.carried) > 1 || math.Abs(p.Watched/125-10*c.shown) > 1 {
			t.Errorf("%s: %+v, and %v watched", c.name, p.picture, p.Watched)
		}
		metrics := request(d, "GET", "/metrics", "none").Body.String()
		for _, want := range []string{fmt.Sprint("played_bytes_per_second ", math.Round(1250*c.carried)), `rendition_bytes_per_second{rendition="2"} 300000`} {
			if !strings.Contains(metrics, "\nlayermesh_"+want+"\n") {
				t.Errorf("%s: the metrics lack %s", c.name, want)
			}
		}
	}
}
