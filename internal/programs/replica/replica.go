// Package replica runs a tracker apart from the origin.
//
// Viewers take the time from a tracker, and it must be the origin's. So a replica
// passes on bounds on that, and answers nobody until it has some.
package replica

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/web"
)

// originSilence is how long without a ping counts as the origin's absence. It sends one every second.
const originSilence = 5 * time.Second

// Replica is a tracker's web service: its sockets, the player page and /healthz.
type Replica struct {
	http.Handler
	loop    *node.Loop
	site    *transport.Site
	board   *transport.SignalServer
	machine machine
	stop    context.CancelFunc
	seeking sync.WaitGroup
}

// New starts a tracker for the link's stream, on a host with the given upload
// in bytes a second. It answers to the address of each of the link's trackers.
func New(link streamlink.Link, upload float64, log *slog.Logger) *Replica {
	return Start(Config{Link: link, Upload: upload, Addresses: link.Trackers}, log)
}

// Config says what to track, and under which names.
type Config struct {
	Link   streamlink.Link
	Upload float64
	// Addresses and Locate are as in [transport.SignalServer].
	Addresses []string
	Locate    transport.Locator
}

// Start is [New] for a tracker that must tell itself from the others.
func Start(c Config, log *slog.Logger) *Replica {
	link, upload, bulletins := c.Link, c.Upload, new(serving.Bulletins)
	mux := http.NewServeMux()
	r := &Replica{Handler: mux, loop: node.NewLoop()}
	readings := objectserver.New(objectserver.Config{Names: objects.Names{Tag: link.Stream.Tag()}, Clock: r.readClock})
	r.loop.Do(func(now mesh.Time) {
		r.site = transport.NewSite(r.loop, link)
		r.board = r.site.SignalServer(0) // its own place in the link is never used
		r.board.Addresses, r.board.Locate = c.Addresses, c.Locate
		r.board.HelloRate = tracker.HelloRate(upload)
		cfg := tracker.Config{Stream: link.Stream, Upload: upload, SourceOf: r.board.SourceOf, Replica: true, Bulletins: bulletins, Time: r.machine.time, Clock: func() uint32 { return r.machine.name }}
		r.machine = machine{Tracker: tracker.New(now, cfg, r.board, node.Rand()), log: log, stream: link.Stream, bulletins: bulletins, board: r.board, follow: r.site.Follow}
		r.board.OriginPing = func(now mesh.Time, p transport.Ping) {
			r.machine.ping(now, p)
			readings.Announce(p.Newest, r.machine.Segment())
		}
		r.board.Serve(&r.machine)
	})
	mux.Handle(streamlink.TrackerPath, rtc.Handler(r.board))
	mux.Handle("/", web.Handler())
	mux.HandleFunc("GET /healthz", r.health)
	mux.HandleFunc("GET "+readings.Folder()+objects.NowName, readings.ServeNow)
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	if c.Locate != nil {
		r.seeking.Go(func() { r.seek(ctx, link) })
	}
	return r
}

// readClock returns the name of the origin's clock, and bounds on what it shows.
func (r *Replica) readClock() (name uint32, earliest, latest mesh.Time, known bool) {
	r.loop.Do(func(now mesh.Time) {
		if name, known = r.machine.name, r.machine.clock.Known(); known {
			earliest, latest = r.machine.time(now)
		}
	})
	return name, earliest, latest, known
}

func (r *Replica) health(w http.ResponseWriter, _ *http.Request) {
	heard := false
	r.loop.Do(func(now mesh.Time) { heard = now-r.machine.heard < originSilence })
	if !heard {
		http.Error(w, "no origin that is serving is connected", http.StatusServiceUnavailable)
	}
}

// Close ends every socket.
func (r *Replica) Close() {
	r.stop()
	r.seeking.Wait()
	r.loop.Do(func(mesh.Time) { r.board.Close() })
	r.loop.Stop()
}

// machine is a tracker that keeps bounds on the origin's clock.
type machine struct {
	*tracker.Tracker
	stream    stream.Identity
	bulletins *serving.Bulletins
	follow    func(mesh.Time, stream.Bulletin)
	board     interface {
		mesh.Network
		HasOrigin() bool
	}
	log   *slog.Logger
	clock clock.Clock
	name  uint32    // of that clock
	heard mesh.Time // when it last learned the time
	timed bool      // since an origin last opened a socket
}

func (m *machine) ping(now mesh.Time, p transport.Ping) {
	if m.Announce(p.Newest); p.Since == 0 {
		m.timed = false
		return
	}
	if now-m.heard >= originSilence || p.Clock != m.name {
		m.log.Info("following the origin's clock", "ahead", (p.Time - now).Round(time.Millisecond))
	}
	if !m.timed || p.Clock != m.name { // an origin that has restarted may be on a clock that is only a little off the old
		m.clock, m.timed = clock.Clock{}, true
	}
	m.clock.Observe(p.Since, now, p.Time)
	m.name, m.heard = p.Clock, now
}

func (m *machine) time(now mesh.Time) (earliest, latest mesh.Time) {
	return m.clock.Earliest(now), m.clock.Latest(now)
}

func (m *machine) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var bulletin wire.Bulletin
	var hello wire.Hello
	switch {
	case from == mesh.Origin && bulletin.Decode(f) == nil:
		m.post(now, stream.Bulletin(bulletin))
	case from == mesh.Origin || m.clock.Known():
		m.Withdrawn = !m.board.HasOrigin()
		m.Tracker.Receive(now, from, f)
	case hello.Decode(f) == nil: // it cannot give the time, but it may know who can
		for b := range m.bulletins.For(hello.Posted) {
			m.board.Send(from, mesh.Frame{Head: b.Append(nil)})
		}
	}
}
