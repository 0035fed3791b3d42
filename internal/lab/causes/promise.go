package causes

// The baseline moves, and the promise of the base does not. A scenario holds it on every saved run, or names the bug by which it fails.

import (
	"context"
	"fmt"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"
)

const (
	// searchSeeds is how many runs it takes to say that a scenario holds the promise, once there is doubt.
	searchSeeds = 96
	// So few runs cannot tell a scenario that fails with the chance unseen from one that never does. Any change
	// deals its luck afresh, so the guard objects only to more failures than that chance explains.
	unseen = 0.02
	// promiseAlarm is the greatest chance that it objects to any scenario that is no worse than that.
	promiseAlarm = 0.0001
	// That is shared between the mostLooks which a scenario can have.
	mostLooks = 5
)

// failures counts those of some runs that broke the promise.
func failures(runs []Run) (n int) {
	measure := slices.IndexFunc(Measures, func(m Measure) bool { return m.Name == failedRuns })
	for _, run := range runs {
		if !unfinished(run) && run.Figures[measure] > 0 {
			n++
		}
	}
	return n
}

// Mislabelled describes each scenario whose runs fail though it names no bug, or never fail though it does.
func (r Results) Mislabelled(set Set) (wrong []string) {
	for _, s := range set {
		runs := r[s.Name].Runs
		switch failed := failures(runs); {
		case s.Bug == "" && failed > 0:
			const advice = `mend that, or add "# Fails by known issue ID." to it`
			wrong = append(wrong, fmt.Sprintf("%s breaks the promise of the base in %d runs of %d; %s", s.Name, failed, len(runs), advice))
		case s.Bug != "" && failed == 0:
			wrong = append(wrong, fmt.Sprintf("%s no longer fails by %s, in %d runs; remove that mark", s.Name, s.Bug, len(runs)))
		}
	}
	return wrong
}

// Search makes more runs of each scenario that names a bug which its usual runs did not show.
func (r Results) Search(ctx context.Context, set Set, run Runner) error {
	set = slices.Clone(set)
	for i, s := range set {
		if s.Bug != "" && failures(r[s.Name].Runs) == 0 {
			set[i].Seeds = max(s.Seeds, searchSeeds)
		}
	}
	return r.Fill(ctx, set, run, nil)
}

// broken describes each scenario that must hold the promise, and fails beyond chance.
// One that has failed at all is given twice the seeds until that is sure, or it has had searchSeeds.
func (r Results) broken(ctx context.Context, set Set, run Runner) (broken []string, err error) {
	for _, s := range set {
		for s.Bug == "" && failures(r[s.Name].Runs) > 0 {
			runs := r[s.Name].Runs
			luck := distuv.Binomial{N: float64(len(runs)), P: unseen}.Survival(float64(failures(runs) - 1))
			if luck < promiseAlarm/float64(len(set)*mostLooks) {
				broken = append(broken, fmt.Sprintf("%s fails in %d runs of %d", s.Name, failures(runs), len(runs)))
				break
			}
			if len(runs) >= searchSeeds {
				break
			}
			s.Seeds = min(max(2*len(runs), fewestSeeds), searchSeeds)
			if err := r.Fill(ctx, Set{s}, run, nil); err != nil {
				return nil, err
			}
		}
	}
	return broken, nil
}
