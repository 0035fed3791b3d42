// Package causes tells whether a change made the mesh better or worse. It runs saved scenarios, each on
// many seeds, and compares two programs' results for each cause of trouble.
//
// Any change to the core deals every run's luck afresh, so one run shows nothing. See docs/developers/lab.md.
package causes

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"layermesh/internal/lab/known/issues"
	"layermesh/internal/lab/scenario"
	"layermesh/scenarios"
)

const (
	// A scenario gets as many seeds as fit in allowance viewer-seconds, within these limits.
	allowance = 50_000
	// With under fewestSeeds, no difference in one scenario could be beyond chance.
	fewestSeeds = 12
	mostSeeds   = 24
	// The runs of the erratic cause differ so much that fewestSeeds would let a threefold loss by. Its scenarios get the most.
	erratic = "crowd"
)

// Scenario is a saved scenario, and the seeds on which it is run.
type Scenario struct {
	Name      string // its cause, a slash, and the name of its file
	FirstSeed int64
	Seeds     int
	Bug       string // the known issue by which some of its runs break the promise of the base, or "" if it must hold that
	draw      func(seed int64) *scenario.Scenario
}

// Set is some scenarios, in the order of their names.
type Set []Scenario

// Saved returns the scenarios in scenarios/causes, and the explorer's.
func Saved() (Set, error) {
	set, err := Load(scenarios.Causes, "causes")
	set = append(set, draws()...)
	slices.SortFunc(set, func(a, b Scenario) int { return strings.Compare(a.Name, b.Name) })
	return set, err
}

// Load reads a folder that has a folder of scenario files for each cause.
func Load(files fs.FS, dir string) (Set, error) {
	names, err := fs.Glob(files, path.Join(dir, "*", "*.toml"))
	if err != nil {
		return nil, err
	}
	var set Set
	for _, name := range names {
		text, err := fs.ReadFile(files, name)
		if err != nil {
			return nil, err
		}
		s, err := scenario.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		s.Name = strings.TrimSuffix(path.Base(name), ".toml")
		cause := path.Base(path.Dir(name))
		set = append(set, Scenario{
			Name: path.Join(cause, s.Name), FirstSeed: 1, Seeds: seedsFor(cause, s), Bug: issues.FailsBy(text), draw: reseed(*s),
		})
	}
	return set, nil
}

func reseed(s scenario.Scenario) func(int64) *scenario.Scenario {
	return func(seed int64) *scenario.Scenario {
		again := s
		again.Seed = seed
		return &again
	}
}

func seedsFor(cause string, s *scenario.Scenario) int {
	if cause == erratic {
		return mostSeeds
	}
	work := 0.0
	for _, v := range s.Plan().Audience {
		work += (v.Leave - v.Join).Seconds()
	}
	return min(max(int(allowance/work), fewestSeeds), mostSeeds)
}

// Cause returns the kind of trouble that the scenario is about.
func (s Scenario) Cause() string { return path.Dir(s.Name) }

// digest changes if the scenario or its first seed does, so that results from before are not taken for its own.
func (s Scenario) digest() string {
	return fmt.Sprintf("%.6x", sha256.Sum256(s.draw(s.FirstSeed).Marshal()))
}

// Only returns the scenarios that have one of some names or causes.
func (set Set) Only(names ...string) (Set, error) {
	for _, name := range names {
		if !slices.ContainsFunc(set, func(s Scenario) bool { return s.Name == name || s.Cause() == name }) {
			return nil, fmt.Errorf("there is no cause or scenario %q; the causes are %s", name, strings.Join(set.Causes(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(set), func(s Scenario) bool {
		return !slices.Contains(names, s.Name) && !slices.Contains(names, s.Cause())
	}), nil
}

// Causes returns the names of the causes.
func (set Set) Causes() (causes []string) {
	for _, s := range set {
		causes = append(causes, s.Cause())
	}
	return slices.Compact(causes)
}

// From returns the same scenarios, on seeds that begin with another.
func (set Set) From(seed int64) Set {
	set = slices.Clone(set)
	for i := range set {
		set[i].FirstSeed = seed
	}
	return set
}

// Scaled returns the same scenarios with more or fewer seeds, and at least two each.
func (set Set) Scaled(factor float64) Set {
	set = slices.Clone(set)
	for i := range set {
		set[i].Seeds = max(int(float64(set[i].Seeds)*factor), 2)
	}
	return set
}

// Runs returns how many runs the set makes.
func (set Set) Runs() (runs int) {
	for _, s := range set {
		runs += s.Seeds
	}
	return runs
}

// replay returns the command that makes one run again.
func (s Scenario) replay(seed int64) string {
	if s.drawn() {
		return s.replayDraw(seed)
	}
	return fmt.Sprintf("layermesh sim scenarios/causes/%s.toml --seed %d", s.Name, seed)
}
