// Package origin assembles the origin process, alone or as a member of a group. A [Server] has the ports and the data folder,
// and a [Channel] joins together the parts of a broadcast, each of which is a package under this one.
package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"

	"layermesh/internal/core/door"
	"layermesh/internal/ledger"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/web"
)

// Options is what a program gives a server besides its settings.
type Options struct {
	// New begins a broadcast, on the operator's word that its name is unused.
	New bool
	// Alone is only for the start that follows [control.ErrGoAlone].
	Alone bool
	Log   *slog.Logger

	machine func(*ledger.Config) // lets a test reboot the machine, or set its clock
	line    func(deliver func()) // and hold up or lose what the other members' ledgers say
}

// Server is a running origin.
type Server struct {
	life
	cfg           settings.Config
	log           *slog.Logger
	public, admin *port.Port
	stack         *rtc.Stack
	channel       atomic.Pointer[Channel]
}

// Start returns an origin that is serving viewers and taking segments, or a member that will once it
// has caught up with its group. It runs until the context ends; [Server.Wait] must then be called.
func Start(ctx context.Context, cfg settings.Config, o Options) (*Server, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg.Resolved(), log: o.Log}
	s.begin(ctx)
	if err := s.start(o); err != nil {
		s.close()
		return nil, err
	}
	c := s.channel.Load()
	s.tasks.Go(func() {
		select {
		case <-ctx.Done():
			c.seat.HandOver()
		case <-s.ctx.Done():
		case <-c.ctx.Done():
		}
		s.fail(c.close())
	})
	return s, nil
}

func (s *Server) start(o Options) error {
	// The folder comes before the ports: of a second origin's two complaints, it is the one that matters.
	f, err := folder.Hold(s.cfg.Data)
	if err != nil {
		return err
	}
	s.onClose(func() { f.Close() })
	if err := f.CheckOwn(); err != nil {
		return err
	}
	secure, manager, err := s.certificate()
	if err != nil {
		return err
	}
	if err := s.openPorts(secure); err != nil {
		return err
	}
	c, err := openChannel(s.ctx, s.cfg, f, house{url: cmp.Or(s.cfg.URL, s.public.URL), page: web.Handler(), stack: s.stack, gate: s.public.Gate}, o)
	if err != nil {
		return err
	}
	s.channel.Store(c)
	s.log.Info("origin started", "name", c.broadcast.Name, "new", c.broadcast.New, "last_seq", c.seat.Status().Last.Seq, "data", s.cfg.Data, "dashboard", s.admin.URL)
	s.warn(secure != nil)
	s.serve(s.public, shelf.Discreet(c.forViewers))
	s.serve(s.admin, s.admin.Guarded(c.ingestToken, c.adminToken, c.forOperator))
	if manager != nil {
		s.tasks.Go(func() { manager.Run(s.ctx) })
	}
	return nil
}

// certificate returns the ports', or nil if they have none, and whatever must run to renew it.
func (s *Server) certificate() (*tls.Config, *httpd.Manager, error) {
	switch cfg := s.cfg; {
	case cfg.TLSCert != "":
		secure, err := httpd.TLS(cfg.TLSCert, cfg.TLSKey, s.log)
		if err != nil {
			return nil, nil, fmt.Errorf("cannot use tls_cert and tls_key: %w; name a certificate and its key, in PEM", err)
		}
		return secure, nil, nil
	case cfg.Host != "":
		manager, err := httpd.NewManager(cfg.ACME(), s.log)
		if err != nil {
			return nil, nil, err
		}
		return manager.TLS(), manager, nil
	}
	return nil, nil, nil
}

// openPorts opens those of viewers, encoders and the operator.
func (s *Server) openPorts(secure *tls.Config) (err error) {
	cfg := s.cfg
	limits := &httpd.Limits{Upload: cfg.Spare(cfg.Format()), Proxies: cfg.Proxies, Spent: s.spent, Elsewhere: s.spentByUDP, Patience: door.UsualPatience}
	limits.Fronted = secure == nil && strings.HasPrefix(cfg.URL, "https:")
	s.public, err = port.Listen("listen", cfg.Listen, limits, secure, s.log)
	if err != nil {
		return err
	}
	s.onClose(func() { s.public.Close() })
	s.admin, err = port.Listen("admin", cfg.Admin, nil, secure, s.log)
	if err != nil {
		return err
	}
	s.onClose(func() { s.admin.Close() })
	s.stack, err = rtc.Listen(rtc.Config{Listen: cfg.UDP, ICE: cfg.ICE, Public: cfg.PublicIPs, Loopback: true, Capacity: cfg.Upload(), Door: s.public.Gate.Ask})
	if err != nil {
		return fmt.Errorf("--udp: %w", err)
	}
	s.onClose(func() { s.stack.Close() })
	return nil
}

func (s *Server) spent(bytes int) {
	if c := s.channel.Load(); c != nil {
		c.seeding.Spent(bytes)
	}
}

func (s *Server) spentByUDP() int {
	if c := s.channel.Load(); c != nil {
		return c.seeding.SpentByUDP()
	}
	return 0
}

// warn tells the operator of settings that work, but not as may be expected.
func (s *Server) warn(secure bool) {
	if s.cfg.URL == "" && strings.Contains(s.public.URL, "//localhost:") {
		s.log.Warn("the link works only on this machine; give its name with --host, or the address that viewers use with --url")
	}
	if s.cfg.Page == "" && !web.Built() {
		s.log.Warn("browsers cannot watch", "why", web.ErrNotBuilt)
	}
	if !s.admin.Loopback && !secure {
		s.log.Warn("tokens will cross the network in the clear; set host, or tls_cert and tls_key")
	}
}

// serve answers on a port until the server closes.
func (s *Server) serve(p *port.Port, h http.Handler) {
	s.tasks.Go(func() { s.fail(httpd.Serve(s.ctx, p, h, s.log)) })
}

// Linked is closed once the server has a link. One that is alone has it from the start, and a member once it has caught up.
func (s *Server) Linked() <-chan struct{} { return s.channel.Load().tender.Linked() }

// Done is closed once the server has begun to stop.
func (s *Server) Done() <-chan struct{} { return s.ctx.Done() }

// Link returns what a viewer needs to watch, with the servers as they are now. It must not be called until [Server.Linked].
func (s *Server) Link() streamlink.Link { return s.channel.Load().tender.Link() }

// Wait blocks until the server's context ends, when it returns nil, or until
// the server fails. Either way it has then let go of its ports and its folder.
func (s *Server) Wait() error {
	<-s.ctx.Done()
	if err := s.close(); err != nil {
		return err
	}
	s.log.Info("origin stopped", "last_seq", s.channel.Load().seat.Status().Last.Seq)
	return nil
}
