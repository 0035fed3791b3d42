// Package replica runs a tracker apart from the origin.
//
// Viewers take the time from a tracker, and it must be the origin's. So a replica
// passes on bounds on that, and answers nobody until it has some.
package replica

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/web"
)

const (
	// originSilence is how long without a ping counts as the origin's absence. It sends one every second.
	originSilence = 5 * time.Second
	// A replica looks at its clock every pulse. If longestStall passes between two looks, it has been frozen.
	pulse        = 200 * time.Millisecond
	longestStall = time.Second
)

// Replica is a tracker's web service: its sockets, the player page and /healthz.
type Replica struct {
	http.Handler
	loop    *node.Loop
	board   *transport.SignalServer
	machine machine
}

// New starts a tracker for the link's stream, on a host with the given upload
// in bytes a second. It answers to the address of each of the link's trackers.
func New(link streamlink.Link, upload float64, log *slog.Logger) *Replica {
	mux := http.NewServeMux()
	r := &Replica{Handler: mux, loop: node.NewLoop()}
	r.loop.Do(func(now mesh.Time) {
		r.board = transport.NewSite(r.loop, link).SignalServer(0) // its own place in the link is never used
		r.board.Addresses = link.Trackers
		r.board.HelloRate = tracker.HelloRate(upload)
		cfg := tracker.Config{Stream: link.Stream, Upload: upload, SourceOf: r.board.SourceOf, Replica: true, Time: r.machine.time, Clock: func() uint32 { return r.machine.name }}
		cfg.Behind = func() bool { return r.machine.behind }
		r.machine = machine{Tracker: tracker.New(now, cfg, r.board, node.Rand()), log: log}
		r.beat(now)
		r.board.OriginPing = r.machine.ping
		r.board.Serve(&r.machine)
	})
	mux.Handle(streamlink.TrackerPath, rtc.Handler(r.board))
	mux.Handle("/", web.Handler())
	mux.HandleFunc("GET /healthz", r.health)
	mux.HandleFunc("GET "+streamlink.ClockPath, func(w http.ResponseWriter, _ *http.Request) { r.tellTime(w, link.TagText()) })
	return r
}

// beat goes on until the loop stops.
func (r *Replica) beat(now mesh.Time) {
	r.machine.look(now)
	r.loop.After(pulse, r.beat)
}

// tellTime answers with the stream's tag, and the latest that its clock can show, in milliseconds.
func (r *Replica) tellTime(w http.ResponseWriter, tag string) {
	var latest mesh.Time
	r.loop.Do(func(now mesh.Time) {
		if r.machine.clock.Known() {
			latest = r.machine.clock.Latest(now)
		}
	})
	if w.Header().Set("Cache-Control", "no-store"); latest == 0 {
		http.Error(w, "no origin has given the time", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, tag, latest.Milliseconds()+1)
}

func (r *Replica) health(w http.ResponseWriter, _ *http.Request) {
	heard := false
	r.loop.Do(func(now mesh.Time) { heard = now-r.machine.heard < originSilence })
	if !heard {
		http.Error(w, "the origin is not connected", http.StatusServiceUnavailable)
	}
}

// Close ends every socket.
func (r *Replica) Close() {
	r.loop.Do(func(mesh.Time) { r.board.Close() })
	r.loop.Stop()
}

// machine is a tracker that keeps bounds on the origin's clock.
type machine struct {
	*tracker.Tracker
	log   *slog.Logger
	clock clock.Clock
	name  uint32    // of that clock
	heard mesh.Time // when it last learned the time
	timed bool      // on the origin's present socket

	// While it is frozen the origin may give up on it, or die with manifests unread. What was left in the
	// socket proves nothing, so it is behind until a manifest follows a ping that was sent after it woke.
	looked, woke    mesh.Time
	behind, drained bool
}

func (m *machine) look(now mesh.Time) {
	if m.looked != 0 && now-m.looked > longestStall {
		m.woke, m.behind, m.drained = now, true, false
	}
	m.looked = now
}

func (m *machine) ping(now mesh.Time, p transport.Ping) {
	m.look(now)
	m.drained = m.drained || p.Since >= m.woke
	if m.Announce(p.Newest); p.Since == 0 {
		m.timed = false
		return
	}
	if !m.timed || p.Clock != m.name { // an origin that has restarted may be on a clock that is only a little off the old
		m.clock, m.timed = clock.Clock{}, true
		m.log.Info("following the origin's clock", "ahead", (p.Time - now).Round(time.Millisecond))
	}
	m.clock.Observe(p.Since, now, p.Time)
	m.name, m.heard = p.Clock, now
}

func (m *machine) time(now mesh.Time) (earliest, latest mesh.Time) {
	return m.clock.Earliest(now), m.clock.Latest(now)
}

func (m *machine) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if m.look(now); m.clock.Known() {
		m.Tracker.Receive(now, from, f)
		m.behind = m.behind && !(m.drained && from == mesh.Origin && wire.KindOf(f) == wire.KindPiece)
	}
}
