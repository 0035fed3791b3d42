// Package group is the link between the members of a group of origins.
//
// Members prove to each other that they hold the broadcaster's key, and encrypt all that they exchange, by mutual TLS 1.3.
// Each dials every other once for each lane, and sends only on the connections that it dialled. A lane delivers
// messages in order, and loses them only when its connection fails or its queue is full. See journal/members-link.md.
package group

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/network/host"
)

const (
	// Lanes is how many there are. Each has a connection of its own, so that video does not hold up heartbeats.
	// The ledger uses the first two, and the trackers' census the third.
	Lanes = 3

	// handshakeWithin is how long a connection has to be made and proved: several round trips across the world.
	handshakeWithin = 2 * time.Second
	// Both ends of a lane send something every beatEvery, and give it up after a silence of deadAfter. TCP alone
	// would take minutes to notice a dead machine, would never notice a frozen process, and backs off for as long as a cut lasted.
	beatEvery = 200 * time.Millisecond
	deadAfter = 1500 * time.Millisecond
)

// protocols names what a connection carries: a lane, by its number, or else HTTP.
var protocols = []string{"layermesh-group-2/0", "layermesh-group-2/1", "layermesh-group-2/2", Lanes: "layermesh-group-2/http"}

// Config describes one member's end of the link.
type Config struct {
	Key  ed25519.PrivateKey // the broadcaster's
	Name string             // the broadcast's
	// Channel tells it from the other links that share its port. It is empty for the main one.
	Channel string
	Self    string // the host and port by which the others know this member
	// Alias, if not empty, is another name that the others may give.
	Alias string
	// Receive is given each message, which it may keep. Calls for one lane from one member never overlap.
	Receive func(from string, lane int, message []byte)
	// Handler, if set, answers what other members ask through [Link.Client].
	Handler http.Handler
	Log     *slog.Logger
}

// Link is one member's connections to the others. It is safe for concurrent use.
type Link struct {
	cfg    Config
	id     identity
	client *http.Client
	calls  *calls
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup
	sent   atomic.Int64

	mu      sync.Mutex
	senders map[route]*sender
	readers map[route]*reader
}

// route is one lane to or from one member.
type route struct {
	member string
	lane   int
}

// New answers other members at a port until [Link.Close].
func New(cfg Config, port *Port) (*Link, error) {
	id, err := newIdentity(cfg.Key, cfg.Name, cfg.Self)
	if cfg.Alias != "" {
		id.alias = cfg.Alias
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make this member's certificate: %w", err)
	}
	l := &Link{cfg: cfg, id: id, senders: map[route]*sender{}, readers: map[route]*reader{}}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.client = &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, member string) (net.Conn, error) {
			c, err := l.dial(ctx, member, protocols[Lanes])
			if err != nil {
				return nil, err
			}
			return counted{c, &l.sent}, nil
		},
		IdleConnTimeout: 10 * time.Second,
	}}
	l.calls = &calls{Listener: port.guard, proved: make(chan net.Conn), done: l.ctx.Done()}
	server := &http.Server{Handler: cfg.Handler, ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug), IdleTimeout: time.Minute}
	if cfg.Handler == nil {
		server.Handler = http.NotFoundHandler()
	}
	l.tasks.Go(func() { server.Serve(l.calls) })
	port.open(l)
	l.tasks.Go(func() {
		<-l.ctx.Done()
		port.forget(l)
		server.Close()
	})
	return l, nil
}

// Client reaches the Handler of another member, at "http://" and its address. The request is encrypted and both ends
// are proved, whatever the scheme says. Give each request a deadline, since a member may freeze.
func (l *Link) Client() *http.Client { return l.client }

// Sent returns the bytes that have been sent to the other members.
func (l *Link) Sent() int64 { return l.sent.Load() }

// counted is a connection that adds up what is written to it.
type counted struct {
	net.Conn
	sent *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

// Reach says why an address cannot be dialled as a member's, or returns nil.
func (l *Link) Reach(ctx context.Context, member string) error {
	c, err := l.dial(ctx, member, protocols[Lanes])
	if err == nil {
		c.Close()
	}
	return err
}

// Close ends every connection, and waits for the calls to Receive that are under way.
func (l *Link) Close() {
	l.mu.Lock() // so that Send starts nothing after the wait has begun
	l.stop()
	l.mu.Unlock()
	l.tasks.Wait()
	l.client.CloseIdleConnections()
}

// dial returns a connection to a member, which has proved itself.
func (l *Link) dial(ctx context.Context, member, protocol string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeWithin)
	defer cancel()
	socket, err := host.Dial(ctx, "tcp", member)
	if err != nil {
		return nil, err
	}
	config := l.id.config(member, protocol)
	config.ServerName = l.cfg.Channel
	c := tls.Client(socket, config)
	if err := c.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, explain(err)
	}
	return c, nil
}

// ErrOtherChannels is the refusal of a member that is running only those.
var ErrOtherChannels = errors.New("it is running, but this channel is not; see its dashboard, and that its settings list the channel")

// explain puts that into words.
func explain(err error) error {
	if strings.HasSuffix(err.Error(), "tls: unrecognized name") { // package tls does not export its alerts
		return ErrOtherChannels
	}
	return err
}

// admit takes a connection that has been proved.
func (l *Link) admit(c *tls.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		c.NetConn().Close()
		return
	}
	from, _ := l.id.member(c.ConnectionState()) // which the handshake has checked
	if lane := slices.Index(protocols[:Lanes], c.ConnectionState().NegotiatedProtocol); lane >= 0 {
		l.tasks.Go(func() { l.read(route{from, lane}, wire{c, &l.sent}) })
	} else {
		l.tasks.Go(func() { l.calls.add(counted{c, &l.sent}) }) // which also hides the TLS, or the server would look for a protocol that it knows
	}
}

// pause waits, unless the link is closed.
func (l *Link) pause(d time.Duration) {
	select {
	case <-time.After(d):
	case <-l.ctx.Done():
	}
}

// calls is the listener of the HTTP server, which is given only connections that have been proved.
type calls struct {
	net.Listener
	proved chan net.Conn
	done   <-chan struct{}
}

func (c *calls) add(conn net.Conn) {
	select {
	case c.proved <- conn:
	case <-c.done:
		conn.Close()
	}
}

// Close leaves the port to the other links.
func (c *calls) Close() error { return nil }

func (c *calls) Accept() (net.Conn, error) {
	select {
	case conn := <-c.proved:
		return conn, nil
	case <-c.done:
		return nil, net.ErrClosed
	}
}
