package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"layermesh/internal/lab/published"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

type simCmd struct {
	labFlags
	Out   string `placeholder:"DIR" help:"Write the record here."`
	Cores int    `placeholder:"N" help:"Use this many cores. The record is the same for any number."`
	Quiet bool   `help:"Show no progress."`
}

func (c *simCmd) Run(ctx context.Context, stdout io.Writer) error {
	s, err := scenario.Load(c.Scenario, c.Overrides)
	if err != nil {
		return err
	}
	if c.Out != "" {
		if err := record.Prepare(c.Out); err != nil {
			return err
		}
	}
	stop, err := c.profile("")
	if err != nil {
		return err
	}
	defer stop()

	sim.Prepare(1, s.Viewers)
	o := sim.Options{Cores: c.Cores}
	o.Tune = published.Tune(c.Scheduler)
	if !c.Quiet {
		o.Observe = sim.Progress(os.Stderr)
	}
	began := time.Now()
	r, err := sim.Run(ctx, s, o)
	if err != nil {
		return err
	}
	took := time.Since(began)
	r.Run.Scheduler = c.Scheduler
	if c.Out != "" {
		if err := r.Write(c.Out); err != nil {
			return err
		}
	}
	score.Of(r.Record).Print(stdout, score.Targets(s.Name)...)
	fmt.Fprintln(stdout)
	r.PrintUpload(stdout)
	fmt.Fprintf(stdout, "simulated %v in %v\n", s.Duration(), took.Round(100*time.Millisecond))
	return nil
}
