package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/explore"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
)

type exploreCmd struct {
	Seeds int    `default:"2000" help:"How many seeds to try."`
	From  int64  `default:"20000001" help:"The first of them. Seeds up to twenty million draw fewer kinds of viewer, origin and fault."`
	Cores int    `placeholder:"N" help:"How many to run at once. The default is one for each core."`
	Seed  *int64 `placeholder:"N" help:"Replay this seed alone, showing its scenario and score."`
	Out   string `placeholder:"DIR" help:"Write the replayed seed's record here."`
}

func (c *exploreCmd) Run(ctx context.Context, stdout io.Writer) error {
	switch {
	case c.Seed != nil:
		return c.replay(ctx, stdout)
	case c.Out != "":
		return errors.New("--out keeps the record of one seed; name it with --seed")
	case c.Seeds < 1 || c.Cores < 0:
		return errors.New("--seeds and --cores must be at least 1")
	}
	sum := explore.Search(ctx, c.From, c.Seeds, cmp.Or(c.Cores, runtime.GOMAXPROCS(0)), stdout)
	fmt.Fprint(stdout, sum)
	if sum.Failed > 0 {
		return fmt.Errorf("%d seeds failed; replay one with --seed", sum.Failed)
	}
	return ctx.Err()
}

func (c *exploreCmd) replay(ctx context.Context, stdout io.Writer) error {
	if c.Out != "" {
		if err := record.Prepare(c.Out); err != nil {
			return err
		}
	}
	fmt.Fprintf(stdout, "%s\n", explore.Draw(*c.Seed).Marshal())
	r, verdict := explore.Try(ctx, *c.Seed, emulate.Options{})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if r != nil {
		score.Of(r).Print(stdout)
	}
	for _, f := range verdict.Failures {
		fmt.Fprintf(stdout, "failed: %s: %s\n", f.Heading(), f.Detail)
	}
	if verdict.Excused {
		fmt.Fprintln(stdout, "no system could have given every viewer the base")
	}
	if r != nil && c.Out != "" {
		if err := r.Write(c.Out); err != nil {
			return err
		}
	}
	if len(verdict.Failures) > 0 {
		return fmt.Errorf("seed %d failed", *c.Seed)
	}
	return nil
}
