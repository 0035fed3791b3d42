package origin

import (
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/swarms"
)

// openDecisions gives the roster what the channel's last broadcast had decided, and the means to tell when its settings were edited.
// It must be called before the ledger is opened, which may replace what this member had seen.
func (c *Channel) openDecisions(o Options) {
	c.settings = c.cfg.Fixed
	if c.cfg.IsTrack() {
		return
	} else if o.Settings != nil {
		c.settings = func() settings.Current { return o.Settings(c.cfg.ChannelName()) }
	}
	c.roster.Watch(c.settings().Written, func() bool {
		now := c.settings()
		return now.Edited || now.CDN != c.cfg.CDN || !slices.Equal(now.Trackers, c.cfg.Trackers) || !slices.Equal(now.Relays, c.cfg.Relays)
	})
	last := roster.Last(c.folder.Path, c.broadcast.Name)
	c.roster.Inherit(roster.Past{Remains: last, Others: swarms.Decisions(last)})
	own, _ := ledger.PeekRemains(c.saved) // a new broadcast has none
	if c.lastPlan = own.Bulletin(stream.Tracks); c.lastPlan.Version == 0 || own.Fetched {
		c.lastPlan = last.Bulletin(stream.Tracks)
	}
}
