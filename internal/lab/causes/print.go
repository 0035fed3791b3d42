package causes

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// misleading is the greatest chance that a table marks anything as worse by luck, and also that it marks anything as better.
const misleading = 0.025

// Print writes a row for each cause, and for each scenario in which something is marked, or for every one if asked.
// Then come where the bytes went, and the faults.
func Print(w io.Writer, set Set, before, after Results, everyScenario bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "cause\truns")
	for _, m := range Measures {
		fmt.Fprint(table, "\t", m.Name)
	}
	fmt.Fprintln(table)
	for _, g := range set.Groups() {
		row, marked := set.row(g, g.Compare(before, after))
		if !g.isScenario() || everyScenario || marked {
			fmt.Fprintln(table, row)
		}
	}
	table.Flush()
	fmt.Fprintf(w, "\nEach cell is before > after. BETTER and WORSE are beyond chance: luck alone marks any cell in at most one table of %.0f.\n", 1/(2*misleading))

	for _, link := range []string{"audience", "origin", "blocks"} {
		printBytes(w, link, set, before, after)
	}
	printFaults(w, "before", before.Faults(set))
	printFaults(w, "after", after.Faults(set))
}

func (set Set) row(g Group, differences []Difference) (text string, marked bool) {
	text = g.Name
	if g.isScenario() {
		text = "  " + text
	}
	if len(differences) == 0 {
		return text + "\t0" + strings.Repeat("\t-", len(Measures)), true
	}
	text += fmt.Sprint("\t", differences[0].Runs)
	for _, d := range differences {
		text += "\t" + d.cell()
		if d.Chance < set.bar(g, misleading) {
			text += map[bool]string{true: " WORSE", false: " BETTER"}[d.Worse()]
			marked = true
		}
	}
	return text, marked
}

// cell shows the two means, or two counts of runs for a measure that has no fractions.
func (d Difference) cell() string {
	scale := 1.0
	if d.Measure.digits == 0 {
		scale = float64(d.Runs)
	}
	return fmt.Sprintf("%.*f > %.*f", d.Measure.digits, d.Before*scale, d.Measure.digits, d.After*scale)
}

var bytesTitles = map[string]string{
	"audience": "% of the audience's upload",
	"origin":   "% of the origin's upload",
	"blocks":   "% of the blocks sent",
}

func printBytes(w io.Writer, link string, set Set, before, after Results) {
	old, fresh := Group{Set: set}.pairs(before, after)
	all := meanBytes(slices.Concat(old, fresh))
	maps.DeleteFunc(all, func(kind string, _ float64) bool { return !strings.HasPrefix(kind, link) })
	kinds := slices.Sorted(maps.Keys(all))
	slices.SortStableFunc(kinds, func(a, b string) int { return int(math.Round(100 * (all[b] - all[a]))) })

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n", bytesTitles[link])
	for _, kind := range kinds {
		fmt.Fprint(table, "\t", strings.TrimPrefix(kind, link+" "))
	}
	for _, g := range slices.DeleteFunc(set.Groups(), Group.isScenario) {
		old, fresh := g.pairs(before, after)
		xs, ys := meanBytes(old), meanBytes(fresh)
		fmt.Fprint(table, "\n", g.Name)
		for _, kind := range kinds {
			fmt.Fprintf(table, "\t%.1f > %.1f", xs[kind], ys[kind])
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// shownFaults is enough to begin with.
const shownFaults = 10

func printFaults(w io.Writer, side string, faults []string) {
	fmt.Fprintf(w, "\nViolations and unfinished runs %s: %d\n", side, len(faults))
	for _, fault := range faults[:min(len(faults), shownFaults)] {
		fmt.Fprintln(w, " ", fault)
	}
}
