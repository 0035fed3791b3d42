//go:build !race

package explore

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

func TestSimulatedViewersDoNotSayThatTheyArePlayingThroughARunOfSkips(t *testing.T) {
	for drawn, seed := range map[int64]int64{5101629: 4, 5100196: 5100196} {
		s := Draw(drawn)
		s.Seed = seed
		r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		for _, v := range r.Viewers {
			if n := longestRunWhilePlaying(v, s.Stream.SegmentMs); n > 3 {
				t.Errorf("seed %d: viewer %d said that it was playing through %d skips", drawn, v.ID, n)
			}
		}
	}
}

// longestRunWhilePlaying counts a burst of skips, as after a freeze, as one.
func longestRunWhilePlaying(v *record.Viewer, segmentMs float64) (longest int) {
	run, last, states := 0, 0.0, v.States
	for p := range v.Plays.All() {
		at := float64(p.AtMs)
		for len(states) > 1 && states[1].AtMs <= at {
			states = states[1:]
		}
		if said := states[0].State; p.Layers > 0 || said != mesh.Playing && said != mesh.BaseOnly {
			run = 0
		} else if at-last > segmentMs/2 {
			run, last = run+1, at
		}
		longest = max(longest, run)
	}
	return longest
}

// Known issue base-412 (base): In a mesh with strict NATs, a few liars and upload for the base eight times over, a viewer or
// two can be told that there is no room. It was seen in one simulated run of 66.

// This audience has strict NATs and a few liars, and upload for the base eight times over.
func TestSimulatedHowOftenViewersAreToldThatARichMeshHasNoRoom(t *testing.T) {
	if (known.Rate{Bug: "base-412", Symptom: `told that there is no room`, Failed: 0, Of: 60, Few: 6}).Holds(t) {
		return
	}
	s := Draw(5100218)
	s.Seed = known.Seed()
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	cover := score.Of(r.Record).Figures["cover_min"]
	for id, o := range r.Outcomes {
		if cover > 4 && o.Line.Behaviour == scenario.Honest && o.Stats.Changes[status.NoRoom] > 0 {
			t.Errorf("viewer %d was told that there is no room, at a cover of %.1f", id, cover)
		}
	}
}
