package causes

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

const (
	// falseAlarm is the greatest chance that luck fails one look of the guard. It has two.
	falseAlarm = 0.001
	// firstLook is the part of each scenario's seeds that is always run.
	firstLook = 1.0 / 5
	// A group gets a second look, on all of its seeds, if luck would do as badly with less than this chance.
	suspectScenario = 0.02
	suspectCause    = 0.002
)

// Verdict is what the guard found.
type Verdict struct {
	Runs          int
	Faults        []string
	Worse, Better []Difference // beyond chance, and beyond the measure's margin
	Broken        []string     // scenarios that must hold the promise of the base, and do not
	Gone          []string     // scenarios that often failed, and now never do, beyond chance
}

// Guard holds a program to a baseline and to the promise of the base, at a fraction of the cost of a comparison.
// It makes a few runs of each scenario, and the rest only where those look worse, or look as if a bug has gone.
func Guard(ctx context.Context, set Set, baseline Results, run Runner) (Verdict, error) {
	if lacks := baseline.Lacks(set); len(lacks) > 0 {
		return Verdict{}, fmt.Errorf("the baseline is out of date; run scripts/compare --save baseline --only %s", strings.Join(lacks, ","))
	}
	results, first := Results{}, set.Scaled(firstLook)
	if err := results.Fill(ctx, first, run, nil); err != nil {
		return Verdict{}, err
	}
	var differences []Difference
	for _, g := range first.Groups() {
		differences = append(differences, g.Compare(baseline, results)...)
	}
	suspects := slices.DeleteFunc(set.Groups(), func(g Group) bool {
		return !slices.ContainsFunc(differences, func(d Difference) bool { return d.Group.Name == g.Name && d.suspect() })
	})
	v := set.verdict(differences, results)
	for _, batch := range cheapestFirst(suspects) {
		if len(v.Faults)+len(v.Worse) > 0 {
			break
		}
		if err := results.Fill(ctx, set.within(batch), run, nil); err != nil {
			return Verdict{}, err
		}
		for _, g := range batch {
			differences = slices.DeleteFunc(differences, func(d Difference) bool { return d.Group.Name == g.Name })
			differences = append(differences, g.Compare(baseline, results)...)
		}
		v = set.verdict(differences, results)
	}
	if len(v.Faults)+len(v.Worse) > 0 {
		return v, nil
	}
	broken, err := results.broken(ctx, set, run)
	v = set.verdict(differences, results)
	v.Broken = broken
	return v, err
}

// cheapestFirst divides groups into scenarios, causes and the whole set, so that a clear loss is found without running everything.
func cheapestFirst(groups []Group) (batches [3][]Group) {
	for _, g := range groups {
		batch := 1
		if g.isScenario() {
			batch = 0
		} else if g.Name == everything {
			batch = 2
		}
		batches[batch] = append(batches[batch], g)
	}
	return batches
}

// within returns the scenarios that are in any of some groups.
func (set Set) within(groups []Group) Set {
	return slices.DeleteFunc(slices.Clone(set), func(s Scenario) bool {
		return !slices.ContainsFunc(groups, func(g Group) bool { return g.has(s) })
	})
}

func (g Group) has(s Scenario) bool {
	return slices.ContainsFunc(g.Set, func(member Scenario) bool { return member.Name == s.Name })
}

// suspect reports whether a difference at the first look is worth more runs.
func (d Difference) suspect() bool {
	if d.Group.isScenario() {
		return d.Chance < suspectScenario && (d.Worse() && d.matters() || d.cured())
	}
	return d.Chance < suspectCause && d.Worse() && d.matters()
}

// cured reports whether a scenario failed in most runs, and now does in none.
func (d Difference) cured() bool {
	return d.Group.isScenario() && d.Measure.Name == failedRuns && d.Before >= 0.5 && d.After == 0
}

func (set Set) verdict(differences []Difference, results Results) Verdict {
	v := Verdict{Faults: results.Faults(set)}
	for _, sample := range results {
		v.Runs += len(sample.Runs)
	}
	for _, d := range differences {
		if d.cured() && d.Chance < promiseAlarm/float64(len(set)) {
			v.Gone = append(v.Gone, d.Group.Name)
		}
		switch {
		case !d.matters() || d.Chance >= set.bar(d.Group, falseAlarm):
		case d.Worse():
			v.Worse = append(v.Worse, d)
		default:
			v.Better = append(v.Better, d)
		}
	}
	return v
}
