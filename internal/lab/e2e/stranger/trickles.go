package main

// Floods of the TCP port that aim at what lies behind the gate: the parsers of HTTP, TLS and WebSocket, and the relay.

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// tcpHeaders is what IP and TCP add to each write.
const tcpHeaders = 52

// metered is a connection whose writes come out of the run's uplink.
type metered struct {
	net.Conn
	run *run
}

func (m metered) Write(b []byte) (int, error) {
	if !m.run.spend(len(b) + tcpHeaders) {
		return 0, net.ErrClosed
	}
	return m.Conn.Write(b)
}

// again keeps n connections going, each made anew whenever f is done with it. They speak TLS if the link does.
func (r *run) again(n int, f func(i int, c net.Conn)) {
	r.many(n, 1000, func(i int, from source) {
		for r.spend(3 * tcpHeaders) {
			r.connect(from, func(c net.Conn) {
				if c = (metered{c, r}); must(url.Parse(r.link.Trackers[0])).Scheme == "https" {
					c = tls.Client(c, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
				}
				f(i, c)
			})
		}
	})
}

// dribble sends headers, or a body in chunks, a few bytes at a time and for ever.
func (r *run) dribble() string {
	r.again(5000, func(i int, c net.Conn) {
		opening, drop := "GET / HTTP/1.1\r\nHost: a\r\n", "a:b\r\n"
		if i/r.sources%2 == 0 {
			opening, drop = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n"
		}
		for _, err := io.WriteString(c, opening); err == nil; _, err = io.WriteString(c, drop) {
			time.Sleep(200 * time.Millisecond)
		}
	})
	return r.spent()
}

// download reads the player as fast as it comes, whole or in many ranges, to take all the upload that can be lent.
func (r *run) download() string {
	ranges := "Range: bytes=0-0" + strings.Repeat(",1-1", 1000) + "\r\n"
	r.again(200, func(i int, c net.Conn) {
		io.WriteString(c, "GET /"+heaviest()+" HTTP/1.1\r\nHost: a\r\nConnection: close\r\n"+strings.Repeat(ranges, i/r.sources%2)+"\r\n")
		n, _ := io.Copy(io.Discard, c)
		r.drawn.Add(n)
	})
	return r.spent()
}

// shakeHands replays one ClientHello, so that the origin signs and the stranger does no sums.
func (r *run) shakeHands() string {
	near, far := net.Pipe()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	hello := make([]byte, 2048)
	hello = hello[:must(far.Read(hello))]
	r.many(1000, 1000, func(_ int, from source) {
		for r.spend(len(hello) + 4*tcpHeaders) {
			r.connect(from, func(c net.Conn) {
				c.Write(hello)
				n, _ := c.Read(make([]byte, 8192))
				r.drawn.Add(int64(n))
			})
		}
	})
	return r.spent()
}

// fragment sends what the WebSocket library deals with by itself: pings, and a message of empty parts that never ends.
func (r *run) fragment() string {
	const begin, more, ping = "\x02\x80mask", "\x00\x80mask", "\x89\x80mask"
	path := must(url.Parse(r.link.Socket(0))).Path
	r.again(1000, func(i int, c net.Conn) {
		fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", path)
		if _, err := c.Read(make([]byte, 1)); err != nil {
			return
		}
		go io.Copy(io.Discard, c)
		frames := strings.Repeat([]string{more, ping}[i/r.sources%2], 200)
		for _, err := io.WriteString(c, begin); err == nil; _, err = io.WriteString(c, frames) {
		}
	})
	return r.spent()
}

// offerToAll has a thousand identities make offers that lead nowhere, to the origin and to every viewer that they hear of.
func (r *run) offerToAll() string {
	const each = 10 // a second, which is all that a visitor may send
	var mu sync.Mutex
	known, own := []mesh.Addr{mesh.Origin}, map[mesh.Addr]bool{}
	hello := (&wire.Hello{Stream: r.link.Stream.Tag(), First: true}).Append(nil)
	r.many(1000, 500, func(_ int, from source) {
		key := newKey()
		mu.Lock()
		own[addrOf(key)] = true
		mu.Unlock()
		ws, err := from.visit(r, r.link, key)
		if err != nil {
			return
		}
		defer context.AfterFunc(r, func() { ws.CloseNow() })()
		go listenFor(r, ws, func(contact mesh.Addr) {
			mu.Lock()
			defer mu.Unlock()
			if !own[contact] && !slices.Contains(known, contact) {
				known = append(known, contact)
			}
		})
		for msg, ticks := hello, time.Tick(time.Second/each); r.spend(len(msg)+tcpHeaders) && say(ws, msg); <-ticks {
			mu.Lock()
			msg = vainOffer(known[mathrand.N(len(known))])
			mu.Unlock()
		}
	})
	return fmt.Sprint(r.spent(), ", to ", len(known), " nodes")
}

func listenFor(ctx context.Context, ws *websocket.Conn, heard func(contact mesh.Addr)) {
	for _, msg, err := ws.Read(ctx); err == nil; _, msg, err = ws.Read(ctx) {
		if m := new(wire.Introduction); m.Decode(wire.Split(msg)) == nil {
			for _, contact := range m.Contacts {
				heard(contact)
			}
		}
	}
}

// vainOffer names eight hosts on loopback, at the port that discards.
func vainOffer(to mesh.Addr) []byte {
	const hostIPv4 = 0<<4 | 1
	msg := be.AppendUint32(append(be.AppendUint64([]byte{msgRelay}, uint64(to)), sigOffer), mathrand.Uint32())
	msg = slices.Concat(msg, make([]byte, 32), []byte{4}, []byte(rand.Text()[:4]), []byte{22}, []byte(rand.Text()[:22]))
	for host := range byte(8) {
		msg = append(msg, hostIPv4, 127, 9, 9, 1+host, 0, 9)
	}
	return msg
}
