// Package relay is a viewer on a server. It fetches from the mesh like any other, and gives
// its upload to the mesh, to viewers who cannot use WebRTC, and to players of HLS.
//
//	host.go     what its streams have in common
//	source.go   what it has to give, learned from its own peer
//	quality.go  how many layers that fetches
//	budget.go   how its upload is divided; ration.go holds HLS and caches to their part
//	objects.go  serving the video over HTTPS
//	places.go   which viewers are served so, and which wait
//	rewind.go   older video, for viewers who rewind and for catchup.go
//	commentary.go  the sound that the mesh does not carry
//	link.go     how much its link really carries
//
// The viewers' side is in package cdn, and docs/operators/relays.md explains the whole.
package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"math"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/metrics"
	"layermesh/internal/video/hls"
)

const (
	// What televisions and caches take is averaged over rationMemory.
	rationMemory = 3 * time.Second
	// The mesh's part is changed only by more than planSlack, and only every planEvery, since its pacer then starts afresh.
	planSlack = 0.05
	planEvery = 500 * time.Millisecond
	// mostWaiting bounds the segments that are waiting to be packaged as HLS.
	mostWaiting = 16
)

// Config says what to relay, and how.
type Config struct {
	Network rtc.Config
	Upload  float64 // in bytes a second, for everything
	Memory  int     // the bytes of older video that it keeps for viewers who rewind

	// Key signs the relay's reports to the origin, whose dashboard shows it by Name. With no key, it makes one up.
	Key  ed25519.PrivateKey
	Name string

	// The rest is as in [Stream].
	Link         streamlink.Link
	TrackersFile string
	Tickets      ticket.Source
	HLSSecret    []byte
}

// Stream is one that a relay is to carry.
type Stream struct {
	Link streamlink.Link
	// TrackersFile, if set, is where it remembers the broadcast's latest trackers.
	TrackersFile string
	// If the link has an issuer, the relay needs Tickets of its own, and signs the sessions of HLS players with HLSSecret.
	Tickets   ticket.Source
	HLSSecret []byte
}

// Relay is a relay's web service for one stream: its objects, its HLS, /healthz and /metrics.
type Relay struct {
	http.Handler
	*Host
	alone       bool // the host is closed with it
	tag, id     string
	share       *budget.Share
	given       atomic.Int64 // what that comes to, in bytes a second
	log         *slog.Logger
	stack       *rtc.Share
	viewer      *viewer.Viewer
	began       time.Time
	hls         *hls.Server
	hlsGate     *hlsGate // with tickets
	ration      ration
	televisions televisions
	plays       chan peer.Play
	stop        context.CancelFunc
	running     sync.WaitGroup
	places      *places
	memory      *memory
	visitors    visitors
	sounds      singleflight.Group
	source      *source // which belongs to the viewer's loop
}

// Start runs a relay for only the stream of [Config.Link]. Serve it behind a gate with its [Host.Limits].
func Start(cfg Config, log *slog.Logger) (*Relay, error) {
	h, err := NewHost(cfg, log)
	if err != nil {
		return nil, err
	}
	r := h.Carry(Stream{cfg.Link, cfg.TrackersFile, cfg.Tickets, cfg.HLSSecret}, log)
	r.alone = true
	return r, nil
}

// Carry joins one stream's mesh.
func (h *Host) Carry(cfg Stream, log *slog.Logger) *Relay {
	share := h.budget.Join(1)
	upload, stack := max(share.Claim(0), leastUpload), h.stack.Share()
	link, mux := recalled(cfg.Link, cfg.TrackersFile), http.NewServeMux()
	names := namesOf(link, cfg.HLSSecret)
	r := &Relay{
		Handler: mux, tag: link.TagText(), id: rand.Text(), Host: h, share: share, log: log, stack: stack,
		began: time.Now(), hls: hls.NewServer(names), plays: make(chan peer.Play, mostWaiting), places: newPlaces(upload, runtime.GOMAXPROCS(0)),
	}
	r.source = &source{
		Identity: link.Stream, now: node.Now, opened: r.opened,
		objects: objectserver.New(objectserver.Config{Names: names, Rule: ticket.RuleOf(link), Clock: r.clock, Allow: r.allow}),
	}
	r.visitors.came = map[string]time.Time{}
	r.memory = &memory{id: link.Stream, limit: h.memory, allow: r.ration.allowReplay, transport: h.client.Transport}
	r.hls.Allow, r.hls.Refund = r.televisions.counting(r.hls.Names, r.ration.allow), r.ration.refund
	own := peer.Config{
		RelayKey: h.key, Upload: upload, Meter: stack.Sent, Verifier: r.source, Noticed: r.noticed, Posted: r.posted, Clock: &r.source.clock,
	}
	r.given.Store(int64(upload))
	q := quality{source: r.source}
	own.Rules.Layers = func(s peer.Stats) int {
		held, _, _ := r.places.count()
		q.upload = float64(r.given.Load())
		return q.layers(node.Now(), s, held)
	}
	r.viewer = viewer.JoinAsRelay(stack, link, own, player{r})
	if rule := ticket.RuleOf(link); rule.Issuer != nil {
		r.viewer.KeepTicket(rule, logged(cfg.Tickets, log))
		r.hlsGate = &hlsGate{rule: rule, secret: cfg.HLSSecret, originTime: r.viewer.OriginTime, ownTime: node.Now}
		r.hls.Admit = r.hlsGate.admit
	}
	for path, handler := range r.routes(link) {
		mux.Handle("GET "+path, handler)
	}
	for _, path := range []string{r.source.objects.Folder(), link.HLSPath()} {
		mux.HandleFunc("OPTIONS "+path, func(w http.ResponseWriter, _ *http.Request) { httpd.Preflight(w, "*") })
	}

	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.running.Go(func() { r.replan(ctx) })
	r.running.Go(func() { r.report(ctx, cfg.TrackersFile) })
	r.running.Go(func() { catchUp(ctx, r.hls, r.memory) })
	r.running.Go(func() { r.packageHLS(ctx) })
	return r
}

