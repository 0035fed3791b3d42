package httpd

// The broadcast's own servers do not queue with viewers. An origin or a relay shows a token: see package servertoken. A CDN has only its secret
// path, which TLS hides, so the gate remembers the addresses that have shown that. First bytes and addresses earn no more than a handshake:
// a visit that follows is still for the door to judge, unless its request has a token.

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
	"layermesh/internal/network/servertoken"
)

const (
	// No more than mostChecks tokens a second are checked in calls that the door has refused, which takes a quarter of a core.
	mostChecks = 4000
	// Calls that only may be a server's have trialShare of the upload for their handshakes, and up to leastTrials at once however small that is.
	trialShare  = 0.05
	leastTrials = 16
	// mostPullers bounds the addresses that are remembered. Each may have mostUnproved calls that have not shown the secret, and one more each unprovedFor.
	mostPullers  = 4096
	mostUnproved = 64
	unprovedFor  = time.Second
)

// claim is what a call's first bytes show of its being a server's.
type claim uint8

const (
	none claim = iota
	possible
	proved
)

// claimOf must be called without gate.mu.
func (g *Gate) claimOf(c *conn) claim {
	switch hasToken := g.limits.Trusts != nil && servertoken.IsIn(c.first); {
	case hasToken && g.mayCheck(c.source) && g.tokenChecker.Call(c.first):
		return proved
	case hasToken, g.limits.PullPath != "" && mayPull(c.first, g.limits.PullPath):
		return possible
	}
	return none
}

// These are extensions of a ClientHello, or their beginnings.
var (
	onlyHTTP1 = []byte("\x00\x10\x00\x0b\x00\x09\x08http/1.1")
	// Chromium and Safari offer one way to compress certificates, and Firefox limits the size of records. Caches do neither.
	compressCertificate = []byte("\x00\x1b\x00\x03\x02\x00")
	recordSizeLimit     = []byte("\x00\x1c\x00\x02\x40\x01")
)

// mayPull reports whether first bytes may be a CDN's. Most caches name no protocol in their ClientHello. Some name only HTTP/1.1, as a browser does for a WebSocket.
func mayPull(first []byte, path string) bool {
	if len(first) > 0 && first[0] == tlsHandshake {
		isBrowser := bytes.Contains(first, compressCertificate) || bytes.Contains(first, recordSizeLimit)
		return !isBrowser && (bytes.Contains(first, onlyHTTP1) || !bytes.Contains(first, []byte("\x08http/1.1")))
	}
	return bytes.Contains(first, []byte(" "+path))
}

func (g *Gate) mayCheck(source mesh.Source) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.checks.Take(node.Now(), source, mostChecks, mostChecks)
}

// mayTry reports whether a call that only may be a server's can have a handshake. It needs gate.mu.
func (g *Gate) mayTry(now mesh.Time, source mesh.Source) bool {
	rate := trialShare * g.limits.Upload / handshakeCost
	return g.trials.Take(now, source, rate, max(rate, leastTrials))
}

// showsToken reports whether a request is from one of the broadcast's own servers. It must be called without gate.mu.
func (g *Gate) showsToken(r *http.Request) bool {
	return g.limits.Trusts != nil && g.tokenChecker.Request(r)
}

// pullers is the sources from which a CDN has fetched.
type pullers struct {
	last     map[mesh.Source]mesh.Time
	unproved fair.Tally
	added    bool // since they were last listed
}

// add takes a request that has shown the secret.
func (p *pullers) add(now mesh.Time, source mesh.Source) {
	if p.last == nil {
		p.last = map[mesh.Source]mesh.Time{}
	}
	_, known := p.last[source]
	if !known && len(p.last) >= mostPullers {
		delete(p.last, p.list()[0])
	}
	p.last[source], p.added = now, p.added || !known
	p.unproved.Add(now, source, -unprovedFor, mostUnproved*unprovedFor)
}

// list has the stalest first.
func (p *pullers) list() []mesh.Source {
	return slices.SortedFunc(maps.Keys(p.last), func(a, b mesh.Source) int { return cmp.Compare(p.last[a], p.last[b]) })
}

// expects reports whether a call from a source may have a handshake, on the strength of what has come from there before.
func (p *pullers) expects(now mesh.Time, source mesh.Source) bool {
	_, known := p.last[source]
	if !known || p.unproved.Debt(now, source) > (mostUnproved-1)*unprovedFor {
		return false
	}
	p.unproved.Add(now, source, unprovedFor, mostUnproved*unprovedFor)
	return true
}

// NotePuller says that a request has shown the CDN's secret, so that the door does not refuse later calls from its address.
func NotePuller(r *http.Request) {
	c := connOf(r)
	if c == nil || c.proxied { // whose calls are never refused
		return
	}
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	c.gate.pullers.add(node.Now(), fair.SourceOf(c.client))
}

// NewPullers returns all such addresses, the stalest first, if there have been more since the last call. Otherwise it returns nil.
func (g *Gate) NewPullers() []mesh.Source {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.pullers.added {
		return nil
	}
	g.pullers.added = false
	return g.pullers.list()
}

// RecallPullers takes those of an earlier process.
func (g *Gate) RecallPullers(sources []mesh.Source) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, source := range sources[max(len(sources)-mostPullers, 0):] {
		g.pullers.add(mesh.Time(i), source)
	}
	g.pullers.added = false
}
