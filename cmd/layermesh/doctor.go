package main

import (
	"context"
	"fmt"
	"io"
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
	Link    string   `arg:"" optional:"" help:"Check this broadcast from outside, in place of the origin on this machine."`
	Config  string   `short:"c" placeholder:"FILE" help:"The origin's settings (default: /etc/layermesh/origin.toml, if it is there)."`
	Channel string   `placeholder:"NAME" help:"Check only this one of its channels (default: each in turn)."`
	FFmpeg  string   `default:"ffmpeg" name:"ffmpeg" help:"The ffmpeg program."`
	Skip    []string `enum:"${topics}" placeholder:"TOPIC" help:"Leave out some of: ${enum}."`

	Tickets ticketFlags `embed:""`
}

// subject is what a part of the report is about. Its checks are made only when its turn has come.
type subject struct {
	heading string
	checks  func() []doctor.Check
}

func (c *doctorCmd) Run(ctx context.Context, stdout io.Writer) error {
	subjects, err := c.subjects(ctx)
	if err != nil {
		return err
	}
	var failed, made int
	for i, s := range subjects {
		checks := s.checks()
		if i == 0 {
			checks = append(checks, doctor.ForServices(filepath.Dir(packagedConfig))...)
		}
		checks = slices.DeleteFunc(checks, func(check doctor.Check) bool { return slices.Contains(c.Skip, check.Topic) })
		io.WriteString(stdout, s.heading) // if this fails, so will the report
		failed, made = failed+doctor.Run(ctx, checks, stdout), made+len(checks)
	}
	if c.Link == "" {
		fmt.Fprintln(stdout, "\nA firewall cannot be seen from inside. From another network, run: layermesh doctor 'LINK'")
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d checks failed", failed, made)
	}
	return nil
}

func (c *doctorCmd) subjects(ctx context.Context) (all []subject, _ error) {
	if c.Link != "" {
		link, err := streamlink.Parse(c.Link)
		return []subject{{checks: func() []doctor.Check { return c.forLink(ctx, doctor.Current(ctx, link)) }}}, err
	}
	channels, err := c.channels()
	for _, cfg := range channels {
		forLink := func(link streamlink.Link) []doctor.Check { return c.forLink(ctx, link) }
		s := subject{checks: func() []doctor.Check { return doctor.ForOrigin(ctx, cfg, ffmpeg.Program(c.FFmpeg), forLink) }}
		if cfg.HasOthers() {
			s.heading = fmt.Sprintf("\nChannel %s\n", cfg.ChannelName())
		}
		all = append(all, s)
	}
	return all, err
}

// channels returns the settings to check. Those that are unusable are given whole, for the check to refuse.
func (c *doctorCmd) channels() ([]settings.Config, error) {
	flags := originFlags{Config: c.Config, Channel: c.Channel}
	whole, err := flags.whole()
	switch {
	case err != nil:
		return nil, err
	case whole.Validate() != nil:
		return []settings.Config{whole}, nil
	case c.Channel == "":
		return whole.Channels()
	}
	one, err := flags.settings()
	return []settings.Config{one}, err
}

func (c *doctorCmd) forLink(ctx context.Context, link streamlink.Link) []doctor.Check {
	if c.Tickets == (ticketFlags{}) { // a paywall would only refuse a stranger
		return doctor.ForAny(ctx, link, nil)
	}
	tickets, err := c.Tickets.source(link)
	if err != nil {
		tickets = func(ticket.Request) (string, error) { return "", err }
	}
	return doctor.ForAny(ctx, link, tickets)
}
