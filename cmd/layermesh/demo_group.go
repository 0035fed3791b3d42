package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/clip"
)

const (
	// restartAfter is how long a member stays dead: longer than the delay, so that any harm would show.
	restartAfter = 10 * time.Second
	lookEvery    = 100 * time.Millisecond
)

const groupGreeting = `A group of %d origins is broadcasting to %d viewers. Join them in your browser:

    %s

or from another terminal:

    %s watch '%[3]s' -o - | ffplay -threads 2 -

The dashboard shows the whole group:

    %[5]s

Press Enter to kill the leader. Ctrl-C ends the demo.

`

// groupDemo is a whole group of origins on one machine, each a process of its own, with a feed and a few real viewers.
type groupDemo struct {
	*demoCmd
	host    rig.Host // its Must ends the demo, and the task that calls it
	members rig.Group
	running []atomic.Pointer[rig.Process] // nil while a member is dead
	tasks   sync.WaitGroup
	ready   atomic.Bool
	say     *log.Logger
}

// runGroup runs one until the context ends, and leaves nothing behind.
func (c *demoCmd) runGroup(ctx context.Context, stdout io.Writer, viewers int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	data, err := os.MkdirTemp("", "layermesh-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(data)
	panel, err := net.Listen("tcp", c.Dashboard)
	if err != nil {
		return fmt.Errorf("the dashboard: %w; choose another address", err)
	}
	defer panel.Close()
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	d := &groupDemo{demoCmd: c, running: make([]atomic.Pointer[rig.Process], c.Members), say: log.New(stdout, "", 0)}
	d.host = rig.Host{Program: program, Logs: data, T: rig.Failing(func(err error) { fail(err); runtime.Goexit() }),
		Hide: "LAYERMESH_ORIGIN_"} // settings that are meant for a real origin must not reach these
	d.tasks.Go(func() { d.run(running, panel, viewers) })
	if d.tasks.Wait(); ctx.Err() == nil { // being stopped is how a demo ends
		return context.Cause(running)
	}
	return nil
}

func (d *groupDemo) run(ctx context.Context, panel net.Listener, viewers int) {
	ip, _, err := net.SplitHostPort(d.Listen)
	if err != nil {
		d.host.Must(fmt.Errorf("--listen: %w; give an address such as 127.0.0.1:8080", err))
	}
	for i := range d.running {
		data, listen := filepath.Join(d.host.Logs, fmt.Sprint(i+1)), net.JoinHostPort(ip, "0")
		if i == 0 {
			listen = d.Listen
		}
		d.members = append(d.members, rig.Member{Host: d.host, Settings: data + ".toml", Data: data,
			Listen: d.lasting(listen), Admin: d.lasting("127.0.0.1:0"), Mates: d.lasting("127.0.0.1:0")})
	}
	udp := net.JoinHostPort(cmp.Or(d.UDP, ip), "0")
	d.members.SetUp(fmt.Sprintf("udp = %q", udp), "log_level = 'error'", "archive_gb = 0") // their folders are temporary
	for i := range d.members {
		d.tasks.Go(func() { d.keepRunning(ctx, i) })
	}
	d.tasks.Go(func() { d.feed(ctx) })
	d.tasks.Go(func() { d.host.Must(httpd.Serve(ctx, panel, d.dashboard(), slog.New(slog.DiscardHandler))) })
	link, err := folder.ReadLink(d.members[0].Data)
	for ; err != nil; link, err = folder.ReadLink(d.members[0].Data) {
		linger(ctx, lookEvery)
		d.host.Must(ctx.Err())
	}
	for range viewers {
		d.tasks.Go(func() {
			d.host.Must(watch.Run(ctx, watch.Config{Link: link, Network: rtc.Config{Listen: udp, Loopback: true}}))
		})
	}
	d.ready.Store(true)
	d.say.Printf(groupGreeting, d.Members, viewers, link.String(), os.Args[0], "http://"+panel.Addr().String()+"/")
	d.follow(ctx)
}

// lasting returns an address at which a member can listen again after a restart.
func (d *groupDemo) lasting(address string) (kept string) {
	var err error
	var l net.Listener
	if host, port, _ := net.SplitHostPort(address); port == "0" {
		kept, err = ports.Reserve(host)
	} else if l, err = net.Listen("tcp", address); err == nil {
		kept, err = l.Addr().String(), l.Close()
	}
	if err != nil {
		d.host.Must(fmt.Errorf("%w; choose another address with --listen", err))
	}
	return kept
}

// keepRunning starts a member, and starts it again a while after it has died.
func (d *groupDemo) keepRunning(ctx context.Context, i int) {
	for name := fmt.Sprint("Member ", i+1); ctx.Err() == nil; linger(ctx, restartAfter) {
		p := d.members[i].Serve(rig.Job{Name: name})
		if d.running[i].Store(p); d.ready.Load() {
			d.say.Printf("%s is back, as process %d.", name, p.Process.Pid)
		}
		select {
		case <-p.Gone:
		case <-ctx.Done():
			p.Kill()
		}
		if d.running[i].Store(nil); p.ProcessState.ExitCode() > 0 && !p.Doomed() {
			said := p.Log()
			d.host.Must(errors.New("an origin has failed: " + said[strings.LastIndex(said, "\n")+1:]))
		}
		if linger(ctx, lookEvery); ctx.Err() == nil { // Ctrl-C may reach it first
			d.say.Printf("%s has died. It will be started again in %v.", name, restartAfter)
		}
	}
}

// feed hands the clip to the group, as an encoder would.
func (d *groupDemo) feed(ctx context.Context) {
	token, err := ingest.ReadToken(filepath.Join(d.members[0].Data, "ingest.token"))
	d.host.Must(err)
	client, err := ingest.NewClient(d.members.Admins(), token)
	d.host.Must(err)
	client.Ladder = clip.Ladder()
	feed := ingest.NewFeed(client, slog.New(slog.DiscardHandler))
	feed.Live = true
	go func() {
		for n, ticks := 0, time.Tick(settings.Default().Format().Segment); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, client.Ladder))
			<-ticks
		}
	}()
	d.host.Must(feed.Run(ctx))
}

// dashboard leads to that of a member that is running. It needs no password, so it passes on only requests that change nothing.
func (d *groupDemo) dashboard() http.Handler {
	token, mux := rig.Token(d.members[0].Data), http.NewServeMux()
	mux.Handle("GET /", &httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		alive := 0
		for alive < len(d.running) && d.running[alive].Load() == nil {
			alive++
		}
		r.Out.URL.Scheme, r.Out.URL.Host = "http", d.members[alive%len(d.members)].Admin
		r.Out.SetBasicAuth("demo", token)
	}})
	return mux
}

// follow says who leads, and kills that one when Enter is pressed.
func (d *groupDemo) follow(ctx context.Context) {
	var led atomic.Pointer[rig.Process]
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			if p := led.Load(); p != nil {
				p.Kill() // it may be dead already
			}
		}
	}()
	impatient := &http.Client{Timeout: 2 * lookEvery, Transport: new(http.Transport)} // a member may have been frozen
	for ; ctx.Err() == nil; linger(ctx, lookEvery) {
		i := slices.IndexFunc(d.members, func(m rig.Member) bool { return m.Port(impatient).Describe().Leads() })
		if i < 0 {
			continue
		} else if p := d.running[i].Load(); p != nil && led.Swap(p) != p {
			d.say.Printf("%s leads. It is process %d.", p.Name, p.Process.Pid)
		}
	}
}

func linger(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
