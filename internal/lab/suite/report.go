//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

const slowestShown = 15

// report prints what a run showed, with the failures last, and returns how many there were.
func report(w io.Writer, results []result) (failed int) {
	reportTimes(w, results)
	ran := map[[2]string]bool{}
	for _, r := range results {
		ran[[2]string{r.folder, r.test}] = ran[[2]string{r.folder, r.test}] || !r.skipped
	}
	passed := 0
	for _, r := range results {
		switch {
		case r.err != nil:
			failed++
		case !r.skipped:
			passed++
		case !ran[[2]string{r.folder, r.test}]:
			fmt.Fprintf(w, "skipped: %s\n", r.name)
		}
	}
	for _, r := range results {
		if r.err != nil {
			fmt.Fprintf(w, "\nFAILED: %s: %v\n    %s\n", r.name, r.err, strings.ReplaceAll(strings.TrimSpace(r.output), "\n", "\n    "))
		}
	}
	fmt.Fprintf(w, "\n%d passed, %d failed\n", passed, failed)
	return failed
}

func reportTimes(w io.Writer, results []result) {
	fmt.Fprintln(w, "\nThe slowest:")
	slowest := slices.SortedFunc(slices.Values(results), func(a, b result) int { return cmp.Compare(b.took.seconds, a.took.seconds) })
	for _, r := range slowest[:min(slowestShown, len(slowest))] {
		fmt.Fprintf(w, "%5.0f s on %4.1f cores  %s\n", r.took.seconds, r.took.cores, r.name)
	}
	fmt.Fprintln(w)
	for _, k := range kinds {
		var tests int
		var cpu, end float64
		for _, r := range results {
			if r.kind == k {
				tests++
				cpu += r.took.seconds * r.took.cores
				end = r.ended.Sub(results[0].ended).Seconds()
			}
		}
		fmt.Fprintf(w, "%s: %d tests used %.0f core-seconds, and ended after %.0f s\n", k.name, tests, cpu, end)
	}
}
