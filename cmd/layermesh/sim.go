package main

import (
	"context"
	"errors"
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
	// Quiet keeps progress out of a log. It is off because a large run would seem to have hung. Turn it on in scripts. Nothing was measured,
	// and it has no journal entry.
	Quiet bool `help:"Show no progress."`

	// Tickets shows what they would cost a mesh: at most 0.001 of efficiency in two seeds of 2,000 viewers. It is off because a broadcast has
	// none by default. Turn it on when you change their size or how often they are renewed. See journal/tickets.md.
	Tickets time.Duration `placeholder:"TIME" help:"Charge the WebRTC wire for tickets that last this long, such as 10m."`
}

func (c *simCmd) Run(ctx context.Context, stdout io.Writer) error {
	s, err := scenario.Load(c.Scenario, c.Overrides)
	if err != nil {
		return err
	}
	if c.Tickets != 0 && (c.Tickets < time.Second || s.Network.Wire != scenario.WebRTC) {
		return errors.New("--tickets needs a time of a second or more, and a scenario on the WebRTC wire, such as rtc-cup-final")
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

	sim.Prepare(1, len(s.Plan().Audience))
	o := sim.Options{Cores: c.Cores}
	o.Tune, o.TicketLife = published.Tune(c.Scheduler), c.Tickets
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
	r.PrintSpread(stdout)
	fmt.Fprintf(stdout, "simulated %v in %v\n", s.Duration(), took.Round(100*time.Millisecond))
	return nil
}
