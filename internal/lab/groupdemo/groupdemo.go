// Package groupdemo runs a whole group of origins on one machine, each as a process of its own, with a feed and a few real viewers.
package groupdemo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/clip"
)

const (
	// RestartAfter is how long a member stays dead: longer than the delay, so that any harm would show.
	RestartAfter = 10 * time.Second
	lookEvery    = 100 * time.Millisecond
	stopWithin   = 5 * time.Second
)

var quiet = slog.New(slog.DiscardHandler)

// Config describes a demo.
type Config struct {
	Program          string // layermesh
	Members, Viewers int
	Listen           string // the first member's public address. The others have the same IP address
	UDP              string // the IP address for WebRTC; empty for that of Listen
	Dashboard        string // a TCP address, which leads to the dashboard of a member that is running
	// Kill has the leader killed, each time that it is ready.
	Kill <-chan struct{}
	// Ready is given the link and the dashboard's address. After that, Say is given a line for each event. It may be called from many goroutines.
	Ready func(link, dashboard string)
	Say   func(line string)
}

// member is one origin, through all its processes.
type member struct {
	name    string
	cfg     settings.Config
	process atomic.Pointer[os.Process] // nil while it is dead
}

type demo struct {
	Config
	members []*member
	ready   atomic.Bool
}

// Run runs the demo until the context ends, and leaves nothing behind.
func Run(ctx context.Context, cfg Config) error {
	data, err := os.MkdirTemp("", "layermesh-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(data)
	panel, err := net.Listen("tcp", cfg.Dashboard)
	if err != nil {
		return fmt.Errorf("the dashboard: %w; choose another address", err)
	}
	defer panel.Close()
	d := &demo{Config: cfg}
	if err := d.setUp(data); err != nil {
		return err
	}
	tasks, running := errgroup.WithContext(ctx)
	for _, m := range d.members {
		tasks.Go(func() error { return d.keepRunning(running, m) })
	}
	tasks.Go(func() error { return d.feed(running) })
	tasks.Go(func() error { return httpd.Serve(running, panel, d.dashboard(), quiet) })
	tasks.Go(func() error {
		link, err := d.awaitLink(running)
		if err != nil {
			return err
		}
		for range cfg.Viewers {
			tasks.Go(func() error {
				return watch.Run(running, watch.Config{Link: link, Network: rtc.Config{Listen: d.udp(), Loopback: true}})
			})
		}
		d.ready.Store(true)
		cfg.Ready(link.String(), "http://"+panel.Addr().String()+"/")
		return d.follow(running)
	})
	if err := tasks.Wait(); ctx.Err() == nil { // being stopped is how a demo ends
		return err
	}
	return nil
}

func (d *demo) udp() string {
	host, _, _ := net.SplitHostPort(d.Listen)
	return net.JoinHostPort(cmp.Or(d.UDP, host), "0")
}

// setUp finds each member its ports, and gives it a folder with the group's secrets.
func (d *demo) setUp(data string) error {
	host, _, err := net.SplitHostPort(d.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w; give an address such as 127.0.0.1:8080", err)
	}
	var group []string
	for i := range d.Members {
		m := &member{name: fmt.Sprint("Member ", i+1), cfg: settings.Default()}
		m.cfg.Data, m.cfg.Listen, m.cfg.Admin, m.cfg.Member = filepath.Join(data, fmt.Sprint(i+1)), net.JoinHostPort(host, "0"), "127.0.0.1:0", "127.0.0.1:0"
		m.cfg.ArchiveGB = 0 // its folders are temporary
		if i == 0 {
			m.cfg.Listen = d.Listen
		}
		// A member must have the same ports after a restart.
		for _, address := range []*string{&m.cfg.Listen, &m.cfg.Admin, &m.cfg.Member} {
			if *address, err = lasting(*address); err != nil {
				return fmt.Errorf("%w; choose another address with --listen", err)
			}
		}
		d.members, group = append(d.members, m), append(group, m.cfg.Member)
	}
	for _, m := range d.members {
		m.cfg.Members = group
	}
	var secrets bytes.Buffer
	if _, err := folder.NewGroup(d.members[0].cfg, lineup.Main); err != nil {
		return err
	} else if err := folder.Export(d.members[0].cfg, &secrets); err != nil {
		return err
	}
	for _, m := range d.members[1:] {
		if _, err := folder.Import(m.cfg, bytes.NewReader(secrets.Bytes())); err != nil {
			return err
		}
	}
	return nil
}

// lasting returns an address at which a member can listen again after a restart.
func lasting(address string) (string, error) {
	if host, port, _ := net.SplitHostPort(address); port == "0" {
		return ports.Reserve(host)
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// keepRunning starts a member, and starts it again a while after it has died.
func (d *demo) keepRunning(ctx context.Context, m *member) error {
	for c := m.cfg; ctx.Err() == nil; sleep(ctx, RestartAfter) {
		cmd := exec.CommandContext(ctx, d.Program, "origin", "--data", c.Data, "--listen", c.Listen, "--udp", d.udp(), "--admin", c.Admin,
			"--member", c.Member, "--members", strings.Join(c.Members, ","))
		// Settings that are meant for a real origin must not reach these.
		cmd.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "LAYERMESH_ORIGIN_") }), "LAYERMESH_ORIGIN_LOG_LEVEL=error")
		var said bytes.Buffer
		cmd.Stderr, cmd.WaitDelay = &said, stopWithin
		if err := cmd.Start(); err != nil {
			return fmt.Errorf("cannot start an origin: %w", err)
		}
		if m.process.Store(cmd.Process); d.ready.Load() {
			d.Say(fmt.Sprintf("%s is back, as process %d.", m.name, cmd.Process.Pid))
		}
		cmd.Wait() // however it ended
		if m.process.Store(nil); cmd.ProcessState.ExitCode() > 0 {
			lines := strings.Split(strings.TrimSpace(said.String()), "\n")
			return fmt.Errorf("an origin has failed: %s", lines[len(lines)-1])
		}
		if sleep(ctx, lookEvery); ctx.Err() == nil { // Ctrl-C may reach it first
			d.Say(fmt.Sprintf("%s has died. It will be started again in %v.", m.name, RestartAfter))
		}
	}
	return nil
}

