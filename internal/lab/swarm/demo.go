package swarm

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
	sockets "layermesh/internal/network/host"
	"layermesh/internal/programs/dashboard"
)

//go:embed demo.toml
var demoScenario []byte

const (
	endless = 10 * 365 * 24 * time.Hour

	// At halftime the fastest viewers vanish and phones take their places, over
	// changeover. After the interval they change back.
	changeover = 8 * time.Second
	interval   = 30 * time.Second
)

// DemoConfig describes a demo.
type DemoConfig struct {
	Viewers   int
	Listen    string // the TCP address of the player page and the tracker
	UDP       string // the IP address for WebRTC; empty for every one
	Dashboard string // its TCP address
	Page      http.Handler
	// Feed gives the n'th segment's layers, at the given rates. If nil, they are random.
	Feed func(n int, ladder []int) [][]byte
	// Ready is given the stream's link and the dashboard's address.
	Ready func(link, dashboard string)
}

// demo is a swarm of two hosts in one process.
type demo struct {
	audience, origin *host
	pressed          chan struct{}
}

// Demo runs an origin and a small swarm until the context ends, and leaves nothing behind.
func Demo(ctx context.Context, cfg DemoConfig) error {
	data, err := os.MkdirTemp("", "layermesh-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(data)
	panel, err := sockets.Listen(cfg.Dashboard)
	if err != nil {
		return fmt.Errorf("the dashboard: %w; choose another address", err)
	}
	defer panel.Close()
	hosts, err := newDemoHosts(cfg, data)
	if err != nil {
		return err
	}

	joining, running := errgroup.WithContext(ctx)
	for _, h := range hosts {
		defer h.close()
		joining.Go(func() error { return h.join(running) })
	}
	if err = joining.Wait(); err == nil {
		d := &demo{hosts[0], hosts[1], make(chan struct{})}
		board := dashboard.New(dashboard.Action{Label: "Halftime", Do: d.press})
		defer serve(panel, board)()
		cfg.Ready(d.origin.source.realViewers.link.String(), "http://"+panel.Addr().String()+"/")
		err = d.play(ctx, board)
	}
	if ctx.Err() != nil {
		return nil // being stopped is how a demo ends
	}
	return err
}

func newDemoHosts(cfg DemoConfig, data string) (hosts []*host, err error) {
	s, err := scenario.Parse(demoScenario)
	if err != nil {
		return nil, err
	}
	s.Viewers = cmp.Or(cfg.Viewers, s.Viewers)
	if err := s.Validate(); err != nil {
		return nil, err
	}
	s.DurationS, s.Events[0].AtS = endless.Seconds(), endless.Seconds()-1

	c := Config{Plan: s.Plan(), Secret: rand.Text(), Data: data, Wait: time.Minute, Gateway: cfg.Listen, UDP: cfg.UDP, Page: cfg.Page}
	if cfg.Feed != nil {
		c.Feed = func(n int) [][]byte { return cfg.Feed(n, s.Format().Ladder) }
	}
	var listeners [2]net.Listener
	for i := range listeners {
		if listeners[i], err = sockets.Listen("127.0.0.1:0"); err != nil {
			return nil, err
		}
		c.Hosts = append(c.Hosts, listeners[i].Addr().String())
	}
	for c.Rank = range listeners {
		hosts = append(hosts, newHost(c, listeners[c.Rank], func(error) {}))
	}
	return hosts, nil
}

func (d *demo) play(ctx context.Context, board *dashboard.Dashboard) error {
	group, ctx := errgroup.WithContext(ctx)
	for h, alongside := range map[*host]func(context.Context){
		d.audience: d.holdHalftimes,
		d.origin:   func(ctx context.Context) { every(ctx, dashboard.Interval, func() { board.Record(d.snapshot()) }) },
	} {
		group.Go(func() error {
			_, err := h.play(ctx, alongside)
			return err
		})
	}
	return group.Wait()
}

func (d *demo) snapshot() dashboard.Snapshot {
	h, s := d.origin, d.origin.source
	s.worker.mu.Lock()
	defer s.worker.mu.Unlock()
	shot := dashboard.Snapshot{
		At: h.env.Epoch + h.run.Now(), Name: h.Scenario.Name, Link: s.realViewers.link.String(), Format: h.Scenario.Format(),
		Status: dashboard.NoFeed, SentBytes: s.sent(), UploadLimit: h.Scenario.OriginUpload(),
	}
	census, running := s.Census(shot.At)
	if n := len(s.log.segments); n > 0 && running {
		shot.Status, shot.Seq = dashboard.OnAir, s.log.segments[n-1].Seq
		shot.Census, shot.Children = census, s.Seeding().Children
	}
	return shot
}

// press starts halftime, unless it is under way.
func (d *demo) press() error {
	select {
	case d.pressed <- struct{}{}:
		return nil
	default:
		return errors.New("halftime is already under way")
	}
}

func (d *demo) holdHalftimes(ctx context.Context) {
	everyone := d.audience.Plan.Audience
	regulars, crowd := slices.Clone(everyone[:d.audience.Scenario.Viewers]), everyone[d.audience.Scenario.Viewers:]
	slices.SortFunc(regulars, func(a, b scenario.Viewer) int { return cmp.Compare(b.Rates[0].Upload, a.Rates[0].Upload) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.pressed:
		}
		d.change(ctx, regulars[:len(crowd)], crowd)
		sleep(ctx, interval)
		d.change(ctx, crowd, regulars)
		sleep(ctx, changeover) // for the mesh to forget the crowd
	}
}

// change replaces some viewers with others, one at a time.
func (d *demo) change(ctx context.Context, leaving, arriving []scenario.Viewer) {
	for i := range leaving {
		d.reseat(leaving[i], endless)
		d.reseat(arriving[i], d.audience.run.Now())
		sleep(ctx, changeover/time.Duration(len(leaving)))
	}
}

// reseat has a viewer vanish, if it is present, and join afresh at the given time.
func (d *demo) reseat(plan scenario.Viewer, join mesh.Time) {
	plan.Join = join
	s := d.audience.slots[plan.ID]
	v := d.audience.env.NewViewer(&plan, s.carrier)
	s.worker.mu.Lock()
	defer s.worker.mu.Unlock()
	s.worker.nodes[s.node], s.worker.wakes[s.node] = v, v.NextWake()
}

func sleep(ctx context.Context, d time.Duration) {
	wait, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-wait.Done()
}
