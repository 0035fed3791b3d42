package origin

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/tracker"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/places"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/allowance"
	"layermesh/internal/programs/origin/condition"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/direct"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/programs/origin/intake"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/seeding"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/origin/swarms"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/origin/tender"
	"layermesh/internal/video/media"
)

// house is what the server lends a channel.
type house struct {
	url     string        // of the public port, for viewers
	home    folder.Folder // the origin's, which it holds
	page    http.Handler
	members *group.Port // or nil
	udp     direct.Own
	crowded func() bool // the public port is
	places  *places.Map
	lodgers *lodgers
	inviter *lineup.Inviter
	replays *rate.Limiter // see [library.Replays]
	resting *resting
	book    *book
	known   func(servers.Server) bool // see [Server.knownBeside]
	parent  *parent                   // if it is the swarm of another's track

	// These are the channel's own parts of what all have in common.
	stack *rtc.Share
	share *budget.Share
	port  *budget.Lender
}

// Channel is one broadcast at one member. It only joins the parts together: each owns its state, and none knows of the channel.
type Channel struct {
	life
	house         house
	cfg           settings.Config
	log           *slog.Logger
	folder, saved folder.Folder // the channel's, and the broadcast's in it
	broadcast     ledger.Config
	secrecy       folder.Secrecy
	settings      func() settings.Current
	lastPlan      ledger.Bulletin // as in [swarms.Config]

	ingestToken, adminToken string
	client                  *http.Client // for its trackers and relays

	seat      *seat.Seat
	roster    *roster.Roster
	tender    *tender.Tender
	intake    *intake.Intake
	seeding   *seeding.Seeding
	shelf     *shelf.Shelf
	library   *library.Library
	tally     *tally.Tally
	prober    allowance.Prober
	fresh     *fresh.Gauge
	judge     *condition.Judge
	desk      *control.Desk
	dashboard *dashboard.Dashboard
	swarms    *swarms.Keeper

	forViewers, forOperator *fresh.Router
}

