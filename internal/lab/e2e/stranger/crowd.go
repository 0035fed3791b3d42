package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
)

const (
	// A viewer gives up on a socket after socketPatience, and thinks of its trackers every tick.
	socketPatience = 8 * time.Second
	tick           = 50 * time.Millisecond
	// In simulation a newcomer dials up to firstDials of its first contacts, and one of each later
	// list. A third say Hello again after secondHello, having no parents yet. Here all do.
	firstDials  = 8
	secondHello = 500 * time.Millisecond
	// A signal comes after a trip across the network and the gathering of candidates, which take up to signalDelay.
	signalDelay = 200 * time.Millisecond
	// stragglers is how long the crowd stays after the last has come.
	stragglers = 20 * time.Second

	sigOffer, sigAnswer = 1, 2
	signalStart         = 1 + 8 // after the message's kind and an address
)

// padding makes a ClientHello as long as a browser's, which has a post-quantum key in it.
// The origin declines those, and making them would only slow the crowd.
var padding = append(slices.Repeat([]string{strings.Repeat("x", 250)}, 6), "http/1.1")

// crowd is browsers that each have an address of their own.
type crowd struct {
	*run
	ended                       context.Context
	latest                      atomic.Pointer[streamlink.Link]
	sockets, hellos, handshakes atomic.Int64

	mu        sync.Mutex
	waits     []time.Duration   // for a first Introduction
	bulletins serving.Bulletins // which a viewer has from its first parent
}

// kickOff replays whole visits: TLS, the WebSocket and its proof, the Hellos, offers to
// contacts, an answer to every offer, and each return that the tracker asks for. No WebRTC follows.
//
// The browsers must seem far away, so they come from 198.18.0.0/15. They can do that only
// in a network namespace that has made the whole range its own.
func (r *run) kickOff() string {
	ended, stop := context.WithTimeout(context.Background(), r.length+stragglers)
	defer stop()
	c, n := &crowd{run: r, ended: ended}, r.rate*int(r.length.Seconds())
	r.Context, r.sources = ended, n
	c.latest.Store(&r.link)
	go c.followLinks()
	r.many(n, r.rate, func(i int, from source) {
		i += r.first
		from.ip = net.IPv4(198, 18+byte(i>>16&1), byte(i>>8), byte(i))
		from.tls = &tls.Config{
			InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(len(c.latest.Load().Trackers)),
			CurvePreferences: []tls.CurveID{tls.X25519}, NextProtos: padding,
		}
		key := newKey()
		if r.issuer.Key != nil {
			from.ticket = r.issuer.Ticket(key.Public().(ed25519.PublicKey), time.Now().Add(ticket.UsualLife))
		}
		(&browser{crowd: c, link: c.latest.Load(), from: from, key: key, lines: map[mesh.Addr]*line{}, replies: make(chan reply, 1)}).watch()
	})
	if slices.Sort(c.waits); len(c.waits) == 0 {
		log.Fatal("nobody was introduced; run this with make kick-off")
	}
	wait := func(part float64) float64 { return c.waits[int(part*float64(len(c.waits)-1))].Seconds() }
	return fmt.Sprintf("%d of %d introduced, after %.2f s at the median, %.2f s at the 99th percentile and %.2f s at most; %d sockets; %d Hellos; %d offers",
		len(c.waits), n, wait(0.5), wait(0.99), wait(1), c.sockets.Load(), c.hellos.Load(), c.handshakes.Load())
}

// followLinks has newcomers go by each link that is given on standard input, as they would if a web site had it.
func (c *crowd) followLinks() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		c.latest.Store(new(mustBeLocal(lines.Text())))
	}
}

// browser chooses its trackers as a real viewer does.
type browser struct {
	*crowd
	link       *streamlink.Link
	from       source
	key        ed25519.PrivateKey
	lines      map[mesh.Addr]*line
	replies    chan reply
	introduced atomic.Bool
}

// line is a socket to one tracker.
type line struct {
	hellos chan []byte
	closed atomic.Bool
}

// reply is an Introduction, or with none, the failure of a socket.
type reply struct {
	from mesh.Addr
	*wire.Introduction
}

