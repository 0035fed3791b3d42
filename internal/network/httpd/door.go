package httpd

// A tracker's gate has a door in front of it: see package door. A call that the door refuses is reset before any TLS.

import (
	"context"
	"net/http"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

// judge reports whether a connection may have a visit. It needs gate.mu.
func (g *Gate) judge(c *conn) bool {
	if g.door != nil {
		c.verdict = g.door.Call(node.Now(), fair.SourceOf(c.client))
	}
	return c.verdict == door.Enter
}

// begin tells the door of a connection that has had its wait. A heavy source's says nothing of the rest. It needs gate.mu.
func (g *Gate) begin(c *conn) {
	if g.door == nil || c.verdict != door.Enter {
		return
	}
	now, waited := node.Now(), time.Duration(0)
	if !c.proxied && g.lanes.of(now, c.source) == &g.lanes.light {
		waited = now - c.moved
	}
	g.door.Began(now, waited, door.Socket)
}

// Queue returns how long a newcomer would be told to wait, and whether that makes a crowd.
func (g *Gate) Queue() (wait time.Duration, crowded bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := node.Now()
	return g.door.Wait(now), g.door.Crowded(now)
}

// Crowded is the second half of [Gate.Queue].
func (g *Gate) Crowded() bool {
	_, crowded := g.Queue()
	return crowded
}

// Postponed returns nil if a request for a visit may have one. Otherwise it returns a function that books a turn for it, and gives the wait.
// A proxy's connection is judged only now, since only its request says whom it is for. So is one from a CDN's address.
func Postponed(r *http.Request) func() time.Duration {
	c := connOf(r)
	if c == nil || c.gate.door == nil {
		return nil
	}
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.own {
		return nil
	}
	if c.proxied || c.unjudged {
		g.judge(c)
		g.begin(c)
		c.unjudged = false
	}
	if c.verdict == door.Enter {
		return nil
	}
	source := fair.SourceOf(c.client)
	tag, named := r.Context().Value(streamKey{}).(uint64)
	return func() time.Duration {
		g.mu.Lock()
		defer g.mu.Unlock()
		var wait time.Duration // if it has been forgotten, it had better call again
		if named {
			wait, _ = g.door.AskFor(node.Now(), source, tag)
		} else {
			wait, _ = g.door.Ask(node.Now(), source)
		}
		return wait
	}
}

type streamKey struct{}

// ForStream returns a request that says which of a port's several streams it is for, so that its turn is not behind another's crowd.
func ForStream(r *http.Request, tag uint64) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), streamKey{}, tag))
}

// Untold is [Postponed] for a request that is not for a visit, and so costs the door nothing if it comes by a proxy.
func Untold(r *http.Request) func() time.Duration {
	if c := connOf(r); c == nil || c.proxied {
		return nil
	}
	return Postponed(r)
}
