// Package replica runs a tracker apart from the origin.
package replica

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/places"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/metrics"
	"layermesh/internal/programs/replica/lone"
	"layermesh/internal/programs/web"
)

// originSilence is how long without a ping counts as the origin's absence. It sends one every second.
const originSilence = 5 * time.Second

// page is the same for every stream, and takes megabytes.
var page = sync.OnceValue(web.Handler)

// Replica is a tracker's web service: its sockets, the player page, /healthz and /metrics.
type Replica struct {
	http.Handler
	loop      *node.Loop
	site      *transport.Site
	board     *transport.SignalServer
	machine   *lone.Tracker
	heard     mesh.Time // when it last learned the time
	stop      context.CancelFunc
	seeking   sync.WaitGroup
	reception *rtc.Reception // or nil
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
	// Crowded is as in [tracker.Config].
	Crowded func() bool
	Places  *places.Map // or nil
	// Reception, if set, takes visits at its UDP port, once an origin has given it a certificate.
	Reception *rtc.Reception
}

// Start is [New] for a tracker that must tell itself from the others.
func Start(c Config, log *slog.Logger) *Replica {
	link, upload := c.Link, c.Upload
	mux := http.NewServeMux()
	r := &Replica{Handler: mux, loop: node.NewLoop(), reception: c.Reception}
	readings := objectserver.New(objectserver.Config{Names: objects.Names{Tag: link.Stream.Tag()}, Clock: r.readClock})
	r.loop.Do(func(now mesh.Time) {
		r.site = transport.NewSite(r.loop, link)
		r.board = r.site.SignalServer(0) // its own place in the link is never used
		r.board.Addresses, r.board.Locate = c.Addresses, c.Locate
		if c.Reception != nil {
			r.board.Entrusted = func(secret []byte) { c.Reception.Host(c.Link.Stream.Tag(), secret, r.board) }
			r.board.Stamped = c.Reception.Stamp
		}
		r.board.HelloRate, r.board.Places = tracker.HelloRate(upload), c.Places.Of
		r.machine = lone.New(now, tracker.Config{Stream: link.Stream, Upload: upload, SourceOf: r.board.SourceOf, PlaceOf: r.board.PlaceOf, Crowded: c.Crowded}, r.board, node.Rand())
		r.machine.Posted = func(now mesh.Time, b stream.Bulletin) {
			r.site.Follow(now, b)
			if b.Topic == stream.Servers { // for an origin that has lost its disk
				readings.Post(b)
			}
		}
		r.board.OriginPing = func(now mesh.Time, p transport.Ping) {
			if p.Since != 0 {
				if now-r.heard >= originSilence || p.Clock != r.machine.ClockName() {
					log.Info("following the origin's clock", "ahead", (p.Time - now).Round(time.Millisecond))
				}
				r.heard = now
			}
			r.machine.Ping(now, p)
			readings.Announce(p.Newest, r.machine.Segment())
		}
		r.board.Serve(r.machine)
	})
	mux.Handle(streamlink.TrackerPath, rtc.Handler(r.board))
	mux.Handle("/", page())
	mux.HandleFunc("GET /healthz", r.health)
	mux.Handle("GET /metrics", metrics.Handler("tracker", r.Figures))
	mux.HandleFunc("GET "+readings.Folder()+objects.NowName, readings.ServeNow)
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	if c.Locate != nil {
		r.seeking.Go(func() { r.seek(ctx, link) })
	}
	return r
}

// Trusts implements [lineup.Truster].
func (r *Replica) Trusts(key ed25519.PublicKey) bool { return r.board.IsRelay(key) }

// readClock returns the name of the origin's clock, and bounds on what it shows.
func (r *Replica) readClock() (name uint32, earliest, latest mesh.Time, known bool) {
	r.loop.Do(func(now mesh.Time) {
		if name, known = r.machine.ClockName(), r.machine.KnowsTime(); known {
			earliest, latest = r.machine.Time(now)
		}
	})
	return name, earliest, latest, known
}

func (r *Replica) health(w http.ResponseWriter, _ *http.Request) {
	heard := false
	r.loop.Do(func(now mesh.Time) { heard = now-r.heard < originSilence })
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
	if r.reception != nil {
		r.reception.Dismiss(r.board)
	}
}
