// Package origin assembles the origin process, alone or as a member of a group. A [Server] has the ports and the data folder,
// and keeps each channel running in a slot. A [Channel] joins together the parts of a broadcast, each of which is a package under this one.
package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/places"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/direct"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/web"
)

// startWithin is how long a channel that is slow to open, as on a failing disk, may keep the others from being served.
const startWithin = 3 * time.Second

// Options is what a program gives a server besides its settings.
type Options struct {
	// New begins a broadcast, on the operator's word that its name is unused. Channel says on which, if there are several.
	New     bool
	Channel string
	Log     *slog.Logger
	// Settings, if set, returns a channel's as their file has them now, and not as they were at the start.
	Settings func(channel string) settings.Current

	alone   bool                 // the start follows [control.ErrGoAlone]
	newKey  bool                 // the key has been made for this start
	machine func(*ledger.Config) // lets a test reboot the machine, or set its clock
	line    func(deliver func()) // and hold up or lose what the other members' ledgers say
}

// Server is a running origin.
type Server struct {
	life
	cfg           settings.Config
	log           *slog.Logger
	home          folder.Folder
	public, admin *port.Port
	members       *group.Port // or nil
	stack         *rtc.Stack
	places        *places.Map
	lent          budget.Port
	slots         []*slot // in the order of the settings
	lodgers       lodgers
	resting       *resting
}

// Start returns an origin that is serving viewers and taking segments, or a member that will once it has caught up with its group.
// Of several channels, one that runs is enough. It goes on until the context ends; [Server.Wait] must then be called.
func Start(ctx context.Context, cfg settings.Config, o Options) (*Server, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s := &Server{cfg: cfg.Resolved(), log: o.Log}
	s.begin(ctx)
	if err := s.start(ctx, o); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *Server) start(ctx context.Context, o Options) error {
	// The folder comes before the ports: of a second origin's two complaints, it is the one that matters.
	if err := s.openFolder(&o); err != nil {
		return err
	}
	secure, manager, err := s.certificate()
	if err != nil {
		return err
	}
	if s.places, err = places.Open(s.cfg.Sites, s.cfg.Providers, s.log); err != nil {
		return err
	}
	if err := s.openPorts(secure); err != nil {
		return err
	}
	if err := s.home.NoteMain(s.cfg); err != nil { // a full disk must not keep it off air
		s.log.Warn("cannot record the main channel's table, so do not take that out", "error", err)
	}
	register(s.home, s.cfg, s.wasLost(o), s.log)
	if err := s.startChannels(ctx, o); err != nil {
		return err
	}
	ingestToken, adminToken, err := s.home.Tokens()
	if err != nil {
		return err
	}
	if err := s.home.Note(folder.MetricsTokenFile, folder.MetricsToken(adminToken)); err != nil { // a full disk must not keep it off air
		s.log.Warn("cannot save the token for metrics", "error", err)
	}
	s.warn(secure != nil)
	s.serve(s.public, http.HandlerFunc(s.serveViewer))
	s.serve(s.admin, s.admin.Guarded(ingestToken, adminToken, s.adminRoutes(ingestToken, adminToken)))
	if manager != nil {
		s.tasks.Go(func() { manager.Run(s.ctx) })
	}
	return nil
}

// openFolder takes the data folder, and makes a slot for each channel.
func (s *Server) openFolder(o *Options) (err error) {
	s.home, err = folder.Hold(s.cfg.Data)
	if err != nil {
		return err
	}
	s.onClose(func() { s.home.Close() })
	if err := cmp.Or(s.home.CheckOwn(), s.cfg.CheckMain()); err != nil {
		return err
	}
	channels, err := s.cfg.Channels()
	if err != nil {
		return err
	}
	if err := o.aim(s.cfg.ChannelNames()); err != nil {
		return err
	}
	s.resting = newResting(s.cfg, s.log)
	upload := budget.New(s.cfg.Upload())
	for _, cfg := range channels {
		if err := checkSecret(cfg, o.New && o.Channel == cfg.ChannelName()); err != nil {
			return err
		}
		s.slots = append(s.slots, newSlot(cfg, upload.Join(cfg.UploadShare), s.lent.Join(), s.log))
	}
	if s.hasNamedChannels() && (len(s.cfg.Members) < 2 || o.New) {
		o.newKey, err = s.home.Provide(s.cfg)
	}
	return err
}

