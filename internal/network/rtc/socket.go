package rtc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/network/transport"
)

// socketQueue bounds the messages waiting for one socket. The origin's may get
// a burst of offers from a whole crowd of newcomers.
const socketQueue = 256

// socket implements [transport.Pipe] on a WebSocket.
type socket struct {
	ctx      context.Context
	cancel   context.CancelFunc
	queue    chan []byte
	buffered atomic.Int64
}

func newSocket() *socket {
	s := &socket{queue: make(chan []byte, socketQueue)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Socket implements [transport.Stack].
func (s *Stack) Socket(address string, ev transport.Events) transport.Pipe {
	sock := &called{socket: newSocket(), dialer: s.dialer}
	deliver := ev.Message
	ev.Message = func(lane transport.Lane, msg []byte) {
		sock.hear()
		deliver(lane, msg)
	}
	sock.hear()
	s.pipes.Go(func() {
		var local string
		ctx := context.WithValue(sock.ctx, reached{}, &sock.server)
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { local = c.Conn.LocalAddr().String() }})
		if ws, _, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: s.clientOf(netip.Addr{})}); err == nil {
			ws.SetReadLimit(transport.MaxMessage)
			if from, err := netip.ParseAddrPort(local); err == nil {
				sock.stranded.Store(new(func() bool { return s.dialer.lost(from.Addr()) }))
			}
			sock.run(ws, ev)
		} else if _, bad := errors.AsType[*tls.CertificateVerificationError](err); bad && ev.Untrusted != nil {
			ev.Untrusted()
		}
		ev.Closed()
	})
	return sock
}

// called is a socket that this node has opened.
type called struct {
	*socket
	heard    atomic.Pointer[time.Time] // when its server last spoke, or else was called
	dialer   *dialer
	server   atomic.Pointer[netip.Addr]  // once one has taken the call
	stranded atomic.Pointer[func() bool] // once it is open: whether the computer has lost the address that it is from
}

func (c *called) hear() { c.heard.Store(new(time.Now())) }

// Send ends a socket that can never be answered. The system says nothing of that, and a ping would take seconds to show it.
func (c *called) Send(lane transport.Lane, msg []byte) {
	if stranded := c.stranded.Load(); stranded != nil && time.Since(*c.heard.Load()) > mute && (*stranded)() {
		c.socket.Close()
		return
	}
	c.socket.Send(lane, msg)
}

// RemoteIP implements [transport.Located].
func (c *called) RemoteIP() (ip netip.Addr) {
	if server := c.server.Load(); server != nil {
		ip = *server
	}
	return ip
}

// passOver has the name's other servers called first from now on.
func (c *called) passOver() {
	if server := c.server.Load(); server != nil {
		c.dialer.passOver(*server)
	}
}

func (c *called) Close() {
	if c.ctx.Err() == nil && time.Since(*c.heard.Load()) > mute {
		c.passOver()
	}
	c.socket.Close()
}

// meteredTransport is the usual one for HTTP, but charges an uplink. If first is one of a name's addresses, it is called before the rest.
func meteredTransport(u *uplink, d *dialer, first netip.Addr) *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.MaxIdleConnsPerHost, t.MaxResponseHeaderBytes, t.DisableCompression = idleConns, longestHeader, true
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := d.dial(context.WithValue(ctx, favoured{}, first), network, address)
		if err != nil {
			return nil, err
		}
		return u.meterTCP(c), nil
	}
	return t
}

func (s *socket) run(ws *websocket.Conn, ev transport.Events) {
	defer ws.CloseNow()
	defer s.cancel()
	go s.write(func(msg []byte) error { return ws.Write(context.Background(), websocket.MessageBinary, msg) }, ws.CloseNow)
	ev.Opened()
	for {
		_, msg, err := ws.Read(context.Background()) // write ends it
		if err != nil {
			return
		}
		ev.Message(transport.Control, msg)
	}
}

func (s *socket) write(send func([]byte) error, end func() error) {
	defer end()
	context.AfterFunc(s.ctx, func() { time.AfterFunc(drainWait, func() { end() }) })
	for s.ctx.Err() == nil || len(s.queue) > 0 {
		select {
		case msg := <-s.queue:
			if send(msg) != nil {
				return
			}
			s.buffered.Add(-int64(len(msg)))
		case <-s.ctx.Done():
		}
	}
}

func (s *socket) Send(_ transport.Lane, msg []byte) {
	if offerTo(s.queue, msg) {
		s.buffered.Add(int64(len(msg)))
	}
}

func (s *socket) Buffered(transport.Lane) int { return int(s.buffered.Load()) }

func (s *socket) Close() { s.cancel() }
