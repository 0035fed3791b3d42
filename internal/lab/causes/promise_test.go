package causes

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheGuardHoldsAScenarioToThePromiseWhateverItsBaselineSays(t *testing.T) {
	bad := mesh{version: 1, failing: map[string]float64{"calm/2": 0.6}}
	v := guard(t, bad, bad)
	if len(v.Worse) > 0 || len(v.Broken) != 1 || !strings.HasPrefix(v.Broken[0], "calm/2 fails in") {
		t.Errorf("got %+v", v)
	}
}

func TestTheGuardDoesNotFailByAFailureTooRareToHaveBeenSeen(t *testing.T) {
	rare := map[string]float64{"calm/0": unseen, "calm/1": unseen, "calm/2": unseen, "calm/3": unseen}
	for version := range uint64(50) {
		if v := guard(t, mesh{}, mesh{version: version, failing: rare}); len(v.Worse)+len(v.Broken) > 0 {
			t.Errorf("version %d: %+v", version, v)
		}
	}
}

func TestAFailureMustNameItsBugAndABugMustFail(t *testing.T) {
	set := madeUp(t)
	m := mesh{version: 1, failing: map[string]float64{"calm/1": 0.2, "rush/0": 0.9, "restart/0": 0.05}}
	results := m.results(t, set)
	if err := results.Search(t.Context(), set, m.run); err != nil {
		t.Fatal(err)
	}
	wrong := results.Mislabelled(set)
	if len(wrong) != 2 || !strings.HasPrefix(wrong[0], "calm/1 breaks") || !strings.HasPrefix(wrong[1], "rush/1 no longer fails by example, in 96") {
		t.Errorf("got %q", wrong)
	}
}

func TestEachLossMustBeNamedWithItsFigures(t *testing.T) {
	set := madeUp(t)
	before := mesh{version: 1, failing: map[string]float64{"restart/0": 0.05}}.results(t, set)
	for want, after := range map[string]mesh{
		"`restart/0`: failed from": {version: 2, failing: map[string]float64{"restart/0": 0.5}},
		"`calm/1`: failed from 0 ": {version: 2, failing: map[string]float64{"calm/1": 0.1}},
		"`rush`: efficiency from":  {version: 2, lessOf: "rush", lessBy: 0.01},
	} {
		results := after.results(t, set)
		losses := Unnamed(set, before, results, want+" some other day")
		if !strings.Contains(fmt.Sprint(losses), want) {
			t.Errorf("want %q among %q", want, losses)
		}
		if left := Unnamed(set, before, results, strings.Join(losses, " It buys more.\n")); len(left) > 0 {
			t.Errorf("once they are named, %q are left", left)
		}
	}
	if losses := Unnamed(set, before, mesh{version: 2}.results(t, set), ""); len(losses) > 0 {
		t.Errorf("a gain was taken for %q", losses)
	}
}
