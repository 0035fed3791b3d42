package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tender"
)

// restartAfter is how long a channel that has stopped waits to start again. Its old connections have gone by then.
const restartAfter = time.Second

// slot keeps one channel running, through whatever would end an origin that had no other.
type slot struct {
	cfg   settings.Config
	log   *slog.Logger
	house house

	channel atomic.Pointer[Channel]       // nil while it is not running
	last    atomic.Pointer[Channel]       // the latest that has run
	outage  atomic.Pointer[outage]        // why not, once it has failed
	tender  atomic.Pointer[tender.Tender] // the latest that has had a link
	tried   chan struct{}                 // closed after the first start, or the failure of that
	linked  chan struct{}
}

// outage stands in for a channel that has failed.
type outage struct {
	err       error
	dashboard *dashboard.Dashboard
}

func newSlot(cfg settings.Config, share *budget.Share, port *budget.Lender, log *slog.Logger) *slot {
	if cfg.HasOthers() && !cfg.IsTrack() {
		log = log.With("channel", cfg.ChannelName())
	}
	return &slot{cfg: cfg, log: log, house: house{share: share, port: port}, tried: make(chan struct{}), linked: make(chan struct{})}
}

// moveIn gives it what the server lends, once that has its ports.
func (sl *slot) moveIn(common house, stack *rtc.Share) {
	common.stack, common.share, common.port = stack, sl.house.share, sl.house.port
	sl.house = common
	sl.house.share.Claim(0)
}

// run goes on until it is asked to stop, or the server fails. It calls failed after each failure.
func (sl *slot) run(asked, server context.Context, o Options, failed func()) {
	tried := sync.OnceFunc(func() { close(sl.tried) })
	for {
		c, err := openChannel(server, sl.cfg, sl.house, o)
		if err == nil {
			sl.last.Store(c)
			sl.channel.Store(c)
			sl.outage.Store(nil)
			if isClosed(c.tender.Linked()) {
				sl.noteLink(c)
			}
			tried()
			err = sl.attend(asked, server, c)
		}
		sl.house.share.Release()
		sl.house.port.Offer(0)
		o.New, o.newKey, o.alone = false, false, errors.Is(err, control.ErrGoAlone)
		if err != nil && !o.alone {
			sl.note(err)
			failed()
		}
		tried()
		select {
		case <-asked.Done():
			return
		case <-server.Done():
			return
		case <-time.After(restartAfter):
		}
	}
}

// attend closes a channel once it or the server has come to an end, and returns why it failed, if it did.
func (sl *slot) attend(asked, server context.Context, c *Channel) error {
	if sl.cfg.HasOthers() {
		sl.log.Info("channel started", c.facts()...)
		defer func() { sl.log.Info("channel stopped", c.facts()...) }()
	}
	for linked := c.tender.Linked(); c.ctx.Err() == nil; {
		select {
		case <-linked:
			linked = nil
			sl.noteLink(c)
		case <-asked.Done():
			c.seat.HandOver()
			c.fail(nil)
		case <-server.Done():
			c.fail(nil)
		case <-c.ctx.Done():
		}
	}
	sl.channel.Store(nil)
	return c.close()
}

func (sl *slot) noteLink(c *Channel) {
	if sl.tender.Swap(c.tender) == nil {
		close(sl.linked)
	}
}

// note keeps a failure for the operator to see.
func (sl *slot) note(err error) {
	if was := sl.outage.Load(); was != nil && was.err.Error() == err.Error() {
		return
	}
	d := dashboard.New()
	d.Record(dashboard.Snapshot{At: node.Now(), Name: sl.cfg.ChannelName(), Format: sl.cfg.Format(), Status: dashboard.Failing, Problem: "this channel is not running: " + err.Error()})
	sl.outage.Store(&outage{err, d})
	if sl.cfg.HasOthers() {
		sl.log.Error("this channel is not running, and will be started again each second", "error", err)
	}
}

// failure returns why it is not running, or nil if it is, or is about to be.
func (sl *slot) failure() error {
	down := sl.outage.Load()
	if down == nil {
		return nil
	} else if sl.cfg.HasOthers() {
		return fmt.Errorf("channel %q: %w", sl.cfg.ChannelName(), down.err)
	}
	return down.err
}

// awaitTried reports whether the first start is over within a time.
func (sl *slot) awaitTried(within time.Duration) bool {
	select {
	case <-sl.tried:
		return true
	case <-time.After(within):
		return isClosed(sl.tried)
	}
}

func (sl *slot) isLinked() bool { return isClosed(sl.linked) }

func (sl *slot) link() streamlink.Link { return sl.tender.Load().Link() }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// dashboard returns the channel's, or else its stand-in's, or nil while it is starting.
func (sl *slot) dashboard() *dashboard.Dashboard {
	if c := sl.channel.Load(); c != nil {
		return c.dashboard
	} else if down := sl.outage.Load(); down != nil {
		return down.dashboard
	}
	return nil
}
