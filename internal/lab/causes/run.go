package causes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// Run is what came of one scenario on one seed.
type Run struct {
	Figures []float64          // by measure; nil if the program did not finish
	Bytes   map[string]float64 // percentages, by the link and what it carried
	Faults  []string           // violations of safety, or how the program ended
}

// Runner makes one run. An error means that it could not be tried.
type Runner func(ctx context.Context, s Scenario, seed int64) (Run, error)

// Program runs a built layermesh, of any commit. Its records are scored by this commit's rules.
func Program(path string) Runner {
	return func(ctx context.Context, s Scenario, seed int64) (Run, error) {
		dir, err := os.MkdirTemp("", "layermesh-causes-")
		if err != nil {
			return Run{}, err
		}
		defer os.RemoveAll(dir)
		printed, err := simulate(ctx, path, s.draw(seed), dir)
		if ctx.Err() != nil {
			return Run{}, ctx.Err()
		}
		if _, ran := errors.AsType[*exec.ExitError](err); ran {
			return stopped(err, printed), nil
		}
		if err != nil {
			return Run{}, err
		}
		r, err := record.Read(filepath.Join(dir, "record"))
		if err != nil {
			return Run{}, err
		}
		return measure(finished{r, score.Of(r), s.drawn()}, printed), nil
	}
}

func simulate(ctx context.Context, program string, s *scenario.Scenario, dir string) (printed string, err error) {
	file := filepath.Join(dir, "scenario.toml")
	if err := os.WriteFile(file, s.Marshal(), 0o600); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, program, "sim", file, "--out", filepath.Join(dir, "record"), "--cores", "1", "--quiet")
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// stopped is the run of a program that exited with an error. That is no fault in one that is too old to read the scenario.
func stopped(err error, printed string) Run {
	why, _, _ := strings.Cut(strings.TrimSpace(printed), "\n")
	if strings.HasPrefix(why, "layermesh: scenario ") {
		return Run{}
	}
	return Run{Faults: []string{fmt.Sprintf("%v: %s", err, why)}}
}

func measure(f finished, printed string) Run {
	run := Run{Bytes: parseBytes(printed)}
	for _, m := range Measures {
		run.Figures = append(run.Figures, rounded(m.of(f)))
	}
	for _, v := range f.Violations {
		run.Faults = append(run.Faults, fmt.Sprintf("%s (%d, as when %s)", v.Kind, v.Count, v.Examples[0]))
	}
	return run
}

// Fill makes those of a set's runs that some results lack, one on each core. It calls done after each, if that is set.
func (r Results) Fill(ctx context.Context, set Set, run Runner, done func()) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range set {
		had := r[s.Name].Runs
		runs := append(had, make([]Run, max(s.Seeds-len(had), 0))...)
		r[s.Name] = Sample{Digest: s.digest(), Runs: runs}
		for i := len(had); i < len(runs); i++ {
			group.Go(func() (err error) {
				if done != nil {
					defer done()
				}
				runs[i], err = run(ctx, s, s.FirstSeed+int64(i))
				return err
			})
		}
	}
	return group.Wait()
}

// Build builds the layermesh whose source is in one folder into another, and returns its path.
func Build(ctx context.Context, source, into string) (string, error) {
	program := filepath.Join(into, "layermesh")
	out, err := exec.CommandContext(ctx, "go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", program, "./cmd/layermesh").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building layermesh: %w\n%s", err, out)
	}
	return program, nil
}
