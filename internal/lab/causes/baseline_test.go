//go:build !race

package causes

import (
	"path/filepath"
	"testing"
)

func TestSimulatedMeshIsSafeAndNoWorseThanItsBaseline(t *testing.T) {
	set, err := Saved()
	if err != nil {
		t.Fatal(err)
	}
	baseline, err := Read(filepath.Join(repository, Baseline))
	if err != nil {
		t.Fatal(err)
	}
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
		t.Log("scripts/compare --only CAUSE shows more. If the loss buys something better, keep it with scripts/compare --save baseline.")
	}
	for _, d := range v.Better {
		t.Logf("better: %v; scripts/compare --save baseline holds the mesh to that", d)
	}
	for _, name := range v.Gone {
		t.Logf("BUG GONE? %s no longer fails; if it is mended, save the baseline, and remove its known issue", name)
	}
}
