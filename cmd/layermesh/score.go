package main

import (
	"io"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/times"
)

type scoreCmd struct {
	Dir     string         `arg:"" help:"The folder that sim or swarm wrote."`
	Targets []score.Target `arg:"" optional:"" name:"target" help:"Limits such as 'efficiency>=0.9'. The default is those of the built-in scenario of the same name."`
	Times   bool           `help:"Also say where the time went: how long each phase took, what it waited for, and who was last."`
}

func (c *scoreCmd) Run(stdout io.Writer) error {
	r, err := record.Read(c.Dir)
	if err != nil {
		return err
	}
	if len(c.Targets) == 0 {
		c.Targets = score.Targets(r.Scenario.Name)
	}
	s := score.Of(r)
	s.Print(stdout, c.Targets...)
	if c.Times {
		times.Print(stdout, r)
	}
	return s.Check(c.Targets...)
}
