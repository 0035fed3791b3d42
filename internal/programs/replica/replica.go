// Package replica runs a tracker apart from the origin.
//
// Viewers take the time from a tracker, and it must be the origin's. So a
// replica keeps the origin's time rather than its own, and answers nobody until
// it has learned it.
package replica

import (
	"log/slog"
	"net/http"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/web"
)

const (
	// A reading of the origin's clock moves the estimate by 1/smoothing of the
	// difference, since it carries the network's jitter. Readings that are off by
	// more than leap, leapReadings times in a row, mean that the clock has changed.
	smoothing    = 8
	leap         = 250 * time.Millisecond
	leapReadings = 3
	// originSilence is how long without a reading counts as the origin's absence:
	// several of its pings.
	originSilence = 5 * time.Second
)

// Replica is a tracker's web service: its sockets, the player page and /healthz.
type Replica struct {
	http.Handler
	loop    *node.Loop
	board   *transport.SignalServer
	machine machine
}

// New starts a tracker for the link's stream, on a host with the given upload
// in bytes a second.
func New(link streamlink.Link, upload float64, log *slog.Logger) *Replica {
	mux := http.NewServeMux()
	r := &Replica{Handler: mux, loop: node.NewLoop()}
	r.loop.Do(func(mesh.Time) {
		r.board = transport.NewSite(r.loop, link).SignalServer(0) // its own place in the link is never used
		r.board.HelloRate = tracker.HelloRate(upload)
		var t *tracker.Tracker
		r.machine.start = func(now mesh.Time) mesh.Machine {
			log.Info("following the origin's clock", "ahead", r.machine.ahead.Round(time.Millisecond))
			t = tracker.New(now, tracker.Config{Stream: link.Stream, Upload: upload, SourceOf: r.board.SourceOf, Replica: true}, r.board, node.Rand())
			return t
		}
		r.board.OriginPing = func(now, origin mesh.Time, newest stream.Mark) {
			r.machine.read(now, origin)
			t.Announce(newest)
		}
		r.board.Serve(&r.machine)
	})
	mux.Handle(streamlink.TrackerPath, rtc.Handler(r.board))
	mux.Handle("/", web.Handler())
	mux.HandleFunc("GET /healthz", r.health)
	return r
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

// machine runs another on the origin's clock.
type machine struct {
	start  func(now mesh.Time) mesh.Machine
	inner  mesh.Machine // nil until the first reading
	ahead  time.Duration
	last   mesh.Time // that inner was told
	heard  mesh.Time
	leaped int
}

func (m *machine) read(now, origin mesh.Time) {
	m.heard = now
	if off := origin - now - m.ahead; m.inner != nil && off.Abs() <= leap {
		m.ahead, m.leaped = m.ahead+off/smoothing, 0
	} else if m.leaped++; m.inner == nil || m.leaped == leapReadings {
		// A machine's clock may not run backwards, and all its state is soft.
		m.ahead, m.last, m.leaped = origin-now, origin, 0
		m.inner = m.start(origin)
	}
}

func (m *machine) time(now mesh.Time) mesh.Time {
	m.last = max(m.last, now+m.ahead)
	return m.last
}

func (m *machine) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if m.inner != nil {
		m.inner.Receive(m.time(now), from, f)
	}
}

func (m *machine) Closed(now mesh.Time, addr mesh.Addr) {
	if m.inner != nil {
		m.inner.Closed(m.time(now), addr)
	}
}

// A tracker neither dials nor wakes.

func (m *machine) Connected(mesh.Time, mesh.Addr) {}
func (m *machine) Wake(mesh.Time)                 {}
func (m *machine) NextWake() mesh.Time            { return mesh.Never }
