package main

import (
	"fmt"
	"io"

	"layermesh/internal/programs/web"
)

type playerCmd struct {
	Dir string `arg:"" help:"The folder to write it to."`
}

func (c *playerCmd) Run(stdout io.Writer) error {
	if err := web.Export(c.Dir); err != nil {
		return err
	}
	_, err := fmt.Fprintf(stdout, "Publish %s, and set the origin's `page` to its address.\n", c.Dir)
	return err
}
