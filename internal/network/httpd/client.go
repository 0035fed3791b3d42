package httpd

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

// connKey finds a request's connection in its context.
type connKey struct{}

// gated returns the gate's connection under c, or nil.
func gated(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	under, _ := c.(*conn)
	return under
}

func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// Client returns the address that a request is from. That is not valid if it came
// by a proxy which is not believed, or which did not say.
func Client(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	ip, c := peer.Addr().Unmap(), connOf(r)
	hops := strings.FieldsFunc(strings.Join(r.Header.Values("X-Forwarded-For"), ","), func(r rune) bool { return r == ',' || r == ' ' })
	if c == nil || !c.proxied {
		// Anyone can send these headers, so a public address stands. But a proxy's own
		// would make the whole internet pass for this machine's neighbours.
		if (len(hops) > 0 || r.Header.Get("Forwarded") != "" || c != nil && c.gate.limits.Fronted) && !fair.IsPublic(ip) {
			return netip.Addr{}
		}
		return ip
	}
	// Each proxy adds to the end, so all before the last stranger is that stranger's word.
	ip = netip.Addr{}
	for _, hop := range slices.Backward(hops) {
		if withPort, err := netip.ParseAddrPort(hop); err == nil {
			ip = withPort.Addr()
		} else {
			ip, _ = netip.ParseAddr(hop)
		}
		if ip = ip.Unmap(); !c.gate.isProxy(ip) {
			break
		}
	}
	return ip
}

// Forecast returns how long a reply of so many bytes would take to send at its
// source's share of the upload, as things stand.
func Forecast(r *http.Request, bytes int) time.Duration {
	c := connOf(r)
	if c == nil {
		return 0
	}
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(g.lanes.stretch(node.Now(), c.source) * float64(bytes) / g.limits.Upload * float64(time.Second))
}

// NoteDownload says that a request is for something large, which a visit needs only once. A
// flood of them is then told from a crowd by what it asks for, long before it has had that.
func NoteDownload(r *http.Request) {
	if c := connOf(r); c != nil {
		c.gate.mu.Lock()
		defer c.gate.mu.Unlock()
		c.gate.lanes.noteDownload(node.Now(), c.source)
	}
}

func (g *Gate) isProxy(ip netip.Addr) bool {
	return slices.ContainsFunc(g.limits.Proxies, func(p Proxy) bool { return p.Contains(ip) })
}

// attributed puts each request down to its client, and with it a proxy's connection.
func attributed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := connOf(r); c != nil {
			c.begin(Client(r), c.gate.showsToken(r))
		}
		next.ServeHTTP(w, r)
	})
}

func (c *conn) begin(client netip.Addr, own bool) {
	g := c.gate
	if !client.IsValid() {
		g.warning.Do(func() {
			g.log.Warn("cannot tell whom a request is from; list the proxy in proxies, and have it set X-Forwarded-For", "proxy", c.RemoteAddr())
		})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.proxied || own && !c.own {
		c.own = own
		c.attribute(client)
	}
	if own {
		c.preferred = max(c.preferred, 2*exchangeLen)
	}
	g.lanes.note(node.Now(), c.source, 1)
}

// end follows a request. A proxy's next may be anyone's.
func (c *conn) end() {
	if c.proxied {
		c.gate.mu.Lock()
		defer c.gate.mu.Unlock()
		c.own = false
		c.attribute(netip.Addr{})
	}
}

// Proxy is a setting that names a proxy's address, or a range of them.
type Proxy struct{ netip.Prefix }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Proxy) UnmarshalText(text []byte) (err error) {
	if ip, notOne := netip.ParseAddr(string(text)); notOne == nil {
		p.Prefix, err = ip.Prefix(ip.BitLen())
	} else if p.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		err = fmt.Errorf("%q is not a proxy's address; use one like 127.0.0.1 or 10.0.0.0/8", text)
	}
	return err
}
