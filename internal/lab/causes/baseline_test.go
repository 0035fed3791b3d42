//go:build !race

package causes

import (
	"path/filepath"
	"testing"
)

func saved(t *testing.T) (Set, Results) {
	set, err := Saved()
	if err != nil {
		t.Fatal(err)
	}
	baseline, err := Read(filepath.Join(repository, Baseline))
	if err != nil {
		t.Fatal(err)
	}
	return set, baseline
}

func TestSimulatedMeshIsSafeAndNoWorseThanItsBaseline(t *testing.T) {
	set, baseline := saved(t)
	program, err := Build(t.Context(), repository, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	v, err := Guard(t.Context(), set, baseline, Program(program))
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("it took %d of the %d runs", v.Runs, set.Runs())
	for _, fault := range v.Faults {
		t.Error(fault)
	}
	for _, d := range v.Worse {
		t.Errorf("worse: %v", d)
	}
	if len(v.Worse) > 0 {
		t.Log("scripts/compare --only CAUSE shows more. If the loss buys something better, scripts/compare --save baseline says how to keep it.")
	}
	for _, broken := range v.Broken {
		t.Errorf("the promise of the base is broken: %s", broken)
	}
	for _, d := range v.Better {
		t.Logf("better: %v; scripts/compare --save baseline holds the mesh to that", d)
	}
	for _, name := range v.Gone {
		t.Errorf("%s no longer fails; remove its mark, and save the baseline", name)
	}
}

func TestEachScenarioOfTheBaselineHoldsThePromiseOrNamesItsBug(t *testing.T) {
	set, baseline := saved(t)
	for _, wrong := range baseline.Mislabelled(set) {
		t.Error(wrong)
	}
}
