package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
)

type rolloutCmd struct {
	originFlags `embed:""`

	Percent string `arg:"" optional:"" help:"The share of viewers who are to use the mesh, from 0 to 100 (default: print it)."`
}

func (c *rolloutCmd) Run(ctx context.Context, stdout io.Writer) error {
	var percent *int
	if c.Percent != "" {
		n, err := strconv.Atoi(strings.TrimSuffix(c.Percent, "%"))
		if err != nil {
			return fmt.Errorf("%.40q is not a percentage; use a whole number from 0 to 100", c.Percent)
		}
		percent = &n
	}
	client, err := c.client()
	if err != nil {
		return err
	}
	r, err := client.Rollout(ctx, percent)
	switch {
	case err != nil:
		return err
	case r.Percent == nil:
		return fmt.Errorf("%s is not an origin's admin address; give that with --origin", client.Address())
	case !r.InUse:
		_, err = fmt.Fprintf(stdout, "The rollout is %d%%. It counts only for a stream from `layermesh encode URL --as-is`, and this channel has none yet.\n", *r.Percent)
	default:
		_, err = fmt.Fprintf(stdout, "%d%% of viewers use the mesh.\n", *r.Percent)
	}
	return err
}