// feed hands the clip to the group, as an encoder would.
func (d *demo) feed(ctx context.Context) error {
	var admins []string
	for _, m := range d.members {
		admins = append(admins, "http://"+m.cfg.Admin)
	}
	first := d.members[0].cfg
	token, err := ingest.ReadToken(filepath.Join(first.Data, "ingest.token"))
	if err != nil {
		return err
	}
	client, err := ingest.NewClient(strings.Join(admins, ","), token)
	if err != nil {
		return err
	}
	client.Ladder = clip.Ladder()
	feed := ingest.NewFeed(client, quiet)
	feed.Live = true
	go func() {
		for n, ticks := 0, time.Tick(first.Format().Segment); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, client.Ladder))
			<-ticks
		}
	}()
	return feed.Run(ctx)
}

// dashboard needs no password, so it passes on only requests that change nothing.
func (d *demo) dashboard() http.Handler {
	token, mux := folder.ReadAdminToken(d.members[0].cfg.Data), http.NewServeMux()
	mux.Handle("GET /", &httputil.ReverseProxy{ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0), Rewrite: func(r *httputil.ProxyRequest) {
		alive := max(slices.IndexFunc(d.members, func(m *member) bool { return m.process.Load() != nil }), 0)
		r.Out.URL.Scheme, r.Out.URL.Host = "http", d.members[alive].cfg.Admin
		r.Out.SetBasicAuth("demo", token)
	}})
	return mux
}

func (d *demo) awaitLink(ctx context.Context) (streamlink.Link, error) {
	for ; ctx.Err() == nil; sleep(ctx, lookEvery) {
		if link, err := folder.ReadLink(d.members[0].cfg.Data); err == nil {
			return link, nil
		}
	}
	return streamlink.Link{}, ctx.Err()
}

// follow says who leads, and kills that one when it is told to.
func (d *demo) follow(ctx context.Context) error {
	var led *os.Process
	for ticks := time.Tick(lookEvery); ; {
		select {
		case <-ticks:
			if m, process := d.leader(ctx); process != nil && process != led {
				led = process
				d.Say(fmt.Sprintf("%s leads. It is process %d.", m.name, process.Pid))
			}
		case <-d.Kill:
			if led != nil {
				led.Kill() // it may be dead already
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// leader returns the member that says it leads, and its process, or nil.
func (d *demo) leader(ctx context.Context) (*member, *os.Process) {
	for _, m := range d.members {
		client, err := control.NewClient(m.cfg, "")
		if err != nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, 2*lookEvery) // it may have been frozen
		g, _ := client.Group(asking)
		if cancel(); slices.ContainsFunc(g.Members, func(one control.Member) bool { return one.Self && one.State == "leading" }) {
			return m, m.process.Load()
		}
	}
	return nil, nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
