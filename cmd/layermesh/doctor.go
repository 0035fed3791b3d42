package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/doctor"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/ffmpeg"
)

// packagedConfig is where the Debian package keeps the origin's settings.
const packagedConfig = "/etc/layermesh/origin.toml"

type doctorCmd struct {
	Link   string   `arg:"" optional:"" help:"Check this broadcast from outside, in place of the origin on this machine."`
	Config string   `short:"c" placeholder:"FILE" help:"The origin's settings (default: /etc/layermesh/origin.toml, if it is there)."`
	FFmpeg string   `default:"ffmpeg" name:"ffmpeg" help:"The ffmpeg program."`
	Skip   []string `enum:"${topics}" placeholder:"TOPIC" help:"Leave out some of: ${enum}."`

	Tickets ticketFlags `embed:""`
}

func (c *doctorCmd) Run(ctx context.Context, stdout io.Writer) error {
	checks, err := c.checks(ctx)
	if err != nil {
		return err
	}
	checks = append(checks, doctor.ForServices(filepath.Dir(packagedConfig))...)
	checks = slices.DeleteFunc(checks, func(check doctor.Check) bool { return slices.Contains(c.Skip, check.Topic) })
	failed := doctor.Run(ctx, checks, stdout)
	if c.Link == "" {
		fmt.Fprintln(stdout, "\nA firewall cannot be seen from inside. From another network, run: layermesh doctor 'LINK'")
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d checks failed", failed, len(checks))
	}
	return nil
}

func (c *doctorCmd) checks(ctx context.Context) ([]doctor.Check, error) {
	if c.Link != "" {
		link, err := streamlink.Parse(c.Link)
		if err != nil {
			return nil, err
		}
		return c.forLink(doctor.Current(ctx, link)), nil
	}
	if _, err := os.Stat(packagedConfig); err == nil && c.Config == "" {
		c.Config = packagedConfig
	}
	cfg, err := settings.Load(c.Config, os.Environ())
	if err != nil {
		return nil, err
	}
	return doctor.ForOrigin(ctx, cfg, ffmpeg.Program(c.FFmpeg), c.forLink), nil
}

func (c *doctorCmd) forLink(link streamlink.Link) []doctor.Check {
	if c.Tickets == (ticketFlags{}) { // a paywall would only refuse a stranger
		return doctor.ForLink(link, nil)
	}
	tickets, err := c.Tickets.source(link)
	if err != nil {
		tickets = func(ticket.Request) (string, error) { return "", err }
	}
	return doctor.ForLink(link, tickets)
}
