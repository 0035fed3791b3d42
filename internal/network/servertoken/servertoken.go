// Package servertoken is how one of a broadcast's own servers shows another who is calling, so that it need not queue with viewers.
//
// A busy door resets a call before any TLS. So a caller lists one token among its TLS protocols, which anyone on the path can read,
// and which earns only the handshake. Each request has another, in a header. A token is signed, and is taken once.
// See journal/own-servers-at-the-door.md.
package servertoken

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pion/transport/v5/replaydetector"
)

const (
	// Header has a request's token.
	Header = "Layermesh-Server"

	prefix  = "layermesh-server."
	purpose = "layermesh server\x00"

	// What is signed is the kind, the key, the run, and a serial number.
	keyAt, runAt, serialAt = 1, keyAt + ed25519.PublicKeySize, runAt + 8
	signedLen              = serialAt + 8
	tokenLen               = signedLen + ed25519.SignatureSize

	// A caller's tokens may come out of order by up to window.
	window = 4096
	// mostRuns bounds the callers that are remembered. Only a trusted key makes one.
	mostRuns = 4096
)

// The kinds of token.
const (
	forHandshake = 1
	forRequest   = 2
)

var encoding = base64.RawURLEncoding

// Transport is an [http.RoundTripper] that shows tokens. It speaks only HTTP/1.1.
type Transport struct {
	*http.Transport
	key    ed25519.PrivateKey
	run    [serialAt - runAt]byte
	serial atomic.Uint64
}

// NewTransport takes over one that has a DialContext.
func NewTransport(key ed25519.PrivateKey, under *http.Transport) *Transport {
	t := &Transport{Transport: under, key: key}
	rand.Read(t.run[:])
	under.DialTLSContext = t.dialTLS
	return t
}

func (t *Transport) token(kind byte) string {
	signed := slices.Concat([]byte{kind}, t.key.Public().(ed25519.PublicKey), t.run[:])
	signed = binary.BigEndian.AppendUint64(signed, t.serial.Add(1))
	signature := ed25519.Sign(t.key, append([]byte(purpose), signed...))
	return prefix + encoding.EncodeToString(append(signed, signature...))
}

func (t *Transport) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	config := new(tls.Config)
	if t.TLSClientConfig != nil {
		config = t.TLSClientConfig.Clone()
	}
	config.ServerName, _, _ = net.SplitHostPort(address) // a bad one fails below
	config.NextProtos = []string{"http/1.1", t.token(forHandshake)}
	// Such a ClientHello fits in one packet, and a gate would decline the rest.
	config.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}
	c, err := t.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if t.TLSHandshakeTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
	}
	secure := tls.Client(c, config)
	err = secure.HandshakeContext(ctx)
	if err != nil {
		c.Close()
		return nil, err
	}
	return secure, nil
}

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(Header, t.token(forRequest))
	return t.Transport.RoundTrip(r)
}

// IsIn reports whether some bytes seem to have a token. It costs next to nothing, and proves nothing.
func IsIn(text []byte) bool { return bytes.Contains(text, []byte(prefix)) }

// Checker takes tokens. It is safe for concurrent use.
type Checker struct {
	// Trusts reports whether a key is the broadcaster's, or one of its relays'.
	Trusts func(ed25519.PublicKey) bool

	mu   sync.Mutex
	seen map[use]replaydetector.ReplayDetector
}

// use is one caller's tokens, at one step. Without TLS, the token in a call's first bytes is also that of its first request.
type use struct {
	caller [serialAt - keyAt]byte
	step   byte
}

// Call reports whether the first bytes of a call have a good token.
func (c *Checker) Call(first []byte) bool {
	token := find(first)
	return token != nil && c.take(token, forHandshake)
}

// Request reports whether a request has one.
func (c *Checker) Request(r *http.Request) bool {
	token := find([]byte(r.Header.Get(Header)))
	return token != nil && token[0] == forRequest && c.take(token, forRequest)
}

// find returns the first token in a text, or nil.
func find(text []byte) []byte {
	_, rest, _ := bytes.Cut(text, []byte(prefix))
	token, err := encoding.AppendDecode(nil, rest[:min(len(rest), encoding.EncodedLen(tokenLen))])
	if err != nil || len(token) != tokenLen {
		return nil
	}
	return token
}

func (c *Checker) take(token []byte, step byte) bool {
	key := ed25519.PublicKey(token[keyAt:runAt])
	if !c.Trusts(key) || !ed25519.Verify(key, append([]byte(purpose), token[:signedLen]...), token[signedLen:]) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	accept, fresh := c.detector(use{[serialAt - keyAt]byte(token[keyAt:]), step}).Check(binary.BigEndian.Uint64(token[serialAt:]))
	if fresh {
		accept()
	}
	return fresh
}

// detector needs mu.
func (c *Checker) detector(u use) replaydetector.ReplayDetector {
	if d := c.seen[u]; d != nil {
		return d
	}
	if c.seen == nil || len(c.seen) >= mostRuns {
		c.seen = map[use]replaydetector.ReplayDetector{}
	}
	c.seen[u] = replaydetector.New(window, math.MaxUint64)
	return c.seen[u]
}
