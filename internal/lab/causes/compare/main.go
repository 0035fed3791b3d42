// Compare runs two versions of the mesh on the saved scenarios, and prints how they differ for each cause.
// Call it through scripts/compare.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"layermesh/internal/lab/causes"
)

type command struct {
	Before string `arg:"" default:"baseline" help:"A commit, a built layermesh, a file from --save, 'tree' for the working tree, or 'baseline' (the default)."`
	After  string `arg:"" default:"tree" help:"The same. The default is the working tree."`

	Only     []string `placeholder:"CAUSE" help:"Run only these causes, or scenarios such as restart/long-outage, and show each scenario."`
	FromSeed int64    `default:"1" placeholder:"N" help:"Begin with this seed. Give another, such as 1000, to confirm a result on fresh ones."`
	Times    float64  `default:"1" placeholder:"X" help:"Run this many times the usual number of seeds, such as 0.25 or 3."`
	Save     string   `placeholder:"FILE" help:"Keep the second side's results here, to compare with later. 'baseline' rewrites the tests' baseline."`
}

func main() {
	var c command
	kong.Parse(&c, kong.Name("scripts/compare"), kong.Description("Compare two versions of the mesh, cause by cause. See docs/developers/lab.md."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := c.run(ctx, os.Stdout, os.Stderr)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func (c *command) run(ctx context.Context, stdout, stderr io.Writer) error {
	set, err := c.set()
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "layermesh-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	before, err1 := open(ctx, c.Before, work)
	after, err2 := open(ctx, c.After, work)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	for _, s := range []*side{before, after} {
		if err := s.complete(ctx, set, stderr); err != nil {
			return err
		}
	}
	if c.Save != "" { // first, since a reader of the table may leave early
		err = c.save(ctx, set, after)
	}
	causes.Print(stdout, set, before.results, after.results, len(c.Only) > 0)
	return err
}

func (c *command) set() (causes.Set, error) {
	set, err := causes.Saved()
	switch {
	case err != nil:
		return nil, err
	case c.Times <= 0 || c.FromSeed < 1:
		return nil, errors.New("--times and --from-seed must be above 0")
	case c.Save == baseline && (c.Times != 1 || c.FromSeed != 1):
		return nil, errors.New("the baseline has the usual seeds; leave out --times and --from-seed")
	case c.Before == baseline && (c.Times > 1 || c.FromSeed != 1):
		return nil, errors.New("the baseline has only the usual seeds; name a commit to compare with, such as HEAD")
	case len(c.Only) > 0:
		set, err = set.Only(c.Only...)
	}
	return set.From(c.FromSeed).Scaled(c.Times), err
}

// complete makes the side's runs. Of saved results, it leaves out those that are not of these scenarios and seeds.
func (s *side) complete(ctx context.Context, set causes.Set, stderr io.Writer) error {
	if s.program != "" {
		return s.results.Fill(ctx, set, causes.Program(s.program), progress(stderr, s.name, set.Runs()))
	}
	lacks := s.results.Lacks(set)
	for _, name := range lacks {
		delete(s.results, name)
	}
	if len(lacks) > 0 {
		fmt.Fprintf(stderr, "%s lacks these seeds of %s\n", s.name, strings.Join(lacks, ", "))
	}
	return nil
}

// progress returns a function to call after each run, which writes a line for each tenth of them.
func progress(w io.Writer, name string, runs int) func() {
	var done atomic.Int64
	began := time.Now()
	return func() {
		n := int(done.Add(1))
		if n*10/runs > (n-1)*10/runs {
			fmt.Fprintf(w, "%s: %d of %d runs in %v\n", name, n, runs, time.Since(began).Round(time.Second))
		}
	}
}
