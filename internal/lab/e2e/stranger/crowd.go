package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/ticket"
)

const (
	// A viewer gives up on a socket after socketPatience, and tries again within retryWait.
	socketPatience = 8 * time.Second
	retryWait      = 1500 * time.Millisecond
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
	ended                                context.Context
	sockets, resumed, hellos, handshakes atomic.Int64

	mu    sync.Mutex
	waits []time.Duration // for a first Introduction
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
	r.many(n, r.rate, func(i int, from source) {
		from.ip = net.IPv4(198, 18+byte(i>>16&1), byte(i>>8), byte(i))
		from.tls = &tls.Config{
			InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1),
			CurvePreferences: []tls.CurveID{tls.X25519}, NextProtos: padding,
		}
		key := newKey()
		if r.issuer.Key != nil {
			from.ticket = r.issuer.Ticket(key.Public().(ed25519.PublicKey), time.Now().Add(ticket.UsualLife))
		}
		(&browser{crowd: c, from: from, key: key}).watch()
	})
	if slices.Sort(c.waits); len(c.waits) == 0 {
		log.Fatal("nobody was introduced; run this with make kick-off")
	}
	wait := func(part float64) float64 { return c.waits[int(part*float64(len(c.waits)-1))].Seconds() }
	return fmt.Sprintf("%d of %d introduced, after %.2f s at the median and %.2f s at most; %d sockets, %d of them returns; %d Hellos; %d offers",
		len(c.waits), n, wait(0.5), wait(1), c.sockets.Load(), c.resumed.Load(), c.hellos.Load(), c.handshakes.Load())
}

type browser struct {
	*crowd
	from source
	key  ed25519.PrivateKey

	ws      *websocket.Conn
	closed  chan struct{}
	answers chan wire.Introduction
	pinged  time.Time
}

func (b *browser) watch() {
	came := time.Now()
	hello := wire.Hello{Stream: b.link.Stream.Tag(), Upload: mesh.Mbps, First: true}
	for n := 0; b.ended.Err() == nil; {
		answer, ok := b.ask(hello)
		if !ok {
			b.sleep(retryWait/2 + mathrand.N(retryWait/2))
			continue
		}
		hello.First, hello.Floor = false, answer.Floor
		wait, dials := answer.ComeBack, 1
		switch n++; n {
		case 1:
			b.mu.Lock()
			b.waits = append(b.waits, time.Since(came))
			b.mu.Unlock()
			wait, dials = secondHello, firstDials
		case 2:
			hello.State, hello.Layers = mesh.Playing, 1
		}
		for _, to := range answer.Contacts[:min(dials, len(answer.Contacts))] {
			b.handshakes.Add(1)
			b.signal(b.ws, to, sigOffer, mathrand.Uint32())
		}
		b.sleep(wait)
	}
}

func (b *browser) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-b.ended.Done():
	}
}

// ask says Hello, on a new socket if the tracker has closed the last.
func (b *browser) ask(hello wire.Hello) (answer wire.Introduction, ok bool) {
	ctx, stop := context.WithTimeout(b.ended, socketPatience)
	defer stop()
	select {
	case <-b.closed:
		b.ws = nil
	default:
	}
	if b.ws == nil {
		ws, err := b.from.visit(ctx, b.link, b.key)
		if err != nil {
			return answer, false
		}
		if b.sockets.Add(1); !hello.First {
			b.resumed.Add(1)
		}
		b.ws, b.closed, b.answers, b.pinged = ws, make(chan struct{}), make(chan wire.Introduction, 1), time.Now()
		go b.listen(ws, b.closed, b.answers)
	}
	b.hellos.Add(1)
	if say(b.ws, hello.Append(nil)); time.Since(b.pinged) > socketPatience/2 {
		b.pinged = time.Now()
		say(b.ws, append([]byte{msgPing}, make([]byte, 20)...))
	}
	select {
	case answer = <-b.answers:
		return answer, true
	case <-b.closed:
	case <-ctx.Done():
	}
	return answer, false
}

func (b *browser) listen(ws *websocket.Conn, closed chan<- struct{}, answers chan<- wire.Introduction) {
	defer close(closed)
	defer ws.CloseNow()
	for _, msg, err := ws.Read(context.Background()); err == nil; _, msg, err = ws.Read(context.Background()) {
		var m wire.Introduction
		if msg[0] == msgRelayed && msg[signalStart]&0xf == sigOffer {
			b.signal(ws, mesh.Addr(be.Uint64(msg[1:])), sigAnswer, be.Uint32(msg[signalStart+1:]))
		} else if m.Decode(wire.Split(msg)) == nil && len(answers) == 0 {
			answers <- m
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
