package transport

// A viewer calls a tracker by a data channel straight to its UDP port, if the link or the list says how. That carries what a socket would.

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"net/netip"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/streamlink"
)

// directTimeout stands for lineTimeout on such a channel. Nothing else shows that its tracker has died, as a reset does on a socket.
const directTimeout = 1500 * time.Millisecond

// Caller is a [Stack] that can open one.
type Caller interface {
	// Call is [Stack.Socket] for a tracker that takes data channels. It falls back on the socket. If the door has no room, the pipe closes.
	Call(url string, d servers.Direct, ev Events) Pipe
	// Reserve is [Knocker.Knock] for such a tracker.
	Reserve(d servers.Direct, told func(wait time.Duration))
}

// Called is a [Pipe] that came of a call.
type Called interface {
	// IsDirect reports whether it is a data channel, once it has brought a message.
	IsDirect() bool
}

// Nonce is the random part of a Challenge.
type Nonce [challengeLen - 1]byte

// Challenge returns a tracker's first message.
func Challenge(n Nonce) []byte { return append([]byte{msgChallenge, wire.Version}, n[:]...) }

// AcceptChannel is [SignalServer.Accept] for a data channel. Its nonce is one that the tracker
// drew for the DTLS handshake, so a visitor that can see it there need not wait to be sent it.
func (sb *SignalServer) AcceptChannel(p Pipe, ip netip.Addr, n Nonce) Events {
	return sb.accept(&visitor{pipe: p, ip: ip, channel: true}, n)
}

// TrackerSecret returns that from which a tracker's certificate for a stream is made. All members have one, and each lone tracker its own.
// So the broadcaster knows every certificate before its tracker has started, and no lone tracker can pass for another.
func TrackerSecret(broadcaster ed25519.PrivateKey, id stream.Identity, srv servers.Server) []byte {
	return secretFor(broadcaster, be.AppendUint64([]byte("layermesh tracker\x00"), id.Tag()), srv)
}

// StampSecret returns that by which a tracker stamps its door's passes, for all of its streams.
func StampSecret(broadcaster ed25519.PrivateKey, srv servers.Server) []byte {
	return secretFor(broadcaster, []byte("layermesh door\x00"), srv)
}

func secretFor(broadcaster ed25519.PrivateKey, purpose []byte, srv servers.Server) []byte {
	mac := hmac.New(sha256.New, broadcaster.Seed())
	mac.Write(purpose)
	if srv.Role != servers.Member {
		mac.Write([]byte(streamlink.ServerName(srv.Address)))
	}
	return mac.Sum(nil)
}

// caller returns the line's way to a data channel, if it has one. The origin's lines are always sockets.
func (l *line) caller() (c Caller, d servers.Direct, ok bool) {
	c, ok = l.e.stack.(Caller)
	if srv := l.e.site.serverAt(l.addr); srv != nil {
		d = srv.Direct
	}
	return c, d, ok && d != "" && l.e.id.addr != mesh.Origin
}

// dial opens the line's pipe.
func (l *line) dial(ev Events) Pipe {
	if c, d, ok := l.caller(); ok {
		return c.Call(l.url, d, ev)
	}
	return l.e.stack.Socket(l.url, ev)
}

// isDirect reports whether the line is an open data channel.
func (l *line) isDirect() bool {
	p, ok := l.pipe.(Called)
	return ok && l.ready && p.IsDirect()
}

// timeout returns how long the tracker has to respond.
func (l *line) timeout() time.Duration {
	if l.isDirect() {
		return directTimeout
	}
	return lineTimeout
}

// entrust has the origin give a lone tracker its secrets.
func (l *line) entrust() {
	key, srv := l.e.id.key, servers.Server{Role: servers.Tracker, Address: l.url}
	send(l.pipe, append([]byte{msgStamp}, StampSecret(key, srv)...)) // first, since the other lets in those who hold passes
	send(l.pipe, append([]byte{msgSecret}, TrackerSecret(key, l.e.site.link.Stream, srv)...))
}

// entrusted gives one of them to whoever takes it.
func (v *visitor) entrusted(secret []byte, take func([]byte)) {
	if v.addr == mesh.Origin && len(secret) == sha256.Size && take != nil {
		take(secret)
	}
}
