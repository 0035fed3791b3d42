package replica_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/replica"
)

const (
	upload = 20 * mesh.Mbps
	// patience is far more than anything here takes; it only ends a failing test.
	patience = time.Minute
)

var (
	format  = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{100}, Clock: node.NewLoop().ClockName()}
	network = rtc.Config{Listen: "127.0.0.1:0", Loopback: true}
	quiet   = slog.New(slog.DiscardHandler)
)

// world is a broadcast on real sockets. The test stands in for the ledger: it hands every member the same segments and bulletins.
type world struct {
	*testing.T
	key  ed25519.PrivateKey
	link streamlink.Link

	mu      sync.Mutex
	fed     []*origin
	list    servers.List
	posted  stream.Bulletin
	live    []stream.Segment
	viewers []*watcher
}

// server is a port, which may be in the link before anything is served on it.
type server struct {
	servers.Server
	listener net.Listener
	stop     func()
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	public, key, _ := ed25519.GenerateKey(nil)
	return &world{T: t, key: key, link: streamlink.Link{Stream: stream.Identity{Key: public, Name: "final"}}}
}

func (w *world) port(role servers.Role) *server {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() { l.Close() })
	return &server{Server: servers.Server{Role: role, Address: "http://" + l.Addr().String()}, listener: l}
}

// linked returns a port that the link names.
func (w *world) linked(role servers.Role) *server {
	s := w.port(role)
	if role == servers.Relay {
		w.link.Relays = append(w.link.Relays, s.Address)
	} else {
		w.link.Trackers = append(w.link.Trackers, s.Address)
	}
	return s
}

func (w *world) serve(s *server, h http.Handler, closers ...func()) {
	web := &http.Server{Handler: h}
	go web.Serve(s.listener)
	s.stop = sync.OnceFunc(func() {
		web.Close()
		for _, f := range closers {
			f()
		}
	})
	w.Cleanup(s.stop)
}

// locate finds a server in the list. Until then it answers to no name.
func (s *server) locate(listed []string, _ bool) []string {
	if slices.Contains(listed, s.Address) {
		return []string{s.Address}
	}
	return nil
}

func (w *world) startTracker(s *server) *server {
	r := replica.Start(replica.Config{Link: w.link, Upload: upload, Addresses: s.locate(w.link.Trackers, false), Locate: s.locate}, quiet)
	w.serve(s, r, r.Close)
	return s
}

func (w *world) startRelay(s *server) *server {
	r, err := relay.Start(relay.Config{Link: w.link, Upload: upload, Network: network}, quiet)
	if err != nil {
		w.Fatal(err)
	}
	w.serve(s, r, r.Close)
	w.until("the relay has the stream", func() bool { return r.Health().OK })
	return s
}

type origin struct {
	*server
	*member.Member
	loop     *node.Loop
	site     *transport.Site
	endpoint *transport.Endpoint
}

// startIdle starts an origin that nobody feeds.
func (w *world) startIdle(s *server, serving bool) *origin {
	stack, err := rtc.Listen(network)
	if err != nil {
		w.Fatal(err)
	}
	o := &origin{server: s, loop: node.NewLoop()}
	var board *transport.SignalServer
	o.loop.Do(func(now mesh.Time) {
		o.site = transport.NewSite(o.loop, w.link)
		o.endpoint, board = o.site.Endpoint(stack, transport.Vouched(w.key, mesh.Origin)), o.site.SignalServer(0)
		board.Addresses = []string{s.Address}
		o.Member = member.New(now, member.Config{
			Seeder:  seeder.Config{Stream: w.link.Stream, Format: format, Upload: upload},
			Tracker: tracker.Config{Stream: w.link.Stream, Upload: upload, Clock: o.loop.ClockName, Share: func(msg []byte) { go w.share(o, msg) }},
		}, o.endpoint, board, node.Rand())
		o.setServing(now, serving)
		o.endpoint.Serve(o.Member)
		board.Serve(o.Tracker)
	})
	// It dies without a word to its children.
	w.serve(s, rtc.Handler(board), func() {
		w.starve(o)
		o.loop.Do(func(mesh.Time) { board.Close() })
		o.loop.Stop()
		stack.Close()
	})
	return o
}

func (o *origin) setServing(now mesh.Time, serving bool) {
	o.SetServing(now, serving)
	o.endpoint.SetServing(now, serving)
}

func (o *origin) announce(now mesh.Time, seg stream.Segment) {
	o.Announce(now, seg)
	o.endpoint.Announce(now, seg.Mark(), 0)
}

