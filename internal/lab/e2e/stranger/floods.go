package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// connect runs f on a connection, which is reset afterwards or when the attack ends.
func (r *run) connect(from source, f func(net.Conn)) {
	if c, err := from.dial(r, "tcp", r.address); err == nil {
		c.(*net.TCPConn).SetLinger(0)
		defer c.Close()
		defer context.AfterFunc(r, func() { c.Close() })()
		f(c)
	}
}

const head = "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"

func (r *run) holdConnections() string {
	var opened atomic.Int64
	r.many(5000, 1000, func(_ int, from source) {
		r.connect(from, func(c net.Conn) {
			opened.Add(1)
			io.WriteString(c, head)
			io.Copy(io.Discard, c)
		})
	})
	return fmt.Sprint(opened.Load(), " connections")
}

func (r *run) readNothing() string {
	const pipelines, batch, every = 100, 22, 100 * time.Millisecond // 22,000 a second
	var heads, resets atomic.Int64
	var both sync.WaitGroup
	both.Go(func() {
		r.many(pipelines, 1000, func(_ int, from source) {
			for ticks := time.Tick(every); r.Err() == nil; <-ticks {
				r.connect(from, func(c net.Conn) {
					for ; c.SetDeadline(time.Now().Add(every)) == nil; <-ticks {
						if _, err := io.WriteString(c, strings.Repeat(head, batch)); err != nil {
							return
						}
						heads.Add(batch)
					}
				})
			}
		})
	})
	r.many(400*int(r.length.Seconds()), 400, func(i int, from source) {
		r.connect(from, func(c net.Conn) {
			io.WriteString(c, "GET /"+heaviest()+" HTTP/1.1\r\nHost: a\r\n\r\n")
			if resets.Add(1); i/r.sources%2 == 0 { // half of them wait for the reply to begin
				c.Read(make([]byte, 1))
			}
		})
	})
	both.Wait()
	return fmt.Sprint(heads.Load(), " HEADs and ", resets.Load(), " resets")
}

// pose has a new identity say one Hello, and answer nobody. It counts the Introductions.
func (r *run) pose(from source, hello []byte, introduced *atomic.Int64) {
	if ws, err := from.visit(r, r.link, newKey()); err == nil {
		defer ws.CloseNow()
		say(ws, hello)
		for _, msg, err := ws.Read(r); err == nil; _, msg, err = ws.Read(r) {
			if wire.Kind(msg[0]) == wire.KindIntroduction {
				introduced.Add(1)
			}
		}
	}
}

func (r *run) poseAsMany() string {
	var introduced atomic.Int64
	hello := &wire.Hello{Stream: r.link.Stream.Tag(), Upload: 1000 * mesh.Mbps, State: mesh.Playing, Layers: 5}
	r.many(4000, 800, func(_ int, from source) { r.pose(from, hello.Append(nil), &introduced) })
	return fmt.Sprint(introduced.Load(), " identities")
}

// lieToTheCensus sends one Hello from each source, with the worst that it can say.
func (r *run) lieToTheCensus() string {
	var introduced atomic.Int64
	hello := &wire.Hello{Stream: r.link.Stream.Tag(), Upload: mesh.Mbps, State: mesh.Playing, Floor: wire.Ranks}
	r.many(r.sources, 100, func(_ int, from source) { r.pose(from, hello.Append(nil), &introduced) })
	return fmt.Sprint(introduced.Load(), " reports")
}

// misstate has a hundred identities keep their seats in the census, and say that the mesh can carry some rate.
func misstate(rate float64) func(*run) string {
	return func(r *run) string {
		var said atomic.Int64
		hello := &wire.Hello{Stream: r.link.Stream.Tag(), Seeded: true, State: mesh.Playing, Layers: 1, Means: wire.Means{Supply: rate, Tide: rate}}
		r.many(100, 100, func(_ int, from source) {
			ws, err := from.visit(r, r.link, newKey())
			if err != nil {
				return
			}
			defer ws.CloseNow()
			go func() {
				for r.Err() == nil && say(ws, hello.Append(nil)) {
					time.Sleep(3 * time.Second)
				}
			}()
			for _, msg, err := ws.Read(r); err == nil; _, msg, err = ws.Read(r) {
				if wire.Kind(msg[0]) == wire.KindIntroduction {
					said.Add(1)
				}
			}
		})
		return fmt.Sprint(said.Load(), " reports")
	}
}

// babble aims at the CPU: 70,000 of the shortest messages a second, and some Hellos, on a thousand sockets.
func (r *run) babble() string {
	const sockets, pings, every = 1000, 70, time.Second
	var messages atomic.Int64
	hello := (&wire.Hello{Stream: r.link.Stream.Tag(), First: true, Stranded: true}).Append(nil)
	r.many(sockets, 500, func(_ int, from source) {
		ws, err := from.visit(r, r.link, newKey())
		if err != nil {
			return
		}
		defer context.AfterFunc(r, func() { ws.CloseNow() })()
		go func() {
			for _, _, err := ws.Read(r); err == nil; _, _, err = ws.Read(r) {
			}
		}()
		for ticks := time.Tick(every); say(ws, hello); <-ticks {
			for range pings {
				say(ws, []byte{msgPing})
			}
			messages.Add(1 + pings)
		}
	})
	return fmt.Sprint(messages.Load(), " messages")
}
