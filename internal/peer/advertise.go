package peer

import (
	"time"

	"layermesh/internal/mesh"
)

const (
	// advertShare is the part of its upload that a viewer spends on adverts when
	// each has news worth 1. An advert to one child costs advertCost bytes.
	advertShare = 0.015
	advertCost  = 64
	// The first slowUplink bytes a second count twice: hops between slow viewers
	// are long enough without waiting for an advert.
	slowUplink = 80_000
	// mostWorth is the worth of a piece that only one parent held, and the most
	// that any news counts for.
	mostWorth = 3
	// longestLull is the longest that any news waits.
	longestLull = 600 * time.Millisecond
)

// news is what a viewer has gained since it last told its children.
type news struct {
	worth float64
	told  mesh.Time
}

// gained notes a piece that so many of the viewer's parents held. If few did,
// its children's other parents probably do not, and they need to hear of it.
func (n *news) gained(holders int) { n.worth += mostWorth / float64(max(holders*holders, 1)) }

// advertise tells the children what is new, the sooner the more it is worth.
// Adverts are most of the control traffic, and most pieces are by now common.
func (p *Peer) advertise(now mesh.Time) {
	n := &p.news
	lull := now - n.told
	budget := advertShare * (p.upload() + min(p.upload(), slowUplink)) * lull.Seconds() / float64(len(p.server.Children())+1)
	due := lull >= longestLull || min(n.worth, mostWorth)*budget >= advertCost
	if period := p.cfg.Rules.AdvertPeriod; period > 0 {
		due = lull >= period
	}
	if due {
		p.server.Advertise(now, p.report())
		*n = news{told: now}
	}
}
