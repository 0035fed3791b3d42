package causes

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// everything names the group that has every run.
const everything = "all"

// Group is runs that are judged together: those of one scenario, of one cause, or all.
type Group struct {
	Name string
	Set  Set
}

// Groups returns each cause followed by its scenarios, and last the whole set.
func (set Set) Groups() (groups []Group) {
	causes := set.Causes()
	for _, cause := range causes {
		members, _ := set.Only(cause) // it is one of the set's own
		groups = append(groups, Group{cause, members})
		for _, s := range members {
			groups = append(groups, Group{s.Name, Set{s}})
		}
	}
	if len(causes) > 1 {
		groups = append(groups, Group{everything, set})
	}
	return groups
}

// isScenario reports whether the group's runs differ only in their seeds.
func (g Group) isScenario() bool { return g.Name == g.Set[0].Name }

// Difference is how one measure of a group moved.
type Difference struct {
	Group         Group
	Measure       Measure
	Runs          int
	Before, After float64 // means
	// Chance is how likely luck alone was to move the runs so far, in the way that the mean went.
	Chance float64
}

// Worse reports whether the mean went the wrong way.
func (d Difference) Worse() bool { return (d.After-d.Before)*d.Measure.worse > 0 }

// matters reports whether the mean moved by more than the measure's margin.
func (d Difference) matters() bool { return math.Abs(d.After-d.Before) > d.Measure.margin }

func (d Difference) String() string {
	return fmt.Sprintf("%s: %s went from %.4g to %.4g in %d runs, with a chance of %.1g", d.Group.Name, d.Measure.Name, d.Before, d.After, d.Runs, d.Chance)
}

// Compare returns a difference for each measure. A cause's runs are paired by scenario and seed.
// One scenario's are pooled, and set against all that there are from before.
func (g Group) Compare(before, after Results) (differences []Difference) {
	old, fresh := g.pairs(before, after)
	chance := pairedChance
	if g.isScenario() {
		old, chance = slices.DeleteFunc(slices.Clone(before[g.Name].Runs), unfinished), pooledChance
	}
	if len(fresh) == 0 {
		return nil
	}
	for i, m := range Measures {
		xs, ys := column(old, i), column(fresh, i)
		d := Difference{Group: g, Measure: m, Runs: len(ys), Before: stat.Mean(xs, nil), After: stat.Mean(ys, nil), Chance: 1}
		if d.After < d.Before {
			floats.Scale(-1, xs)
			floats.Scale(-1, ys)
		}
		if d.After != d.Before {
			d.Chance = chance(xs, ys)
		}
		differences = append(differences, d)
	}
	return differences
}

// pairs returns the group's runs that both programs finished.
func (g Group) pairs(before, after Results) (old, fresh []Run) {
	for _, s := range g.Set {
		xs, ys := before.runs(s), after.runs(s)
		for i := range min(len(xs), len(ys)) {
			if !unfinished(xs[i]) && !unfinished(ys[i]) {
				old = append(old, xs[i])
				fresh = append(fresh, ys[i])
			}
		}
	}
	return old, fresh
}

func unfinished(r Run) bool { return r.Figures == nil }

func column(runs []Run, measure int) []float64 {
	xs := make([]float64, len(runs))
	for i, run := range runs {
		xs[i] = run.Figures[measure]
	}
	return xs
}

// bar returns the chance under which a group's difference counts, so that luck moves any difference of the set that far,
// in one direction, with at most the given chance. The causes share half of it, and the scenarios the rest (Bonferroni's rule).
func (set Set) bar(g Group, overall float64) float64 {
	groups := len(set.Causes()) + 1
	if g.isScenario() {
		groups = len(set)
	}
	return overall / 2 / float64(groups*len(Measures))
}
