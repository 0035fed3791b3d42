package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/lab/published"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/swarm"
)

// shortestSecret is too long to guess from a recorded handshake, if it is random.
const shortestSecret = 16

type swarmCmd struct {
	labFlags
	Out       string `required:"" placeholder:"DIR" help:"Write the record here."`
	Data      string `placeholder:"DIR" help:"Keep the origin's disk here. The default is --out."`
	Processes uint   `placeholder:"N" help:"On one machine, deal the viewers among this many processes."`
	// Short cuts the bytes on the sockets to a thirtieth. It is off because such a run does not show that the hosts can move the video. Turn
	// it on only when the network between them cannot carry it. See "Shortened payloads" in journal/swarm.md.
	Short bool `name:"short-payloads" help:"Send only the start of each block through the sockets, for an audience whose video the network cannot carry. The record says so."`
	// Apart shows what the death of a member's machine does. It is off because it takes more hosts, and a scenario's own faults of the
	// origin cannot be played. Turn it on to kill a member from outside. See journal/members-apart.md.
	Apart   bool   `name:"members-apart" help:"Give each member of the group a host of its own, so that it can be killed: those before the last."`
	Gateway string `default:"127.0.0.1:0" placeholder:"IP:PORT" help:"Where the origin lets real viewers join; it prints their link. Empty for nowhere."`

	Hosts     string        `group:"Many machines" env:"LAYERMESH_HOSTS" placeholder:"LIST" help:"Every host, the origin last: a,b:7401,worker[0-9] or @FILE. Slurm supplies it."`
	Rank      *int          `group:"Many machines" placeholder:"N" help:"This host's place in the list, from 0. Kubernetes indexed jobs and Slurm supply it."`
	Secret    string        `group:"Many machines" env:"LAYERMESH_SECRET" help:"What the hosts know each other by. Prefer the variable: others can see a flag."`
	Port      uint16        `group:"Many machines" default:"7400" help:"The port of hosts that are listed without one."`
	Bind      string        `group:"Many machines" placeholder:"IP" help:"Listen on this address only."`
	Wait      time.Duration `group:"Many machines" default:"1m" help:"How long to wait for a missing host before starting without it."`
	MaxWrites uint          `group:"Many machines" default:"8000" help:"The most socket writes a second for a host; packets are late rather than exceed it. 0 is no limit."`

	Supervised *int `hidden:"" help:"The rank of a host that the command has started itself."`
}

func (c *swarmCmd) Run(ctx context.Context, stdout io.Writer) error {
	s, err := scenario.Load(c.Scenario, c.Overrides)
	if err != nil {
		return err
	}
	if s.NeedsSimulator() {
		return errors.New("a swarm has no CDN, sites or providers; run this scenario with 'layermesh sim', or remove those tables")
	}
	cfg := swarm.Config{Plan: s.Plan(), Secret: c.Secret, Scheduler: c.Scheduler, Out: c.Out, Data: cmp.Or(c.Data, c.Out), Wait: c.Wait, MaxWrites: int(c.MaxWrites)}
	cfg.Gateway, cfg.Tune, cfg.Short = c.Gateway, published.Tune(c.Scheduler), c.Short
	cfg.UDP, _, _ = net.SplitHostPort(c.Gateway) // a bad address is reported when it is listened on
	if cfg.HostList, err = swarm.FindHostList(c.Hosts, c.Rank, int(c.Port), os.Getenv); err != nil {
		return err
	}
	if c.Apart {
		if cfg.Apart = s.Members(); cfg.Apart < 3 || slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do.StrikesOrigin() }) {
			return errors.New("--members-apart needs a scenario with members = 3 or more in [origin], and with no origin_crash or origin_loss")
		} else if cfg.Hosts != nil && len(cfg.Hosts) < cfg.Apart+2 {
			return fmt.Errorf("--members-apart needs at least %d hosts: one for viewers, one for each member, and one for the encoder", cfg.Apart+2)
		}
	}
	var listener net.Listener
	switch {
	case c.Supervised != nil:
		cfg.Rank = *c.Supervised
		ctx, listener, err = swarm.Attach(ctx, &cfg, os.Stdin, stdout)
	case cfg.Hosts == nil:
		return c.supervise(ctx, cfg.Apart+cmp.Or(int(c.Processes), swarm.LocalHosts(cfg.Scenario.Viewers)), stdout)
	case len(c.Secret) < shortestSecret:
		return fmt.Errorf("the hosts need a secret; set LAYERMESH_SECRET on each to the same %d or more random characters", shortestSecret)
	default:
		_, port, _ := net.SplitHostPort(cfg.Hosts[cfg.Rank]) // FindHostList has checked it
		if listener, err = net.Listen("tcp", net.JoinHostPort(c.Bind, port)); err != nil {
			err = fmt.Errorf("%w; choose another --port or --bind", err)
		}
	}
	if err != nil {
		return err
	}

	stop, err := c.profile(fmt.Sprint(".", cfg.Rank))
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	r, err := swarm.Run(ctx, cfg, listener, stdout)
	if stop(); r != nil {
		score.Of(r).Print(stdout, score.Targets(r.Scenario.Name)...)
	}
	return err
}

// supervise runs this very command again for each host.
func (c *swarmCmd) supervise(ctx context.Context, hosts int, stdout io.Writer) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return swarm.Supervise(ctx, hosts, func(ctx context.Context, rank int) *exec.Cmd {
		return exec.CommandContext(ctx, program, append([]string{"swarm", "--supervised", strconv.Itoa(rank)}, os.Args[2:]...)...)
	}, stdout)
}