// openChannel returns one that is serving viewers and taking segments, or a member that will once it has caught up with its group. It must be closed.
func openChannel(ctx context.Context, cfg settings.Config, h house, o Options) (*Channel, error) {
	c := &Channel{house: h, cfg: cfg, log: o.Log, dashboard: dashboard.New()}
	c.begin(ctx)
	err := c.openLedger(o)
	if err == nil {
		c.assemble(o)
		err = c.start()
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// openLedger reads the folder, and opens the parts that can refuse it.
func (c *Channel) openLedger(o Options) (err error) {
	if err := c.openFolder(o); err != nil {
		return err
	}
	if err := c.openSecrecy(); err != nil {
		return err
	}
	c.roster, err = roster.New(c.cfg, c.broadcast, c.cfg.Address(c.house.url), c.saved)
	if err != nil {
		return err
	}
	c.house.stack.Identify(c.broadcast.Key)
	c.client = c.house.stack.NewClient()
	c.onClose(c.client.CloseIdleConnections)
	c.roster.Client = c.client
	if !c.cfg.IsTrack() { // which follows its channel
		c.roster.Origin = func() []roster.Decision { return c.house.book.due(c.broadcast.Name) }
	}
	c.openDecisions(o)
	c.roster.Publish(c.house.udp)
	c.ingestToken, c.adminToken, err = c.house.home.Tokens()
	if err != nil {
		return err
	}
	c.library = library.New(c.cfg, c.broadcast, c.saved, c.log)
	return c.openSeat(o)
}

// openSecrecy finds whether the link is kept from those who know only the server's name. A swarm's always is.
func (c *Channel) openSecrecy() error {
	if c.cfg.IsTrack() {
		return nil
	} else if err := c.secrecy.Open(c.folder, c.saved, c.broadcast, c.log); err != nil {
		return err
	}
	c.cfg.Unlisted = c.cfg.Unlisted || c.secrecy.IsKept() && !c.secrecy.IsUnknown()
	if !c.cfg.IsMain() && c.house.home.Has(folder.UnlistedFile) && folder.IsGuessable(c.cfg.Origin()) {
		c.log.Warn("this channel is unlisted too, since its link would give away the main one's", "file", filepath.Join(c.house.home.Path, folder.UnlistedFile))
		c.cfg.Unlisted = true
	}
	return nil
}

// isSecret reports whether it is, as of now.
func (c *Channel) isSecret() bool { return c.cfg.Unlisted || c.secrecy.IsKept() }

// assemble makes the other parts, and hands each what it needs of the rest.
func (c *Channel) assemble(o Options) {
	cfg, id := c.cfg, c.broadcast.Identity()
	c.roster.Follow(c.seat)
	c.library.Follow(c.seat)
	c.tender = tender.New(c.broadcast, c.folder, c.seat, c.roster)
	c.intake = intake.New(c.seat, cfg.Takes, c.log)
	if c.house.parent != nil {
		c.intake.Withheld = c.house.parent.keeper.Withheld
	}
	c.openSwarms(o)
	c.intake.HasFiles = c.swarms.IsFed
	c.tally = tally.Open(cfg, id, c.seat, c.library.Catalogue, c.log)
	c.seeding = seeding.New(seeding.Config{
		Key: c.broadcast.Key, Stream: id, OwnTracker: cfg.OwnTracker, URL: c.roster.URL(), Log: c.log,
		Stack: c.house.stack, Share: c.house.share, Port: c.house.port, Crowded: c.house.crowded, Places: c.house.places,
		Connections: seeding.ConnectionsIn(c.folder), Saved: c.counted,
		Link: c.roster.OwnLink, RelayKeys: c.relayKeys, IsRelay: c.dashboard.IsRelay, Testify: c.testify, Signed: c.signed, Bulletin: c.rollout, Ladder: cfg.Ladder(),
	}, c.seat)
	c.shelf = shelf.New(shelf.Config{Key: c.broadcast.Key, Link: c.roster.Bare(), Lease: c.roster.Lease, Clock: c.seeding.Clock})
	c.fresh = &fresh.Gauge{Ledger: c.seat.Confirm, Follow: func() error { return c.seeding.CatchUp(c.ctx) }}
	c.judge = &condition.Judge{
		Seat: c.seat, Format: c.broadcast.Format, Doubt: c.fresh.Doubt,
		LacksVideo: c.lacksVideo, LacksSummaries: c.tally.Lacking, SinceOverdue: c.intake.SinceOverdue, Withheld: c.roster.Withheld,
	}
	if cfg.IsTrack() { // which keeps neither
		c.judge.LacksVideo, c.judge.LacksSummaries = func() error { return nil }, func() bool { return false }
	}
	c.desk = &control.Desk{
		Name: id.Name, Address: cfg.Address, Seat: c.seat, Roster: c.roster, Archive: c.library, Rescue: c.tally.Rescue,
		Link: c.tender.Text, Condition: c.condition, Swarms: c.swarms, Log: c.log, Running: c.ctx, Stop: c.fail,
		KnownBeside: c.house.known, Spread: c.spread,
		Resting: func(ctx context.Context) []string { return c.house.resting.anywhere(ctx, c.seat) },
	}
	c.house.resting.mount(c.seat)
	c.seat.OnCensus(func(from string, message []byte) {
		if c.seeding.IsPresent() {
			c.tally.Met("http://" + from)
			c.seeding.Shared(message)
		}
	})
	c.forViewers, c.forOperator = c.publicRoutes(), c.adminRoutes()
}

func (c *Channel) lacksVideo() error { return cmp.Or(c.library.Lacks(), c.house.resting.lacks()) }

func (c *Channel) testify(t tracker.Testimony) {
	if !c.cfg.IsTrack() {
		c.tally.Hear(t)
	}
}

// counted returns the time by which all testimonies are on the disk.
func (c *Channel) counted() mesh.Time {
	if c.cfg.IsTrack() { // which keeps none
		return mesh.Never
	}
	return c.tally.Saved()
}

// signed hands what the ledger has signed to the parts that are not in the mesh.
func (c *Channel) signed(news keeper.Signed) {
	if c.cfg.IsTrack() { // nothing here can read a file, or needs to keep one
		for _, seg := range news.Segments {
			c.dashboard.Signed(seg.Manifest)
		}
		news.Segments = nil
	}
	c.shelf.Take(news)
	for _, seg := range news.Segments {
		c.intake.Aired(media.Layers(seg, 1)[0], seg.Format.Segment)
		c.library.Wake()
		c.tally.Signed(seg.Manifest)
		c.dashboard.Signed(seg.Manifest)
	}
}

// start sets the parts going.
func (c *Channel) start() error {
	if !c.cfg.IsTrack() {
		c.tasks.Go(func() { c.library.Run(c.ctx) })
		c.tasks.Go(func() { c.tally.Run(c.ctx) })
		c.tasks.Go(func() { c.keepBook(c.ctx) })
		c.tasks.Go(func() { chore.Every(c.ctx, mirrorEvery, func() { c.house.resting.mirror(c.ctx, c.seat) }) })
	}
	c.onClose(c.seeding.Leave)
	c.house.port.OnCharge(c.seeding.Spent)
	c.onClose(func() { c.house.port.OnCharge(nil) })
	c.seeding.Step(c.ctx)
	c.hearTrackers()
	c.seeding.Step(c.ctx)
	if err := c.tender.Update(c.ctx, c.seat.Status()); err != nil {
		return err
	}
	if !c.cfg.IsTrack() {
		register(c.house.home, c.cfg.Origin(), false, c.log)
	}
	c.tasks.Go(func() { c.seeding.Run(c.ctx) })
	c.tasks.Go(func() {
		c.roster.Relearn(c.ctx, c.broadcast, c.log)
		began := time.Now()
		c.tender.Run(c.ctx, func() { c.waitForWitness(began) }, c.log)
	})
	policy := allowance.Policy{Cap: c.cfg.CDNMbps * mesh.Mbps, Upper: c.cfg.CDNFill == settings.FillAll}
	c.tasks.Go(func() { allowance.Steer(c.ctx, policy, c.seat, c.seeding, c.log) })
	c.tasks.Go(func() { c.shelf.KeepMarks(c.ctx, c.seat, c.log) })
	c.prober.Client = &http.Client{Transport: c.house.stack.NewTransport()}
	c.onClose(c.prober.Client.CloseIdleConnections)
	c.tasks.Go(func() { c.prober.Run(c.ctx, c.probe) })
	if !c.cfg.IsTrack() {
		c.tasks.Go(func() { c.swarms.Run(c.ctx) })
	}
	c.openDashboard()
	c.tasks.Go(c.invite)
	if c.cfg.Synthetic {
		c.tasks.Go(func() { ingest.Synthesize(c.ctx, c.intake) })
	}
	return nil
}

// invite has the trackers and relays that are listed carry the channel. They may have been started with another's link.
func (c *Channel) invite() {
	select {
	case <-c.tender.Linked():
	case <-c.ctx.Done():
		return
	}
	c.house.inviter.Invite(c.ctx, c.client, c.broadcast.Key, c.isSecret, func() (streamlink.Link, []string) {
		return c.tender.Link(), c.roster.Wanted(c.seat.Status()).Addresses(servers.Tracker, servers.Relay)
	})
}

// hearTrackers gives an origin that is alone, and has been rebooted, the time that the lone trackers have kept.
func (c *Channel) hearTrackers() {
	if !c.seat.IsAlone(c.seat.Status()) {
		return
	}
	if ahead, known := c.roster.TrackersTime(c.ctx); known {
		c.seat.Hear("trackers", ahead)
	}
}

// facts returns what the log says of it.
func (c *Channel) facts() []any {
	return []any{"name", c.broadcast.Name, "new", c.broadcast.New, "last_seq", c.seat.Status().Last.Seq}
}