func (b *browser) watch() {
	came := node.Now()
	schedule := visit.New(came, len(b.link.Trackers), b.link.Members, node.Rand())
	hello := wire.Hello{Stream: b.link.Stream.Tag(), Upload: mesh.Mbps, First: true}
	for answers, busy, timer := 0, false, time.NewTimer(0); ; {
		var r reply
		select {
		case <-b.ended.Done():
			return
		case <-timer.C:
			now := node.Now()
			if to, nonce, send := schedule.Poll(now, visit.Need{Wanted: answers < 2, Stay: busy && now-came < visit.Lasts}); send {
				hello.Nonce = nonce
				if b.mu.Lock(); answers > 0 {
					hello.Posted = b.bulletins.Digest()
				}
				b.mu.Unlock()
				b.ask(to, hello.Append(nil))
			}
			timer.Reset(tick)
			continue
		case r = <-b.replies:
		}
		if r.Introduction == nil {
			schedule.Lost(node.Now(), r.from)
			continue
		}
		schedule.Answered(node.Now(), r.Nonce, r.ComeBack)
		hello.First, hello.Floor, busy = false, r.Floor, r.Busy
		if answers++; answers == 1 {
			b.mu.Lock()
			b.waits = append(b.waits, node.Now()-came)
			b.mu.Unlock()
			timer.Reset(secondHello)
		} else {
			hello.State, hello.Layers = mesh.Playing, 1
			schedule.Poll(node.Now(), visit.Need{})
			timer.Reset(r.ComeBack)
		}
	}
}

// ask says Hello, on a new socket if the tracker has closed the last.
func (b *browser) ask(to mesh.Addr, hello []byte) {
	l := b.lines[to]
	if l == nil || l.closed.Load() {
		l = &line{hellos: make(chan []byte, 1)}
		b.lines[to] = l
		go b.call(to, l)
	}
	if len(l.hellos) == 0 {
		l.hellos <- hello
	}
}

// call opens a socket, and speaks on it until it closes.
func (b *browser) call(to mesh.Addr, l *line) {
	defer b.hear(reply{from: to})
	defer l.closed.Store(true)
	ctx, stop := context.WithTimeout(context.Background(), socketPatience)
	defer stop()
	link := *b.link
	link.Trackers = link.Trackers[to-mesh.FirstTracker:]
	ws, err := b.from.visit(ctx, link, b.key)
	if err != nil {
		return
	}
	b.sockets.Add(1)
	closed := make(chan struct{})
	go b.listen(to, ws, closed)
	for pinged := time.Now(); ; {
		select {
		case <-closed:
			return
		case hello := <-l.hellos:
			b.hellos.Add(1)
			if say(ws, hello); time.Since(pinged) > socketPatience/2 {
				pinged = time.Now()
				say(ws, append([]byte{msgPing}, make([]byte, 20)...))
			}
		}
	}
}

func (b *browser) hear(r reply) {
	select {
	case b.replies <- r:
	case <-b.ended.Done():
	}
}

func (b *browser) listen(tracker mesh.Addr, ws *websocket.Conn, closed chan<- struct{}) {
	defer close(closed)
	defer ws.CloseNow()
	for _, msg, err := ws.Read(context.Background()); err == nil; _, msg, err = ws.Read(context.Background()) {
		var m wire.Introduction
		var bulletin wire.Bulletin
		if msg[0] == msgRelayed && msg[signalStart]&0xf == sigOffer {
			b.signal(ws, mesh.Addr(be.Uint64(msg[1:])), sigAnswer, be.Uint32(msg[signalStart+1:]))
		} else if bulletin.Decode(wire.Split(msg)) == nil {
			b.mu.Lock()
			_, _ = b.bulletins.Post(b.link.Stream, stream.Bulletin(bulletin)) // a forged one is left out
			b.mu.Unlock()
		} else if m.Decode(wire.Split(msg)) == nil {
			dials := firstDials
			if b.introduced.Swap(true) {
				dials = 1
			}
			for _, to := range m.Contacts[:min(dials, len(m.Contacts))] {
				b.handshakes.Add(1)
				b.signal(ws, to, sigOffer, mathrand.Uint32())
			}
			b.hear(reply{tracker, &m})
		}
	}
}

// signal sends what Chromium would from behind a NAT: a name in .local, and an address from STUN.
func (b *browser) signal(ws *websocket.Conn, to mesh.Addr, kind byte, session uint32) {
	const host, reflexive = 0<<4 | 3, 1<<4 | 1
	text := func(s string) []byte { return append([]byte{byte(len(s))}, s...) }
	msg := be.AppendUint32(append(be.AppendUint64([]byte{msgRelay}, uint64(to)), kind), session)
	msg = slices.Concat(msg, make([]byte, 32), text(rand.Text()[:4]), text(rand.Text()[:24]),
		[]byte{host}, text(rand.Text()+"0123456789.local"), []byte{0xc0, 0},
		[]byte{reflexive}, b.from.ip.To4(), []byte{0xc0, 0})
	time.AfterFunc(mathrand.N(signalDelay), func() { say(ws, msg) })
}
