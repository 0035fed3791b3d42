package main

import (
	"io"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
)

type scoreCmd struct {
	Dir     string         `arg:"" help:"The folder that sim or swarm wrote."`
	Targets []score.Target `arg:"" optional:"" name:"target" help:"Limits such as 'efficiency>=0.9'. The default is those of the built-in scenario of the same name."`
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
	return s.Check(c.Targets...)
}
