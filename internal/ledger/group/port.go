package group

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"layermesh/internal/network/httpd"
)

// Port is where a member's links are called, one for each channel. A caller names the channel where TLS has the server's name.
type Port struct {
	guard *httpd.Guard
	log   *slog.Logger
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
	start sync.Once

	mu    sync.Mutex
	links map[string]*Link
}

// NewPort takes over a TCP listener until [Port.Close]. Callers wait until it has its first link.
func NewPort(listener net.Listener, log *slog.Logger) *Port {
	p := &Port{guard: httpd.NewGuard(listener), log: log, links: map[string]*Link{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close frees the port. Close its links first.
func (p *Port) Close() {
	p.stop()
	p.guard.Close()
	p.tasks.Wait()
}

func (p *Port) open(l *Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links[l.cfg.Channel] = l
	p.guard.Expect(l.id.token) // which is the same for all, as their key is
	p.start.Do(func() { p.tasks.Go(p.accept) })
}

func (p *Port) forget(l *Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[l.cfg.Channel] == l {
		delete(p.links, l.cfg.Channel)
	}
}

// accept lets strangers hold only a few connections, shared by source, so that they cannot keep a member out.
func (p *Port) accept() {
	for {
		socket, err := p.guard.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // as when the process is out of descriptors
			time.Sleep(beatEvery)
			continue
		}
		p.tasks.Go(func() { p.prove(socket) })
	}
}

// prove gives a connection to its channel's link, if the caller is a member.
func (p *Port) prove(socket net.Conn) {
	ctx, cancel := context.WithTimeout(p.ctx, handshakeWithin)
	defer cancel()
	var l *Link
	c := tls.Server(socket, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		l = p.links[hello.ServerName]
		if l == nil {
			return &tls.Config{}, nil // with no certificate, TLS says that it does not know the name
		}
		return l.id.config("", protocols...), nil
	}})
	if err := c.HandshakeContext(ctx); err != nil {
		p.log.Debug("refused a connection to the group's port", "from", socket.RemoteAddr(), "error", err)
		socket.Close()
		return
	}
	p.guard.Trust(socket)
	l.admit(c)
}
