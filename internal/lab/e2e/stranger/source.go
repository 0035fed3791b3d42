package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

var be = binary.BigEndian

// The messages of docs/developers/transport.md that a stranger has use for.
const (
	msgChallenge = 0x82
	msgProof     = 0x83
	msgRelay     = 0x84
	msgRelayed   = 0x85
	msgBye       = 0x86
	msgResume    = 0x87
	msgPing      = 0x89
)

// source is where a visitor comes from. All of 127.0.0.0/8 is loopback on Linux,
// which gives a run as many sources as it likes.
type source struct {
	ip        net.IP
	forwarded string // whom it says that it is a proxy for
	tls       *tls.Config
	ticket    string // if it has one
}

func nthSource(n int) source { return source{ip: net.IPv4(127, byte(1+n>>16), byte(n>>8), byte(n))} }

func (s source) dial(ctx context.Context, _, address string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: s.ip}, KeepAlive: -1}).DialContext(ctx, "tcp", address)
}

func (s source) socket(ctx context.Context, url string) (*websocket.Conn, error) {
	o := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: s.dial, TLSClientConfig: s.tls}}}
	if s.forwarded != "" {
		o.HTTPHeader = http.Header{"X-Forwarded-For": {s.forwarded}}
	}
	ws, _, err := websocket.Dial(ctx, url, o)
	return ws, err
}

// visit opens a socket to the link's first tracker, and proves the key's address.
func (s source) visit(ctx context.Context, link streamlink.Link, key ed25519.PrivateKey) (*websocket.Conn, error) {
	ws, err := s.socket(ctx, link.Socket(0))
	if err != nil {
		return nil, err
	}
	_, challenge, err := ws.Read(ctx)
	if err != nil {
		ws.CloseNow()
		return nil, fmt.Errorf("awaiting the challenge: %w", err)
	}
	say(ws, s.proof(link, 0, key, challenge))
	return ws, nil
}

// proof answers the challenge of the link's i'th tracker.
func (s source) proof(link streamlink.Link, i int, key ed25519.PrivateKey, challenge []byte) []byte {
	addr := be.AppendUint64(nil, uint64(addrOf(key)))
	claim := slices.Concat(be.AppendUint64([]byte("layermesh proof\x00"), link.Stream.Tag()), addr, challenge[2:])
	if s.ticket != "" {
		claim = append(claim, streamlink.ServerName(link.Socket(i))...)
	}
	return slices.Concat([]byte{msgProof, wire.Version}, addr, key.Public().(ed25519.PublicKey), ed25519.Sign(key, claim), []byte(s.ticket))
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func addrOf(key ed25519.PrivateKey) mesh.Addr {
	sum := sha256.Sum256(key.Public().(ed25519.PublicKey))
	return mesh.Addr(be.Uint64(sum[:]) | 1<<63)
}

// say leaves any failure for the next read to find.
func say(ws *websocket.Conn, msg []byte) bool {
	return ws.Write(context.Background(), websocket.MessageBinary, msg) == nil
}

// pipe is a socket for an endpoint to use.
func (s source) pipe(url string, ev transport.Events) transport.Pipe {
	q := make(queue, 100)
	go func() {
		ws, err := s.socket(context.Background(), url)
		if err != nil {
			return
		}
		go func() {
			for msg := range q {
				say(ws, msg)
			}
			ws.Close(websocket.StatusNormalClosure, "")
		}()
		for _, msg, err := ws.Read(context.Background()); err == nil; _, msg, err = ws.Read(context.Background()) {
			ev.Message(transport.Control, msg)
		}
	}()
	return q
}

// queue is the sending half of a socket.
type queue chan []byte

func (q queue) Send(_ transport.Lane, msg []byte) { q <- msg }
func (q queue) Buffered(transport.Lane) int       { return 0 }
func (q queue) Close()                            { close(q) }
