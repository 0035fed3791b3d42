package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"layermesh/internal/lab/swarm"
	"layermesh/internal/ledger"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/web"
	"layermesh/internal/video/clip"
)

// A real viewer costs as much processor time as dozens of emulated ones.
const emulatedViewers, realViewers = 80, 8

type demoCmd struct {
	Viewers   *uint16 `placeholder:"N" help:"How many viewers to emulate (default: 80), or with --members, how many real ones to run (default: 8)."`
	Members   uint8   `default:"1" help:"Run a group of this many origins, each a process of its own, whose leader you can kill."`
	Listen    string  `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"Where viewers join (default: a free port, for this machine only)."`
	Dashboard string  `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"Where the dashboard is (default: likewise). It asks for no password."`
	UDP       string  `name:"udp" placeholder:"IP" help:"Use only this address for WebRTC. Some browsers will not use 127.0.0.1."`
}

func (c *demoCmd) Run(ctx context.Context, stdout io.Writer) error {
	if c.Listen == "" {
		return errors.New("--listen is empty; give an address such as 127.0.0.1:8080")
	}
	if c.Members == 0 || c.Members == 2 || c.Members > ledger.MaxMembers {
		return fmt.Errorf("--members is %d; use 1, or from 3 to %d for a group that outlives a member", c.Members, ledger.MaxMembers)
	}
	viewers := uint16(emulatedViewers)
	if c.Members > 1 {
		viewers = realViewers
	}
	if override(&viewers, c.Viewers); viewers == 0 {
		return errors.New("--viewers is 0; emulate at least one, or run `layermesh origin` for a broadcast without them")
	}
	if c.UDP != "" && net.ParseIP(c.UDP) == nil {
		return fmt.Errorf("--udp %q is not an IP address; give one of this machine's, with no port", c.UDP)
	}
	if c.Members > 1 {
		return c.runGroup(ctx, stdout, int(viewers))
	}
	page := http.NewServeMux()
	page.Handle("/", web.Handler())
	return swarm.Demo(ctx, swarm.DemoConfig{
		Viewers: int(viewers), Listen: c.Listen, Dashboard: c.Dashboard, UDP: c.UDP,
		Feed: clip.Segment, Page: page,
		Ready: func(link, dashboard string) {
			page.HandleFunc("GET "+streamlink.LinkPath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, link[strings.Index(link, "#"):]) })
			fmt.Fprintf(stdout, demoGreeting, viewers, link, os.Args[0], dashboard)
		},
	})
}

const demoGreeting = `An origin is broadcasting to %d emulated viewers. Join them in your browser:

    %s

or from another terminal:

    %s watch '%[2]s' -o - | ffplay -threads 2 -

The dashboard has a button for halftime, when the fastest viewers vanish:

    %[4]s

Ctrl-C ends the demo.
`
