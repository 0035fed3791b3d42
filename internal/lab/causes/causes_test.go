package causes

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const repository = "../../.."

const tiny = `
viewers = 5
score_from_s = 10
duration_s = 30
stream = { segment_ms = 1000, delay_ms = 4000, layers_kbps = [100] }
origin = { upload_mbps = 2 }
network = { rtt_ms = [20, 120], wire = "webrtc" }
class = [{ name = "home", share = 1, upload_mbps = [1, 1], download_mbps = [9, 9] }]
`

// madeUp has four scenarios for each of three causes.
func madeUp(t *testing.T) Set {
	files := fstest.MapFS{}
	for _, cause := range []string{"calm", "restart", "rush"} {
		for i := range 4 {
			name, text := fmt.Sprint(cause, "/", i), tiny
			if buggy[name] > 0 {
				text += "# Fails by known issue example.\n"
			}
			files[name+".toml"] = &fstest.MapFile{Data: []byte(text)}
		}
	}
	set, err := Load(files, ".")
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// mesh stands in for a program. Each version deals other luck.
type mesh struct {
	version  uint64
	failing  map[string]float64 // the chance that a run fails, by scenario
	lessOf   string             // a cause whose efficiency is lower
	lessBy   float64
	violates string
}

func (m mesh) run(_ context.Context, s Scenario, seed int64) (Run, error) {
	name := fnv.New64()
	fmt.Fprint(name, s.Name, seed)
	audience, luck := rand.New(rand.NewPCG(name.Sum64(), 0)), rand.New(rand.NewPCG(name.Sum64(), m.version))
	efficiency := 0.8 + 0.05*audience.NormFloat64() + 0.005*luck.NormFloat64()
	if s.Cause() == m.lessOf {
		efficiency -= m.lessBy
	}
	run := Run{Figures: []float64{0, 0, 0, 0, rounded(efficiency), 1, 1, 1}, Bytes: map[string]float64{"origin blocks": 75}}
	if luck.Float64() < m.failing[s.Name] {
		run.Figures[0], run.Figures[1] = 1, rounded(luck.Float64())
	}
	if s.Name == m.violates && seed == 1 {
		run.Faults = []string{"wrong bytes"}
	}
	return run, nil
}

func (m mesh) results(t *testing.T, set Set) Results {
	r := Results{}
	if err := r.Fill(t.Context(), set, m.run, nil); err != nil {
		t.Fatal(err)
	}
	return r
}

var buggy = map[string]float64{"rush/0": 0.9, "rush/1": 0.3, "restart/0": 0.05}

func guard(t *testing.T, before, after mesh) Verdict {
	set := madeUp(t)
	v, err := Guard(t.Context(), set, before.results(t, set), after.run)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestTheGuardPassesAMeshThatOnlyDealsOtherLuck(t *testing.T) {
	const versions = 50
	runs := 0
	for version := range uint64(versions) {
		v := guard(t, mesh{version: version + 1, failing: buggy}, mesh{version: version + 2, failing: buggy})
		if len(v.Worse)+len(v.Better)+len(v.Faults)+len(v.Gone)+len(v.Broken) > 0 {
			t.Errorf("version %d: %+v", version, v)
		}
		runs += v.Runs
	}
	if all := madeUp(t).Runs(); runs/versions > all/4 {
		t.Errorf("it made %d of the %d runs on average", runs/versions, all)
	}
}

func TestTheGuardNamesWhatGotWorse(t *testing.T) {
	for want, after := range map[string]mesh{
		"calm/2: failed":      {version: 2, failing: map[string]float64{"calm/2": 0.7}},
		"restart: efficiency": {version: 2, lessOf: "restart", lessBy: 0.01},
	} {
		v := guard(t, mesh{version: 1}, after)
		if !strings.Contains(fmt.Sprint(v.Worse), want) {
			t.Errorf("want %q among %v", want, v.Worse)
		}
	}
}

func TestTheGuardStopsOnceItIsSure(t *testing.T) {
	v := guard(t, mesh{version: 1}, mesh{version: 2, failing: map[string]float64{"calm/0": 1, "calm/1": 1, "rush/0": 1}})
	if len(v.Worse) == 0 || v.Runs > madeUp(t).Runs()/2 {
		t.Errorf("it made %d runs, and found %v", v.Runs, v.Worse)
	}
}

func TestTheGuardLetsATrifleBy(t *testing.T) {
	if v := guard(t, mesh{version: 1}, mesh{version: 1, lessOf: "calm", lessBy: 0.001}); len(v.Worse) > 0 {
		t.Error(v.Worse)
	}
}

func TestOneViolationIsNeverChance(t *testing.T) {
	v := guard(t, mesh{version: 1}, mesh{version: 1, violates: "calm/3"})
	if want := []string{"layermesh sim scenarios/causes/calm/3.toml --seed 1: wrong bytes"}; !slices.Equal(v.Faults, want) {
		t.Errorf("got %q", v.Faults)
	}
}

func TestABugThatGoesAwayIsReported(t *testing.T) {
	v := guard(t, mesh{version: 1, failing: buggy}, mesh{version: 2})
	if !slices.Equal(v.Gone, []string{"rush/0"}) || len(v.Worse) > 0 || len(v.Better) == 0 {
		t.Errorf("got %+v", v)
	}
}

func TestABaselineOfOtherScenariosOrSeedsIsRefused(t *testing.T) {
	set := madeUp(t)
	for name, other := range map[string]Set{"other seeds": set.From(100), "too few": set.Scaled(0.5), "a scenario less": set[1:]} {
		_, err := Guard(t.Context(), set, mesh{}.results(t, other), mesh{}.run)
		if err == nil || !strings.Contains(err.Error(), "--save baseline --only calm/0") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestResultsSurviveBeingSaved(t *testing.T) {
	saved, path := mesh{version: 1, failing: buggy, violates: "rush/3"}.results(t, madeUp(t)), filepath.Join(t.TempDir(), "saved")
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	if read, err := Read(path); err != nil || !reflect.DeepEqual(read, saved) {
		t.Errorf("got %v, and %v", err, read)
	}
}

func TestTheTableMarksOnlyWhatIsBeyondChance(t *testing.T) {
	set := madeUp(t)
	before, after := mesh{version: 1, failing: buggy}, mesh{version: 2, lessOf: "calm", lessBy: 0.01}
	var table strings.Builder
	Print(&table, set, before.results(t, set), after.results(t, set), false)
	marks := map[string]string{}
	rows, _, _ := strings.Cut(table.String(), "\n\n")
	for row := range strings.Lines(rows) {
		fields := strings.Fields(row)
		marks[fields[0]] = strings.Join(slices.DeleteFunc(fields[1:], func(f string) bool { return f != "WORSE" && f != "BETTER" }), " ")
	}
	if marks["calm"] != "WORSE" || marks["restart"] != "" || marks["rush"] != "BETTER BETTER" || marks["rush/0"] != "BETTER BETTER" {
		t.Errorf("got\n%s", &table)
	}
}

func TestAProgramIsRunScoredAndAccountedFor(t *testing.T) {
	program, err := Build(t.Context(), repository, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	run, err := Program(program)(t.Context(), madeUp(t)[0], 1)
	if err != nil || len(run.Faults) > 0 {
		t.Fatal(err, run.Faults)
	}
	if want := []float64{0, 0, 0, 0, 1, 1}; !slices.Equal(run.Figures[:len(want)], want) {
		t.Errorf("five viewers with plenty scored %v", run.Figures)
	}
	for _, kind := range []string{"audience control", "origin blocks", "origin idle", "blocks played"} {
		if run.Bytes[kind] <= 0 {
			t.Errorf("no bytes went on %q: %v", kind, run.Bytes)
		}
	}
}

func TestAProgramThatDiesIsAFault(t *testing.T) {
	program := filepath.Join(t.TempDir(), "layermesh")
	if err := os.WriteFile(program, []byte("#!/bin/sh\necho 'panic: on purpose' >&2\nexit 2\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	run, err := Program(program)(t.Context(), madeUp(t)[0], 1)
	if err != nil || !unfinished(run) || !strings.Contains(fmt.Sprint(run.Faults), "panic: on purpose") {
		t.Errorf("got %+v and %v", run, err)
	}
}

func TestTheScenariosThatTheKnownIssuesNameExist(t *testing.T) {
	set, err1 := Saved()
	issues, err2 := os.ReadFile(filepath.Join(repository, "docs/known-issues.md"))
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	name := regexp.MustCompile("`((?:" + strings.Join(set.Causes(), "|") + ")/[^`]+)`")
	named := name.FindAllSubmatch(issues, -1)
	if len(named) == 0 {
		t.Error("they name none")
	}
	for _, m := range named {
		if _, err := set.Only(string(m[1])); err != nil {
			t.Error(err)
		}
	}
}
