package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/lab/causes"
)

func TestAWorseBaselineIsSavedOnlyOnceTheJournalNamesTheLoss(t *testing.T) {
	const scenario, worse = "calm/far", "worse.jsonl"
	results, err := causes.Read(filepath.Join("../../../..", causes.Baseline))
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	err = errors.Join(
		os.MkdirAll(filepath.Dir(causes.Baseline), 0o755), os.MkdirAll(filepath.Dir(causes.LossJournal), 0o755),
		results.Save(causes.Baseline), os.WriteFile(causes.LossJournal, nil, 0o644),
	)
	efficiency := slices.IndexFunc(causes.Measures, func(m causes.Measure) bool { return m.Name == "efficiency" })
	for _, run := range results[scenario].Runs {
		run.Figures[efficiency] = 0.1
	}
	if err := errors.Join(err, results.Save(worse)); err != nil {
		t.Fatal(err)
	}
	save := func(from string) (saved bool, err error) {
		c := command{Before: baseline, After: from, Only: []string{scenario}, FromSeed: 1, Times: 1, Save: baseline}
		err = c.run(t.Context(), io.Discard, io.Discard)
		now, unread := causes.Read(causes.Baseline)
		if unread != nil || len(now) != len(results) {
			t.Fatalf("the baseline has %d scenarios of %d: %v", len(now), len(results), unread)
		}
		return now[scenario].Runs[0].Figures[efficiency] == 0.1, err
	}
	saved, refusal := save(worse)
	if saved || refusal == nil || !strings.Contains(refusal.Error(), "`calm/far`: efficiency from") {
		t.Fatalf("saved is %t, with %v", saved, refusal)
	}
	if err := os.WriteFile(causes.LossJournal, []byte(refusal.Error()), 0o644); err != nil {
		t.Fatal(err)
	}
	if saved, err := save(refused); !saved || err != nil {
		t.Errorf("saved is %t, with %v", saved, err)
	}
}