// written returns when the settings' file was, if there is one.
func (o Options) written(channel string) time.Time {
	if o.Settings == nil {
		return time.Time{}
	}
	return o.Settings(channel).Written
}

// aim says which channel is to be begun.
func (o *Options) aim(names []string) error {
	switch {
	case !o.New:
	case o.Channel == "" && len(names) == 1:
		o.Channel = names[0]
	case !slices.Contains(names, o.Channel):
		return fmt.Errorf("--new begins a broadcast on one channel; name it with --channel: %s", strings.Join(names, ", "))
	}
	return nil
}

// wasLost reports whether this start is the recovery from a lost disk.
func (s *Server) wasLost(o Options) bool {
	return !o.New && !o.newKey && !s.home.Has(folder.RegisterFile) && s.find(func(sl *slot) bool { return folder.WasLost(sl.cfg) }) != nil
}

// register goes on whatever happens, since a full disk must not keep an origin off air.
func register(home folder.Folder, origin settings.Config, wasLost bool, log *slog.Logger) {
	if err := home.Register(origin, wasLost); err != nil {
		log.Warn("cannot record the channels in the data folder", "error", err)
	}
}

func (s *Server) hasNamedChannels() bool { return len(s.slots) > 1 || !s.slots[0].cfg.IsMain() }

// startChannels returns once each has been tried. It fails if none has started, or if the one that was to be begun is not.
func (s *Server) startChannels(ctx context.Context, o Options) error {
	common := house{url: cmp.Or(s.cfg.URL, s.public.URL), home: s.home, page: web.Handler(), members: s.members, crowded: s.public.Gate.Crowded, places: s.places, lodgers: &s.lodgers}
	common.inviter = new(lineup.Inviter)
	common.resting, common.replays = s.resting, library.Replays(s.cfg.Upload())
	common.book, common.known = openBook(s.home, s.cfg, o.written(s.slots[0].cfg.ChannelName())), s.knownBeside
	common.udp = direct.OwnOf(s.cfg, s.public.URL, s.stack.Addr())
	for _, sl := range s.slots {
		sl.moveIn(common, s.stack.Share())
	}
	var running sync.WaitGroup
	for _, sl := range s.slots {
		own := o
		own.Log, own.New, own.newKey = sl.log, o.New && o.Channel == sl.cfg.ChannelName(), o.newKey && sl.cfg.IsMain()
		running.Go(func() { sl.run(ctx, s.ctx, own, s.failIfAllHave) })
	}
	s.tasks.Go(func() {
		running.Wait()
		s.fail(nil)
	})
	late := time.Now().Add(startWithin)
	for _, sl := range s.slots {
		begun := o.New && o.Channel == sl.cfg.ChannelName()
		for !sl.awaitTried(time.Until(late)) && (begun || !s.hasStarted()) {
			late = time.Now().Add(startWithin)
		}
		if err := sl.failure(); err != nil && begun { // to go on without --new would resume the broadcast that the operator meant to leave
			return err
		}
	}
	if !s.hasStarted() {
		return s.failures()
	}
	s.log.Info("origin started", append(s.facts(), "data", s.cfg.Data, "dashboard", s.admin.URL)...)
	return nil
}

// facts returns what the log says of an origin as it starts and stops. Several channels each say their own.
func (s *Server) facts() []any {
	if len(s.slots) > 1 {
		return []any{"channels", s.cfg.ChannelNames()}
	}
	return s.slots[0].last.Load().facts()
}

// hasStarted reports whether any channel has.
func (s *Server) hasStarted() bool {
	return slices.ContainsFunc(s.slots, func(sl *slot) bool { return sl.last.Load() != nil })
}

// failures returns why every channel is down, or nil if any is not.
func (s *Server) failures() error {
	var others []string
	for _, sl := range s.slots {
		if sl.failure() == nil {
			return nil
		}
		others = append(others, sl.cfg.ChannelName())
	}
	if len(others) == 1 {
		return s.slots[0].failure()
	}
	return fmt.Errorf("%w (and no other channel is running: see the log for %s)", s.slots[0].failure(), strings.Join(others[1:], ", "))
}

