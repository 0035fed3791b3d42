package httpd

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

const (
	// Strangers may hold maxStrangers connections, and one descriptor in strangerDivisor.
	// That is well within what a gate leaves to the process.
	maxStrangers    = 256
	strangerDivisor = 16
	// strangerRate is their connections and requests a second: many times what health checks
	// need, and under 3 Mbit/s if every one is a TLS handshake.
	strangerRate = 100
	// maxFriends is far more than an operator and the encoders have addresses.
	maxFriends = 64
)

// Guard is the listener of a port that is meant for a few who hold a token. Strangers share a
// few connections and requests, by source. Unlike a [Gate], it never slows or ends a connection
// that has shown a token, so an encoder is not held up. Sources that have lately shown one have shares apart, so it can also come back.
type Guard struct {
	net.Listener
	places int

	mu               sync.Mutex
	strangers        map[string]*guarded // by remote address, which is all that a request has
	friends          []mesh.Source       // the latest last
	public, friendly ward
}

// ward is the connections of one class of source that have yet to show a token.
type ward struct {
	table fair.Table[*guarded]
	turns fair.Bucket
}

type guarded struct {
	net.Conn
	guard  *Guard
	source mesh.Source
	ward   *ward
}

// NewGuard takes over a TCP listener. TLS goes on top of it, and requests must pass [Guard.Handler].
func NewGuard(l net.Listener) *Guard {
	return &Guard{Listener: l, places: min(FileLimit()/strangerDivisor, maxStrangers), strangers: map[string]*guarded{}}
}

// Accept returns the next connection whose source is within its share.
func (g *Guard) Accept() (net.Conn, error) {
	for {
		socket, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		from, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
		c := &guarded{Conn: socket, guard: g, source: fair.SourceOf(from.Addr())}
		loser := g.enter(c)
		if loser != nil {
			loser.Close()
		}
		if loser != c {
			return c, nil
		}
	}
}

// enter returns the connection that must end for c's sake, if any. That may be c.
func (g *Guard) enter(c *guarded) (loser *guarded) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := node.Now()
	if c.ward = &g.public; slices.Contains(g.friends, c.source) {
		c.ward = &g.friendly
	}
	if !c.ward.turns.Take(now, c.source, strangerRate, strangerRate) {
		return c
	}
	if c.ward.table.Len() >= g.places {
		loser, _ = c.ward.table.Victim(now)
	}
	g.strangers[c.RemoteAddr().String()] = c
	c.ward.table.Add(now, c.source, c)
	return loser
}

// Handler passes on the requests that are trusted, and those of strangers within their shares.
func (g *Guard) Handler(trusted func(*http.Request) bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.allows(r.RemoteAddr, trusted(r)) {
			panic(http.ErrAbortHandler) // which ends the connection without the cost of a reply
		}
		next.ServeHTTP(w, r)
	})
}

func (g *Guard) allows(remote string, trusted bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.strangers[remote]
	if c != nil && trusted {
		g.forget(c)
		others := slices.DeleteFunc(g.friends, func(s mesh.Source) bool { return s == c.source })
		g.friends = append(others[max(0, len(others)+1-maxFriends):], c.source)
	}
	return c == nil || trusted || c.ward.turns.Take(node.Now(), c.source, strangerRate, strangerRate)
}

func (g *Guard) forget(c *guarded) {
	if remote := c.RemoteAddr().String(); g.strangers[remote] == c {
		delete(g.strangers, remote)
	}
	c.ward.table.Remove(c)
}

func (c *guarded) Close() error {
	c.guard.mu.Lock()
	c.guard.forget(c)
	c.guard.mu.Unlock()
	return c.Conn.Close()
}

// Trust is for a connection that has proved itself by other means than a token in a request.
func (g *Guard) Trust(c net.Conn) { g.allows(c.RemoteAddr().String(), true) }
