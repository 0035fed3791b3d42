package httpd

import (
	"bytes"
	"crypto/sha256"
	"fmt"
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
// One that finds the strangers' shares used up is still heard, and let in if its first bytes have the token or its [Knock].
type Guard struct {
	net.Listener
	places int

	mu               sync.Mutex
	strangers        map[string]*guarded // by remote address, which is all that a request has
	friends          []mesh.Source       // the latest last
	public, friendly ward
	doorstep         ward // those that are beyond their shares, and have yet to speak
	knock            string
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
	// mustKnock is set before the connection is handed out, and then belongs to its reader.
	mustKnock bool
}

// NewGuard takes over a TCP listener. TLS goes on top of it, and requests must pass [Guard.Handler].
func NewGuard(l net.Listener) *Guard {
	return &Guard{Listener: l, places: min(FileLimit()/strangerDivisor, maxStrangers), strangers: map[string]*guarded{}}
}

// Knock returns what a client lists among its TLS protocols to show that it has a token, before the handshake has cost anything.
// It is sent in the clear, and so earns nothing but that handshake.
func Knock(token string) string {
	return fmt.Sprintf("layermesh-%.12x", sha256.Sum256([]byte("layermesh knock\x00"+token)))
}

// Expect names the token whose holders get past a flood.
func (g *Guard) Expect(token string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.knock = Knock(token)
}

// Accept returns the next connection that is not turned away at once.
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
		if g.knock == "" {
			return c
		}
		c.ward, c.mustKnock = &g.doorstep, true
	}
	return g.seat(now, c)
}

// seat puts a connection in its ward, and returns any that must make room.
func (g *Guard) seat(now mesh.Time, c *guarded) (loser *guarded) {
	if c.ward.table.Len() >= g.places {
		loser, _ = c.ward.table.Victim(now)
	}
	g.strangers[c.RemoteAddr().String()] = c
	c.ward.table.Add(now, c.source, c)
	return loser
}

func (c *guarded) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.mustKnock && n > 0 {
		c.mustKnock = false
		if loser := c.guard.hear(c, b[:n]); loser != nil {
			if loser.Close(); loser == c {
				return 0, &net.OpError{Op: "read", Err: net.ErrClosed}
			}
		}
	}
	return n, err
}

// hear is like enter, for the first bytes of a connection on the doorstep.
func (g *Guard) hear(c *guarded, first []byte) (loser *guarded) {
	_, token, _ := bytes.Cut(first, []byte("Bearer "))
	token, _, _ = bytes.Cut(token, []byte("\r"))
	g.mu.Lock()
	defer g.mu.Unlock()
	now := node.Now()
	if !bytes.Contains(first, []byte(g.knock)) && Knock(string(token)) != g.knock || !g.friendly.turns.Take(now, c.source, strangerRate, strangerRate) {
		return c
	}
	g.forget(c)
	c.ward = &g.friendly
	return g.seat(now, c)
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