// failIfAllHave ends a server that has nothing left to serve, so that whatever started it can tell.
func (s *Server) failIfAllHave() {
	if err := s.failures(); err != nil {
		s.fail(err)
	}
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

// openPorts opens those of viewers, encoders, the operator and the other members.
func (s *Server) openPorts(secure *tls.Config) (err error) {
	cfg := s.cfg
	limits := &httpd.Limits{Upload: cfg.Spare(cfg.Format()), Proxies: cfg.Proxies, Spent: s.lent.Spent, Elsewhere: s.spentByUDP, Patience: door.UsualPatience}
	limits.Trusts = s.trusts
	if s.find(func(sl *slot) bool { return sl.cfg.CDN != "" }) != nil {
		limits.PullPath = shelf.PullFolder
	}
	limits.Fronted = secure == nil && strings.HasPrefix(cfg.URL, "https:")
	s.public, err = port.Listen("listen", cfg.Listen, limits, secure, s.log)
	if err != nil {
		return err
	}
	s.onClose(func() { s.public.Close() })
	s.onClose(port.KeepQueue(s.public.Gate, filepath.Join(cfg.Data, folder.QueueFile)))
	s.onClose(port.KeepPullers(s.public.Gate, filepath.Join(cfg.Data, folder.PullersFile)))
	s.lent.Limit = s.public.Gate.SetUpload
	s.admin, err = port.Listen("admin", cfg.Admin, nil, secure, s.log)
	if err != nil {
		return err
	}
	s.onClose(func() { s.admin.Close() })
	s.stack, err = rtc.Listen(rtc.Config{Listen: cfg.UDP, ICE: cfg.ICE, Public: cfg.PublicIPs, Loopback: true, Capacity: cfg.Upload(), Door: s.public.Gate})
	if err != nil {
		return fmt.Errorf("--udp: %w", err)
	}
	s.onClose(func() { s.stack.Close() })
	if cfg.Member == "" {
		return nil
	}
	l, err := host.Listen(cfg.MemberListen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --member or member_listen", err)
	}
	s.members = group.NewPort(l, s.log)
	s.onClose(s.members.Close)
	return nil
}

// trusts reports whether a key is the broadcaster's, or that of any channel's relay.
func (s *Server) trusts(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(s.slots, func(sl *slot) bool {
		c := sl.channel.Load()
		return c != nil && slices.ContainsFunc(append(c.relayKeys(), c.broadcast.Identity().Key), func(known ed25519.PublicKey) bool { return known.Equal(key) })
	})
}

func (s *Server) spentByUDP() (bytes int) {
	for _, sl := range slices.Concat(s.slots, s.lodgers.all()) {
		if c := sl.channel.Load(); c != nil {
			bytes += c.seeding.SpentByUDP()
		}
	}
	return bytes
}

// warn tells the operator of settings that work, but not as may be expected.
func (s *Server) warn(secure bool) {
	if names := s.resting.here(); len(names) > 0 {
		s.log.Warn("some channels have data here, but are off or have no table, so they do not run", "channels", names)
	}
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

// Done is closed once the server has begun to stop.
func (s *Server) Done() <-chan struct{} { return s.ctx.Done() }

// Linked is closed once the first channel has a link. One that is alone has it from the start, and a member once it has caught up.
func (s *Server) Linked() <-chan struct{} { return s.slots[0].linked }

// Link returns what a viewer needs to watch that, with the servers as they are now. It must not be called until [Server.Linked].
func (s *Server) Link() streamlink.Link { return s.slots[0].link() }

// Links yields each channel's name and link as it comes to have one, and in the order of the settings if it can, until the server stops.
func (s *Server) Links(yield func(string, streamlink.Link) bool) {
	const glanceEvery = 20 * time.Millisecond
	for waiting := slices.Clone(s.slots); len(waiting) > 0; {
		i := slices.IndexFunc(waiting, (*slot).isLinked)
		switch {
		case i < 0 && s.ctx.Err() != nil:
			return
		case i < 0:
			time.Sleep(glanceEvery)
		case !yield(waiting[i].cfg.ChannelName(), waiting[i].link()):
			return
		default:
			waiting = slices.Delete(waiting, i, i+1)
		}
	}
}

// Wait blocks until the server's context ends, when it returns nil, or until
// the server fails. Either way it has then let go of its ports and its folder.
func (s *Server) Wait() error {
	<-s.ctx.Done()
	if err := s.close(); err != nil {
		return err
	}
	s.log.Info("origin stopped", s.facts()...)
	return nil
}
