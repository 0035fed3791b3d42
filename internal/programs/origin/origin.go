// Package origin assembles the origin process: its settings and data folder,
// the ingest, the publisher, the seeder and tracker on WebRTC, and the
// operator's dashboard.
package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/web"
)

// Options is what a program gives a server besides its settings.
type Options struct {
	// New begins a broadcast, on the operator's word that its name is unused.
	New bool
	Log *slog.Logger
}

// Server is a running origin.
type Server struct {
	cfg           Config
	log           *slog.Logger
	folder        folder
	broadcast     publish.Config
	link          streamlink.Link
	public, admin port
	announcer     *announcer
	seeding       *seeding
	charged       atomic.Pointer[seeding] // the same, for the gate, which opens first
	dashboard     *dashboard.Dashboard
	skew          time.Duration // by which to move the clock, once all has stopped

	ctx     context.Context
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup
	closers []func()
}

// Start returns an origin that is serving viewers and taking segments. It runs
// until the context ends; [Server.Wait] must then be called.
func Start(ctx context.Context, cfg Config, o Options) (*Server, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg.Resolved(), log: o.Log, dashboard: dashboard.New()}
	s.ctx, s.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { s.fail(nil) })
	s.onClose(func() { stop() })
	if err := s.start(o); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *Server) start(o Options) error {
	cfg := s.cfg
	var secure *tls.Config
	var err error
	if cfg.TLSCert != "" {
		if secure, err = httpd.TLS(cfg.TLSCert, cfg.TLSKey, s.log); err != nil {
			return fmt.Errorf("cannot use tls_cert and tls_key: %w; name a certificate and its key, in PEM", err)
		}
	}
	// The folder comes before the ports: of a second origin's two complaints,
	// it is the one that matters.
	if err := s.openBroadcast(o.New); err != nil {
		return err
	}
	var manager *httpd.Manager
	if cfg.Host != "" {
		if manager, err = httpd.NewManager(cfg.ACME(), s.log); err != nil {
			return err
		}
		secure = manager.TLS()
	}
	limits := &httpd.Limits{Upload: cfg.spare(s.announcer.format()), Proxies: cfg.Proxies, Spent: func(bytes int) {
		if g := s.charged.Load(); g != nil {
			g.loop.Do(func(now mesh.Time) { g.spent(now, bytes) })
		}
	}, Elsewhere: func() (bytes int) {
		if g := s.charged.Load(); g != nil {
			g.loop.Do(func(mesh.Time) { bytes = g.overhead.since(g.udp(), g.seeder.Stats().Served) })
		}
		return bytes
	}}
	if s.public, err = s.listen("listen", cfg.Listen, limits, secure); err != nil {
		return err
	}
	if s.admin, err = s.listen("admin", cfg.Admin, nil, secure); err != nil {
		return err
	}
	if err := s.makeLink(cmp.Or(cfg.URL, s.public.url)); err != nil {
		return err
	}
	if err := s.joinMesh(); err != nil {
		return err
	}
	adminHandler, err := s.adminHandler()
	if err != nil {
		return err
	}
	if err := s.adopt(); err != nil {
		return err
	}

	s.log.Info("origin started", "name", s.broadcast.Name, "new", s.broadcast.New, "last_seq", s.announcer.last.Seq, "data", cfg.Data, "dashboard", s.admin.url)
	if cfg.URL == "" && strings.Contains(s.public.url, "//localhost:") {
		s.log.Warn("the link works only on this machine; give its name with --host, or the address that viewers use with --url")
	}
	if cfg.Page == "" && !web.Built() {
		s.log.Warn("browsers cannot watch", "why", web.ErrNotBuilt)
	}
	if !s.admin.loopback && secure == nil {
		s.log.Warn("tokens will cross the network in the clear; set host, or tls_cert and tls_key")
	}
	s.announcer.resume(s.seeding)
	last := s.announcer.last
	s.tasks.Go(func() { s.announcer.listen(s.ctx) })
	s.watch()
	if cfg.Synthetic {
		s.tasks.Go(func() { ingest.Synthesize(s.ctx, publish.WithLadder(s.announcer.format()), last, s.announcer.publish) })
	}
	s.serve(s.public, s.publicHandler())
	s.serve(s.admin, adminHandler)
	if manager != nil {
		s.tasks.Go(func() { manager.Run(s.ctx) })
	}
	return nil
}

// makeLink makes the stream link, and leaves a copy in the data folder.
func (s *Server) makeLink(own string) error {
	addresses := append([]string{cmp.Or(s.cfg.Page, own), own}, s.cfg.Trackers...)
	for i, text := range addresses {
		var err error
		if addresses[i], err = streamlink.ParseAddress(text); err != nil {
			return fmt.Errorf("check url, page and trackers: %w", err)
		}
	}
	s.link = streamlink.Link{Stream: s.broadcast.Identity(), Page: addresses[0], Trackers: addresses[1:], ICE: s.cfg.ICE}
	if !s.cfg.OwnTracker {
		s.link.Trackers, s.link.Lone = addresses[2:], len(s.cfg.Trackers) > 1 // an only one has no choice to make
	}
	s.link.Relays, s.link.CDN = s.cfg.Relays, s.cfg.CDN
	if _, err := streamlink.Parse(s.link.String()); err != nil {
		return fmt.Errorf("check relays and cdn: %w", errors.Unwrap(err))
	}
	if err := s.cfg.requireTickets(&s.link); err != nil {
		return err
	}
	s.link.VouchForHLS(s.broadcast.Key)
	return nil
}

// Link returns what a viewer needs to watch.
func (s *Server) Link() streamlink.Link { return s.link }

// Wait blocks until the server's context ends, when it returns nil, or until
// the server fails. Either way it has then let go of its ports and its folder.
func (s *Server) Wait() error {
	<-s.ctx.Done()
	s.close()
	node.MoveClock(s.skew)
	if err := context.Cause(s.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	s.log.Info("origin stopped", "last_seq", s.announcer.condition().seq)
	return nil
}

// onClose adds a step to closing. Steps run in reverse, like deferred calls.
func (s *Server) onClose(step func()) { s.closers = append(s.closers, step) }

func (s *Server) close() {
	s.fail(nil)
	s.tasks.Wait()
	for _, step := range slices.Backward(s.closers) {
		step()
	}
}
