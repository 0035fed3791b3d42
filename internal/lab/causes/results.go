package causes

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
)

// Baseline is where the results that the tests compare with are kept, from the top of the repository.
const Baseline = "scenarios/causes/baseline.jsonl"

// Results are one program's runs, by the scenario's name.
type Results map[string]Sample

// Sample is the runs of one scenario, in the order of their seeds.
type Sample struct {
	Digest string
	Runs   []Run
}

// line is a sample as it is saved.
type line struct {
	Name    string             `json:"name"`
	Digest  string             `json:"digest"`
	Figures [][]float64        `json:"figures"` // by seed, and then by measure
	Bytes   map[string]float64 `json:"bytes"`   // the mean
	Faults  map[int][]string   `json:"faults,omitempty"`
}

// rounded keeps a saved figure short, and a new one equal to its saved self.
func rounded(x float64) float64 { return math.Round(x*1e4) / 1e4 }

// Save writes a line for each scenario.
func (r Results) Save(path string) error {
	var text bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(r)) {
		l := line{Name: name, Digest: r[name].Digest, Bytes: meanBytes(r[name].Runs), Faults: map[int][]string{}}
		for i, run := range r[name].Runs {
			l.Figures = append(l.Figures, run.Figures)
			if len(run.Faults) > 0 {
				l.Faults[i] = run.Faults
			}
		}
		if err := json.NewEncoder(&text).Encode(l); err != nil {
			return err
		}
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// Read returns what was saved.
func Read(path string) (Results, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := Results{}
	for row := range bytes.Lines(text) {
		var l line
		if err := json.Unmarshal(row, &l); err != nil {
			return nil, fmt.Errorf("%s does not hold saved results: %w", path, err)
		}
		sample := Sample{Digest: l.Digest}
		for i, figures := range l.Figures {
			if figures != nil && len(figures) != len(Measures) {
				return nil, fmt.Errorf("%s has other measures than this commit; save it again", path)
			}
			sample.Runs = append(sample.Runs, Run{Figures: figures, Bytes: l.Bytes, Faults: l.Faults[i]})
		}
		r[l.Name] = sample
	}
	return r, nil
}

// Lacks returns the names of the scenarios for which some of a set's runs are missing, or were made before the scenario changed.
func (r Results) Lacks(set Set) (names []string) {
	for _, s := range set {
		if r[s.Name].Digest != s.digest() || len(r[s.Name].Runs) < s.Seeds {
			names = append(names, s.Name)
		}
	}
	return names
}

// Faults lists every violation of safety in a set's runs, and every run that did not finish.
func (r Results) Faults(set Set) (faults []string) {
	for _, s := range set {
		for i, run := range r[s.Name].Runs {
			for _, fault := range run.Faults {
				faults = append(faults, fmt.Sprintf("%s: %s", s.replay(s.FirstSeed+int64(i)), fault))
			}
		}
	}
	return faults
}

// runs returns as many of a scenario's runs as it asks for, if there are so many.
func (r Results) runs(s Scenario) []Run {
	runs := r[s.Name].Runs
	return runs[:min(len(runs), s.Seeds)]
}

func meanBytes(runs []Run) map[string]float64 {
	mean := map[string]float64{}
	for _, run := range runs {
		for kind, percent := range run.Bytes {
			mean[kind] += percent / float64(len(runs))
		}
	}
	for kind, percent := range mean {
		mean[kind] = math.Round(percent*100) / 100
	}
	return mean
}
