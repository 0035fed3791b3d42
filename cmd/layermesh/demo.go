package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"layermesh/internal/lab/swarm"
	"layermesh/internal/programs/web"
	"layermesh/internal/video/clip"
)

type demoCmd struct {
	Viewers   uint16 `default:"80" help:"How many viewers to emulate."`
	Listen    string `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"Where viewers join."`
	Dashboard string `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"Where the dashboard is. It asks for no password."`
	UDP       string `name:"udp" placeholder:"IP" help:"Use only this address for WebRTC. Some browsers will not use 127.0.0.1."`
}

func (c *demoCmd) Run(ctx context.Context, stdout io.Writer) error {
	if c.Listen == "" {
		return errors.New("--listen is empty; give an address such as 127.0.0.1:8080")
	}
	if c.Viewers == 0 {
		return errors.New("--viewers is 0; emulate at least one, or run `layermesh origin` for a broadcast without them")
	}
	if c.UDP != "" && net.ParseIP(c.UDP) == nil {
		return fmt.Errorf("--udp %q is not an IP address; give one of this machine's, with no port", c.UDP)
	}
	return swarm.Demo(ctx, swarm.DemoConfig{
		Viewers: int(c.Viewers), Listen: c.Listen, Dashboard: c.Dashboard, UDP: c.UDP,
		Feed: clip.Segment, Page: web.Handler(),
		Ready: func(link, dashboard string) {
			fmt.Fprintf(stdout, demoGreeting, c.Viewers, link, os.Args[0], dashboard)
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