func (o *origin) post(now mesh.Time, b stream.Bulletin) {
	o.Post(now, b)
	o.site.Follow(now, b)
}

func (o *origin) children() (n int) {
	o.loop.Do(func(mesh.Time) { n = o.Seeder.Stats().Children })
	return n
}

func (o *origin) audience() (n int) {
	o.loop.Do(func(now mesh.Time) { n = o.Tracker.Census(now).Audience })
	return n
}

func (w *world) startMember(s *server) *origin {
	o := w.startIdle(s, true)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fed = append(w.fed, o)
	o.loop.Do(func(now mesh.Time) {
		if w.posted.Version != 0 {
			o.post(now, w.posted)
		}
		for _, seg := range w.live {
			o.announce(now, seg)
		}
	})
	return o
}

func (w *world) starve(o *origin) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fed = slices.DeleteFunc(w.fed, func(m *origin) bool { return m == o })
}

// freeze stops a member with all its sockets open, until the test ends.
func (w *world) freeze(o *origin) {
	w.starve(o)
	go o.loop.Do(func(mesh.Time) { <-w.Context().Done() })
}

// each calls f on the loop of every member that is fed, after a change that they must all see whole.
func (w *world) each(change func(), f func(*origin, mesh.Time)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	for _, o := range w.fed {
		o.loop.Do(func(now mesh.Time) { f(o, now) })
	}
}

func (w *world) share(from *origin, msg []byte) {
	w.each(func() {}, func(o *origin, now mesh.Time) {
		if o != from {
			o.Shared(now, msg)
		}
	})
}

// post signs a new list.
func (w *world) post(all ...*server) {
	var wanted servers.List
	for _, s := range all {
		wanted.Servers = append(wanted.Servers, s.Server)
	}
	next, err := w.list.Revise(wanted)
	if err != nil {
		w.Fatal(err)
	}
	w.each(func() {
		w.list, w.posted = next, stream.Bulletin{Version: w.posted.Version + 1, Body: next.Encode()}.Sign(w.key, w.link.Stream.Name)
	}, func(o *origin, now mesh.Time) { o.post(now, w.posted) })
}

// broadcast makes segments until the test ends.
func (w *world) broadcast() {
	go func() {
		began, ticks := node.Now(), time.Tick(format.Segment)
		for seq := uint32(1); w.Context().Err() == nil; seq++ {
			base := make([]byte, int(format.Rate(1)))
			rand.Read(base)
			seg, err := stream.Sign(w.key, w.link.Stream.Name, format, seq, began+time.Duration(seq-1)*format.Segment+format.Delay, [][]byte{base})
			if err != nil {
				panic(err)
			}
			w.each(func() { w.live = append(w.live[max(len(w.live)-format.Window()+2, 0):], seg) }, func(o *origin, now mesh.Time) { o.announce(now, seg) })
			<-ticks
		}
	}()
}

func (w *world) until(what string, holds func() bool) {
	w.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			w.Fatalf("it never came about that %s", what)
		}
	}
}

type watcher struct{ *viewer.Viewer }

func (watcher) Play(mesh.Time, peer.Play)       {}
func (watcher) Status(mesh.Time, status.Reason) {}

// walled is a stack behind a firewall that lets no UDP through.
type walled struct{ transport.Stack }

type noConn struct{ transport.Conn }

func (walled) Connect(*transport.Description, transport.Events) transport.Conn { return noConn{} }
func (noConn) Close()                                                          {}

// watch starts a viewer with the link as it was first given out.
func (w *world) watch(udp bool) *watcher {
	stack, err := rtc.Listen(network)
	if err != nil {
		w.Fatal(err)
	}
	v, way := &watcher{}, transport.Stack(stack)
	if !udp {
		way = walled{stack}
	}
	v.Viewer = viewer.Join(way, w.link, peer.Config{}, watcher{})
	w.Cleanup(func() {
		v.Leave()
		stack.Close()
	})
	w.viewers = append(w.viewers, v)
	return v
}

// play waits until every viewer has played so many more segments, and fails the test if any has ever skipped one.
func (w *world) play(when string, segments int) {
	w.Helper()
	var goals []int
	for _, v := range w.viewers {
		goals = append(goals, v.Stats().Played+segments)
	}
	for i, v := range w.viewers {
		w.until("all play "+when, func() bool { return v.Stats().Played >= goals[i] || v.Stats().Skipped > 0 })
		if s := v.Stats(); s.Skipped > 0 {
			w.Fatalf("%s, viewer %d has skipped: %+v", when, i, s)
		}
	}
}
