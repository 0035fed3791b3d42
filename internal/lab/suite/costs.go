//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	// costsFile guides the order of the tests and how many run at once. It never decides which run.
	costsFile = "internal/lab/suite/costs.txt"
	// worthRecording is the seconds below which a test is left out of it, and brief is what those take on average.
	worthRecording, brief = 1.0, 0.2
	// unknownRank places a test with no record among those of so many seconds: it is either brief, or new and perhaps long.
	unknownRank = 45
)

// cost is how long a job took, and how many cores it used on average.
type cost struct{ seconds, cores float64 }

func (c cost) rank() float64 {
	if c.seconds == 0 {
		return unknownRank
	}
	return c.seconds
}

// costs holds them by the job's name.
type costs map[string]cost

func (all costs) of(name string) cost {
	if c, ok := all[name]; ok {
		return c
	}
	return cost{cores: 0.5}
}

func readCosts() (costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(string(text)) {
		name, figures, _ := strings.Cut(line, ":")
		var c cost
		if _, err := fmt.Sscanf(figures, "%f s on %f cores", &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		all[name] = c
	}
	return all, nil
}

// write adds the results of a run to the record.
func (all costs) write(results []result) error {
	for _, r := range results {
		c := r.took
		if r.kind == computation { // which goes as fast as the cores that it happens to get
			c = cost{c.seconds * c.cores, 1}
		}
		all[r.name] = c
	}
	maps.DeleteFunc(all, func(_ string, c cost) bool { return c.seconds < worthRecording })
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&text, "%s: %.0f s on %.2f cores\n", name, all[name].seconds, all[name].cores)
	}
	return os.WriteFile(costsFile, []byte(text.String()), 0o644)
}
