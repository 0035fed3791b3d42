// Package origin assembles the origin process, alone or as a member of a group: its settings and data folder,
// the ingest, the ledger and its link to the other members, the seeder and tracker on WebRTC, and the operator's dashboard and commands.
package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"layermesh/internal/core/door"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/summary"
	"layermesh/internal/programs/web"
)

// Options is what a program gives a server besides its settings.
type Options struct {
	// New begins a broadcast, on the operator's word that its name is unused.
	New bool
	// Alone is only for the start that follows [ErrGoAlone].
	Alone bool
	Log   *slog.Logger

	machine func(*ledger.Config) // lets a test reboot the machine, or set its clock
	line    func(deliver func()) // and hold up or lose what the other members' ledgers say
}

// Server is a running origin.
type Server struct {
	cfg           Config
	log           *slog.Logger
	folder, saved folder // the data folder, and the broadcast's in it
	broadcast     ledger.Config
	opened        stream.Format // as the disk had it at the start
	public, admin port
	stack         *rtc.Stack
	sentByTCP     atomic.Int64

	keeper     *keeper.Keeper
	intake     *intake
	group      *group.Link    // nil if it has no address for other members
	membersMux *http.ServeMux // what they can ask of it, or nil likewise
	roster     *roster
	seeding    atomic.Pointer[seeding] // nil while it has no part in the mesh
	serving    atomic.Bool             // it has the broadcast as it stands
	lost       atomic.Bool             // no member has a trace of it
	copied     atomic.Bool             // it has had all of the others' archives, and has been well since
	secrecy    secrecy
	fresh      *freshness
	objects    *objectserver.Server
	leased     atomic.Pointer[dashboard.Access]
	library    *library
	clerk      *summary.Clerk
	prober     *prober
	marker     marker
	dashboard  *dashboard.Dashboard

	link    atomic.Pointer[streamlink.Link]
	hasLink chan struct{}

	ctx     context.Context
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup
	closers []func()
}

// Start returns an origin that is serving viewers and taking segments, or a member that will once it
// has caught up with its group. It runs until the context ends; [Server.Wait] must then be called.
func Start(ctx context.Context, cfg Config, o Options) (*Server, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg.Resolved(), log: o.Log, dashboard: dashboard.New(), hasLink: make(chan struct{})}
	s.ctx, s.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := s.start(o); err != nil {
		s.close()
		return nil, err
	}
	s.tasks.Go(func() {
		select {
		case <-ctx.Done():
			s.handOver()
			s.fail(nil)
		case <-s.ctx.Done():
		}
	})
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
	if err := s.openFolder(o); err != nil {
		return err
	}
	if err := s.secrecy.open(s.folder, s.saved, s.broadcast, s.log); err != nil {
		return err
	}
	s.cfg.Unlisted = s.cfg.Unlisted || s.secrecy.kept.Load() && !s.secrecy.unknown.Load()
	var manager *httpd.Manager
	if cfg.Host != "" {
		if manager, err = httpd.NewManager(cfg.ACME(), s.log); err != nil {
			return err
		}
		secure = manager.TLS()
	}
	if err := s.openPorts(secure); err != nil {
		return err
	}
	if s.roster, err = newRoster(cfg, s.broadcast, cmp.Or(cfg.URL, s.public.url), s.saved); err != nil {
		return err
	}
	ingestToken, adminToken, err := s.folder.tokens()
	if err != nil {
		return err
	}
	s.library = newLibrary(s)
	if err := s.openLedger(o); err != nil {
		return err
	}
	s.roster.keeper = s.keeper
	s.fresh = &freshness{keeper: s.keeper, server: s.ctx, steps: make(chan chan struct{})}
	s.openObjects()
	s.library.open()
	s.clerk = openClerk(s)
	t, f := &tender{server: s}, &follower{server: s, bulletins: map[stream.Topic]stream.Bulletin{}}
	s.onClose(s.leaveMesh)
	f.step()
	s.hearTrackers()
	f.step()
	if err := t.updateFolder(s.keeper.Status()); err != nil {
		return err
	}

	s.log.Info("origin started", "name", s.broadcast.Name, "new", s.broadcast.New, "last_seq", f.was.Last.Seq, "data", cfg.Data, "dashboard", s.admin.url)
	if cfg.URL == "" && strings.Contains(s.public.url, "//localhost:") {
		s.log.Warn("the link works only on this machine; give its name with --host, or the address that viewers use with --url")
	}
	if cfg.Page == "" && !web.Built() {
		s.log.Warn("browsers cannot watch", "why", web.ErrNotBuilt)
	}
	if !s.admin.loopback && secure == nil {
		s.log.Warn("tokens will cross the network in the clear; set host, or tls_cert and tls_key")
	}
	s.tasks.Go(f.run)
	s.tasks.Go(func() {
		s.roster.relearn(s.ctx, s.broadcast, s.log)
		t.run()
	})
	s.tasks.Go(s.steerCDN)
	s.tasks.Go(func() { s.marker.run(s.ctx, s.keeper, s.log) })
	s.prober = &prober{server: s}
	s.tasks.Go(s.prober.run)
	s.watch()
	if cfg.Synthetic {
		s.tasks.Go(func() { ingest.Synthesize(s.ctx, s.intake) })
	}
	s.public.routes = s.publicRoutes()
	s.serve(s.public, discreet(s.public.routes))
	s.serve(s.admin, s.adminHandler(ingestToken, adminToken))
	if manager != nil {
		s.tasks.Go(func() { manager.Run(s.ctx) })
	}
	return nil
}

// openPorts opens those of viewers, encoders and the operator.
func (s *Server) openPorts(secure *tls.Config) (err error) {
	cfg := s.cfg
	limits := &httpd.Limits{Upload: cfg.spare(s.opened), Proxies: cfg.Proxies, Spent: s.spent, Elsewhere: s.spentByUDP, Patience: door.UsualPatience}
	limits.Fronted = secure == nil && strings.HasPrefix(cfg.URL, "https:")
	if s.public, err = s.listen("listen", cfg.Listen, limits, secure); err != nil {
		return err
	}
	if s.admin, err = s.listen("admin", cfg.Admin, nil, secure); err != nil {
		return err
	}
	if s.stack, err = rtc.Listen(rtc.Config{Listen: cfg.UDP, ICE: cfg.ICE, Public: cfg.PublicIPs, Loopback: true, Capacity: cfg.upload(), Door: s.public.gate.Ask}); err != nil {
		return fmt.Errorf("--udp: %w", err)
	}
	s.onClose(func() { s.stack.Close() })
	return nil
}

// Linked is closed once the server has a link. One that is alone has it from the start, and a member once it has caught up.
func (s *Server) Linked() <-chan struct{} { return s.hasLink }

// Done is closed once the server has begun to stop.
func (s *Server) Done() <-chan struct{} { return s.ctx.Done() }

// Link returns what a viewer needs to watch, with the servers as they are now. It must not be called until [Server.Linked].
func (s *Server) Link() streamlink.Link { return *s.link.Load() }

// linkText returns the link, or "" if there is none yet.
func (s *Server) linkText() string {
	if link := s.link.Load(); link != nil {
		return link.String()
	}
	return ""
}

// Wait blocks until the server's context ends, when it returns nil, or until
// the server fails. Either way it has then let go of its ports and its folder.
func (s *Server) Wait() error {
	<-s.ctx.Done()
	s.close()
	if err := context.Cause(s.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	s.log.Info("origin stopped", "last_seq", s.condition().seq)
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