// routes returns all that the relay serves, by path.
func (r *Relay) routes(link streamlink.Link) map[string]http.Handler {
	return map[string]http.Handler{
		r.source.objects.Folder():     http.HandlerFunc(r.serveObjects),
		r.source.objects.PastFolder(): r.source.objects.ServePast(r.memory),
		link.HLSPath():                r.hls,
		"/healthz":                    http.HandlerFunc(r.health),
		"/metrics":                    metrics.Handler("relay", r.Figures),
	}
}

// noticed takes a notice of a pause from the relay's own peer.
func (r *Relay) noticed(now mesh.Time, n wire.Notice) {
	r.source.noticed(now, n)
	r.hls.Hear(n.Newest)
}

// posted takes a bulletin from the relay's own peer.
func (r *Relay) posted(b stream.Bulletin) {
	r.source.objects.Post(b)
	switch b.Topic {
	case stream.Marks:
		r.hls.PostMarks(b.Body)
	case stream.Programme:
		bill, _ := programme.Decode(b.Body) // one that cannot be read says nothing
		r.hls.Post(bill)
		for _, before := range bill.Matches {
			if before.State == programme.Ended && bill.OnAir() {
				r.memory.shut(before.Last)
			}
		}
	}
}

// logged tells the operator of each failure, long before the ticket in hand runs out.
func logged(source ticket.Source, log *slog.Logger) ticket.Source {
	return func(r ticket.Request) (string, error) {
		token, err := source(r)
		if err != nil {
			log.Warn("cannot get a ticket", "error", err)
		}
		return token, err
	}
}

// Close leaves the mesh.
func (r *Relay) Close() {
	r.stop()
	r.running.Wait()
	r.viewer.Leave()
	r.stack.Close()
	r.share.Leave()
	if r.alone {
		r.Host.Close()
	}
}

// replan keeps the plan up with the demand.
func (r *Relay) replan(ctx context.Context) {
	given, changed := float64(r.given.Load()), mesh.Time(0)
	var toMesh float64
	sent := r.stack.Sent()
	var d demand
	var told transport.Diagnosis
	for ticks := time.Tick(reviewEvery); ; {
		if why := r.viewer.Diagnosis(); why != told {
			if told = why; why != transport.NoProblem {
				r.log.Warn("cannot reach the mesh", "why", why.String())
			}
		}
		stats, baseLen := r.viewer.Stats(), 0
		r.viewer.Do(func(now mesh.Time) {
			if r.source.clock.Known() {
				origin := r.source.clock.Earliest(now)
				paused := stats.Reason == status.Paused && origin < r.source.until // the reason may be from before a freeze
				r.hls.SetTime(origin, r.source.well(now) || paused)
			}
			d.format, baseLen = r.source.format(), r.source.latestBase(now)
		})
		d.layers = max(stats.Aim, stats.Layers) // with no mesh it has no aim, and takes what the origin gives
		live, replays := r.ration.drawn()
		d.hls += (live - d.hls*reviewEvery.Seconds()) / rationMemory.Seconds()
		d.replays += (replays - d.replays*reviewEvery.Seconds()) / rationMemory.Seconds()
		before := sent
		sent = r.stack.Sent()
		toMesh += (float64(sent-before) - toMesh*reviewEvery.Seconds()) / rationMemory.Seconds()
		share, now := r.claim(d, toMesh), node.Now()
		r.given.Store(int64(share))
		r.places.setUpload(share)
		r.memory.setLimit(int(float64(r.Host.memory) * (r.share.Part() / r.upload)))
		d.ceded = 1 - share/r.upload
		p := r.places.review(now, d, baseLen)
		if len(d.format.Ladder) > 0 {
			r.ration.refill(p.hls, headroom*d.format.Rate(1), reviewEvery)
			r.ration.leave(p.replays, reviewEvery)
		}
		if math.Abs(p.mesh-given) > planSlack*p.mesh && now >= changed+planEvery || given > share {
			given, changed = p.mesh, now
			r.viewer.SetUpload(given)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (r *Relay) packageHLS(ctx context.Context) {
	var once sync.Once
	for {
		select {
		case play := <-r.plays:
			play.Segment.Annex = r.source.objects.Annex(play.Seq)
			r.memory.add(play.Segment, play.Held)
			if err := r.hls.Add(play.Segment, play.Held); err != nil {
				once.Do(func() { r.log.Warn("cannot serve this stream as HLS", "segment", play.Seq, "error", err) })
			}
		case <-ctx.Done():
			return
		}
	}
}

// player implements [peer.Player].
type player struct{ *Relay }

func (p player) Play(_ mesh.Time, play peer.Play) {
	if play.Layers == 0 {
		return
	}
	play.Segment.Pieces = slices.Clone(play.Segment.Pieces)
	select {
	case p.plays <- play:
	default: // another relay, or a blank, stands in for it
	}
}

func (p player) Status(_ mesh.Time, r status.Reason) {
	go p.log.Info("relay is "+r.State().String(), "reason", r.String())
}
