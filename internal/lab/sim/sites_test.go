package sim

import (
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

func TestSimulatedOfficeDrawsFewCopiesAndKeepsItsBaseWhenItsImportersCrash(t *testing.T) {
	for _, name := range []string{"office", "office-alone"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/causes/sites/"+name+".toml", scenario.Overrides{})
			if err != nil {
				t.Fatal(err)
			}
			r, err := Run(t.Context(), s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			// With no labels, both draw over twice as much.
			if f := score.Of(r.Record).Figures; f["site_copies"] > 2.5 || f["site_copies_out"] > 2.5 || f["watchers_short"] > 0 || f["violations"] > 0 {
				t.Errorf("it scored %v", f)
			}
		})
	}
}
