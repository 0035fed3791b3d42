package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"layermesh/internal/lab/causes"
)

// refused is where runs are kept that could not become the baseline, so that they need not be made again.
const refused = "runs/refused-baseline.jsonl"

// save keeps what the baseline has of other scenarios, if only some were run.
func (c *command) save(ctx context.Context, set causes.Set, after *side) error {
	if c.Save != baseline {
		return after.results.Save(c.Save)
	}
	if lacks := after.results.Lacks(set); len(lacks) > 0 {
		return fmt.Errorf("the baseline is not saved, as %s lacks %s", after.name, strings.Join(lacks, ", "))
	}
	if after.program != "" {
		if err := after.results.Search(ctx, set, causes.Program(after.program)); err != nil {
			return err
		}
	}
	kept, err1 := causes.Read(causes.Baseline)
	journal, err2 := os.ReadFile(causes.LossJournal)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if objections := object(set, kept, after.results, string(journal)); len(objections) > 0 {
		return refuse(after.results, objections)
	}
	if len(c.Only) == 0 {
		clear(kept)
	}
	for _, s := range set {
		kept[s.Name] = after.results[s.Name]
	}
	return kept.Save(causes.Baseline)
}

// object returns the reasons why some results may not replace a baseline.
func object(set causes.Set, before, after causes.Results, journal string) []string {
	objections := append(after.Faults(set), after.Mislabelled(set)...)
	for _, loss := range causes.Unnamed(set, before, after, journal) {
		objections = append(objections, fmt.Sprintf("mend this loss, or say why it is kept in %s: %s", causes.LossJournal, loss))
	}
	return objections
}

func refuse(results causes.Results, objections []string) error {
	if err := os.MkdirAll(filepath.Dir(refused), 0o755); err != nil {
		return err
	}
	if err := results.Save(refused); err != nil {
		return err
	}
	const advice = "to save the same runs later, begin with scripts/compare baseline " + refused
	return fmt.Errorf("the baseline is not saved:\n  %s\n%s", strings.Join(objections, "\n  "), advice)
}
