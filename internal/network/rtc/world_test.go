package rtc

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// patience is far more than anything here takes; it only ends a failing test.
const patience = 30 * time.Second

var hello = mesh.Frame{Head: []byte{byte(wire.KindHello)}}

// event is one call to a machine.
type event struct {
	what  string
	addr  mesh.Addr
	frame []byte
}

// party is a process whose machine only records what it is told.
type party struct {
	t      testing.TB
	loop   *node.Loop
	net    mesh.Network
	addr   mesh.Addr
	stack  *Stack
	events chan event
	stop   func()
}

func newParty(t testing.TB) *party {
	return &party{t: t, loop: node.NewLoop(), events: make(chan event, 10_000)}
}

func (p *party) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	p.events <- event{"frame", from, slices.Concat(f.Head, f.Body)}
}
func (p *party) Connected(_ mesh.Time, to mesh.Addr) { p.note("connected", to) }
func (p *party) Closed(_ mesh.Time, to mesh.Addr)    { p.note("closed", to) }
func (p *party) Wake(mesh.Time)                      {}
func (p *party) NextWake() mesh.Time                 { return mesh.Never }

// note leaves out the sockets to trackers, which come and go.
func (p *party) note(what string, addr mesh.Addr) {
	if !addr.IsTracker() {
		p.events <- event{what: what, addr: addr}
	}
}

func (p *party) dial(to, via mesh.Addr)          { p.loop.Do(func(mesh.Time) { p.net.Dial(to, via) }) }
func (p *party) send(to mesh.Addr, f mesh.Frame) { p.loop.Do(func(mesh.Time) { p.net.Send(to, f) }) }
func (p *party) hangup(to mesh.Addr)             { p.loop.Do(func(mesh.Time) { p.net.Hangup(to) }) }

func (p *party) next() event {
	p.t.Helper()
	select {
	case e := <-p.events:
		return e
	case <-time.After(patience):
		p.t.Fatalf("%x was told nothing", p.addr)
		return event{}
	}
}

func (p *party) want(what string, addr mesh.Addr) []byte {
	p.t.Helper()
	e := p.next()
	if e.what != what || e.addr != addr {
		p.t.Fatalf("%x was told %s %x, want %s %x", p.addr, e.what, e.addr, what, addr)
	}
	return e.frame
}

// meet connects p to q, and checks that frames pass both ways.
func (p *party) meet(q *party, via mesh.Addr) {
	p.t.Helper()
	p.dial(q.addr, via)
	p.want("connected", q.addr)
	p.chat(q)
}

func (p *party) chat(q *party) {
	p.t.Helper()
	p.send(q.addr, hello)
	q.want("frame", p.addr)
	q.send(p.addr, hello)
	p.want("frame", q.addr)
}

// world is a tracker, and the link to it.
type world struct {
	t        testing.TB
	key      ed25519.PrivateKey
	link     streamlink.Link
	tracker  *party
	site     *transport.Site
	board    *transport.SignalServer
	server   *httptest.Server
	wrap     func(*Stack) transport.Stack // for the endpoints started next
	capacity float64                      // likewise
	listen   string                       // likewise, if not any port
}

func newWorld(t testing.TB) *world {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	public, key, _ := ed25519.GenerateKey(nil)
	w := &world{t: t, key: key, link: streamlink.Link{Stream: stream.Identity{Key: public, Name: "test"}}}
	w.startTracker("127.0.0.1:0")
	return w
}

func (w *world) startTracker(address string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		w.t.Fatal(err)
	}
	w.link.Trackers = []string{"http://" + listener.Addr().String()}
	p := newParty(w.t)
	p.loop.Do(func(mesh.Time) {
		w.site = transport.NewSite(p.loop, w.link)
		w.board = w.site.SignalServer(0)
		w.board.Serve(p)
	})
	board := w.board
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: Handler(board)}}
	server.Start()
	p.net, p.addr, p.stop = board, mesh.Tracker(0), func() {
		p.loop.Do(func(mesh.Time) { board.Close() })
		p.loop.Stop()
		server.Close()
	}
	w.tracker, w.server = p, server
	w.t.Cleanup(p.stop)
}

// start runs an endpoint in a process of its own.
func (w *world) start(id transport.Identity) *party {
	p := newParty(w.t)
	p.loop.Do(func(mesh.Time) { w.serve(p, transport.NewSite(p.loop, w.link), id) })
	return p
}

func (w *world) serve(p *party, site *transport.Site, id transport.Identity) {
	var err error
	if p.stack, err = Listen(Config{Listen: cmp.Or(w.listen, "127.0.0.1:0"), ICE: w.link.ICE, Capacity: w.capacity}); err != nil {
		panic(err)
	}
	var stack transport.Stack = p.stack
	if w.wrap != nil {
		stack = w.wrap(p.stack)
	}
	e := site.Endpoint(stack, id)
	e.Serve(p)
	p.net, p.addr, p.stop = e, e.Addr(), func() {
		p.loop.Do(func(mesh.Time) { e.Close() })
		p.stack.Close()
		p.loop.Stop()
	}
	w.t.Cleanup(p.stop)
}

// viewer starts a viewer that has said Hello.
func (w *world) viewer() *party {
	p := w.start(transport.Anonymous())
	p.send(w.tracker.addr, hello)
	w.tracker.want("frame", p.addr)
	return p
}

// reach dials until it succeeds, as a viewer does.
func (p *party) reach(to, via mesh.Addr) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if p.dial(to, via); p.next().what == "connected" {
			return
		}
	}
	p.t.Fatalf("%x never reached %x", p.addr, to)
}

func block(n int) mesh.Frame {
	b := make([]byte, n)
	rand.Read(b)
	b[0], b[1] = byte(wire.KindPiece), 1
	return wire.Split(b)
}
