package origin

import (
	"context"
	"path/filepath"
	"slices"
	"sync"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/origin/condition"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/swarms"
)

// The swarm of each of a channel's tracks is a channel too, in a slot that comes and goes. The operator sees only the one that it belongs to.

// lodgers are those slots.
type lodgers struct {
	mu    sync.Mutex
	slots []*slot
}

func (l *lodgers) all() []*slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots
}

func (l *lodgers) add(sl *slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slots = append(slices.Clip(l.slots), sl)
}

func (l *lodgers) remove(sl *slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slots = slices.DeleteFunc(slices.Clone(l.slots), func(other *slot) bool { return other == sl })
}

// parent is what a swarm needs of the channel that it belongs to.
type parent struct {
	broadcast ledger.Config
	keeper    *swarms.Keeper
}

// swarm is a [swarms.Swarm].
type swarm struct {
	*slot
	share   *budget.Share
	stop    context.CancelFunc
	stopped chan struct{}
}

// openSwarms makes the channel's keeper of them.
func (c *Channel) openSwarms(o Options) {
	c.swarms = swarms.New(swarms.Config{
		Key: c.broadcast.Key, Name: c.broadcast.Name, Folder: filepath.Join(c.cfg.Data, settings.TracksDir), Seat: c.seat, Roster: c.roster, Log: c.log,
		Last: c.lastPlan, Settings: c.settings, Delay: c.cfg.FileDelay,
		Start: func(t swarms.Track, isNew bool) swarms.Swarm {
			return c.startSwarm(t, Options{New: isNew, machine: o.machine, line: o.line})
		},
	})
}

// startSwarm gives a track a part of the channel's upload, in proportion to its rate.
func (c *Channel) startSwarm(t swarms.Track, o Options) *swarm {
	st := c.seat.Status()
	if c.seat.IsAlone(st) { // it may have changed its address
		t.Members = nil
	}
	cfg := c.cfg.Track(t.Swarm, t.Segment, t.Delay, t.Members, c.roster.Wanted(st).Addresses(servers.Tracker))
	o.Log = c.log.With("track", t.Name)
	share := c.house.share.Divide(float64(t.Kbps))
	sl := newSlot(cfg, share, c.house.port.Beside(), o.Log)
	common := c.house
	common.parent = &parent{c.broadcast, c.swarms}
	sl.moveIn(common, c.house.stack.Share())
	c.house.lodgers.add(sl)
	asked, stop := context.WithCancel(context.Background())
	s := &swarm{sl, share, stop, make(chan struct{})}
	go func() {
		defer close(s.stopped)
		sl.run(asked, context.Background(), o, func() {})
	}()
	return s
}

func (s *swarm) Parts() *swarms.Parts {
	if c := s.channel.Load(); c != nil {
		return &swarms.Parts{Seat: c.seat, Roster: c.roster, Tender: c.tender, Judge: c.judge, Dashboard: c.dashboard}
	}
	return nil
}

func (s *swarm) Weigh(kbps int) { s.share.Reweigh(float64(kbps)) }

func (s *swarm) Stop() {
	s.stop()
	<-s.stopped
	s.house.lodgers.remove(s.slot)
	s.house.share.Leave()
	s.house.port.Leave()
	s.house.stack.Close()
}

// takeOffer passes on an encoder's. It stands in for that encoder's receipts too, none of which are this channel's own.
func (c *Channel) takeOffer(o ingest.Offer) (ingest.Offer, error) {
	tag := c.roster.Bare().TagText()
	if o.Public == tag {
		c.secrecy.WasPublic()
	}
	taken, err := c.swarms.Take(o)
	if !c.secrecy.IsKept() {
		taken.Public = tag
	}
	return taken, err
}

// condition returns how the channel is faring, with any swarms that it has.
func (c *Channel) condition() condition.Condition { return c.swarms.Judge(c.judge.Now()) }

// chooseSwarm takes a swarm's folder. Its name was drawn for it, so the folder need not remember which have been used.
func (c *Channel) chooseSwarm(o Options) (err error) {
	of := c.house.parent.broadcast
	c.broadcast = ledger.Config{
		Key: of.Key, Name: of.Name + streamlink.TrackMark + c.cfg.ChannelName(), Format: c.cfg.Format(), New: o.New, Self: c.cfg.Member, Members: c.cfg.Members,
	}
	c.folder, err = folder.Hold(c.cfg.Data)
	if err == nil {
		c.onClose(func() { c.folder.Close() })
	}
	return err
}

// rollout returns what a swarm's viewers are to be told of that, if it is later than a version.
func (c *Channel) rollout(after uint64) (stream.Bulletin, bool) {
	if c.house.parent == nil {
		return stream.Bulletin{}, false
	}
	b, news := c.house.parent.keeper.Bulletin(c.cfg.ChannelName(), after, func() int { return c.seeding.Census().Audience })
	if news {
		b = b.Sign(c.broadcast.Key, c.broadcast.Name)
	}
	return b, news
}
