package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

// originCmd has flags for the settings that are often changed by hand. Those
// left out are nil, so that the file and the environment show through.
type originCmd struct {
	Config string `short:"c" placeholder:"FILE" help:"Read settings from this file."`
	// SampleConfig gives a file to start from. It is off because no origin then runs. Turn it on once, when you set one up. Nothing was
	// measured, and it has no journal entry.
	SampleConfig bool `help:"Print a file that explains every setting, and exit."`
	// New begins at number 1, on the operator's word. It is off because a restart must resume, and a name that is begun twice has its
	// numbers signed twice. Turn it on by hand, once for each new name, and never in a service's command. No gain was measured. See
	// journal/one-rule-for-signing.md and journal/bugs/num-7.md.
	New     bool   `help:"Begin a new broadcast rather than resume one. Its name must never have been used with this key."`
	Channel string `placeholder:"NAME" help:"With --new, on which channel, if there are several."`

	// These override the settings of the same names. [settings.Config] says why Synthetic, Host and tickets are off by default.
	Data       *string  `placeholder:"DIR" help:"The folder for segments, secrets and the link (default: layermesh-data)."`
	Key        *string  `placeholder:"FILE" help:"The signing key (default: one kept in the folder)."`
	Name       *string  `placeholder:"NAME" help:"The broadcast's name (default: the folder's last, or a new one)."`
	Synthetic  *bool    `help:"Broadcast noise, with no encoder."`
	UploadMbps *float64 `placeholder:"N" help:"The most that the origin sends, apart from what a group's members send each other (default: 60)."`
	Host       *string  `placeholder:"NAME" help:"Serve https under this name, with a certificate from Let's Encrypt, whose terms you thereby accept. The name's port 443 must lead here."`
	Listen     *string  `placeholder:"ADDR" help:"The public address of the page and tracker (default: :443 with --host, or else :8080)."`
	URL        *string  `placeholder:"URL" help:"That address as viewers see it, for the link."`
	UDP        *string  `placeholder:"ADDR" help:"The address for WebRTC (default: as --listen)."`
	Admin      *string  `placeholder:"ADDR" help:"The private address of the ingest and dashboard (default: 127.0.0.1:8081)."`

	Members []string `placeholder:"HOST:PORT" help:"The addresses by which the members of a group reach each other (default: this origin is alone)."`
	Member  *string  `placeholder:"HOST:PORT" help:"Which of those this origin is."`

	TicketIssuer *string `placeholder:"KEY" help:"Admit only viewers with a ticket signed by this public key (default: anyone with the link)."`
	TicketURL    *string `placeholder:"URL" help:"Where players ask your site for one."`
}

func (c *originCmd) Run(ctx context.Context, stdout io.Writer) error {
	if c.SampleConfig {
		_, err := io.WriteString(stdout, settings.Sample)
		return err
	}
	cfg, err := settings.Load(c.Config, os.Environ())
	if err != nil {
		return err
	}
	override(&cfg.Data, c.Data)
	override(&cfg.Key, c.Key)
	override(&cfg.Name, c.Name)
	override(&cfg.Synthetic, c.Synthetic)
	override(&cfg.UploadMbps, c.UploadMbps)
	override(&cfg.Host, c.Host)
	override(&cfg.Listen, c.Listen)
	override(&cfg.URL, c.URL)
	override(&cfg.UDP, c.UDP)
	override(&cfg.Admin, c.Admin)
	override(&cfg.TicketIssuer, c.TicketIssuer)
	override(&cfg.TicketURL, c.TicketURL)
	override(&cfg.Member, c.Member)
	if c.Members != nil {
		cfg.Members = c.Members
	}

	if c.Channel != "" && !c.New {
		return errors.New("--channel only says where --new is to begin a broadcast; an origin runs every channel in its settings")
	} else if c.Name != nil && c.Channel != "" && c.Channel != lineup.Main {
		return namesItself(c.Channel)
	}
	log := cfg.Logger(serverLog)
	s, err := origin.Start(ctx, cfg, origin.Options{New: c.New, Channel: c.Channel, Log: log, Settings: settings.Watch(cfg, c.Config, os.Environ(), log)})
	if err != nil {
		return err
	}
	for _, link := range s.Links {
		fmt.Fprintln(stdout, link)
	}
	return s.Wait()
}

func override[T any](setting, flag *T) {
	if flag != nil {
		*setting = *flag
	}
}
