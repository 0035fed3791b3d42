package peer

import (
	"time"

	"layermesh/internal/core/mesh"
)

// mateSilence is longer than a site ever goes without a word, while a viewer has mates or is being probed by one.
const mateSilence = 2 * time.Second

// Leisured reports whether the driver may keep frames and wake-ups for the next [Peer.Beat].
// It may not where a few milliseconds count: before the picture, at a short delay unless files are coming with time to spare,
// in a site, whose members time each other, or if either end of a link keeps a pace.
func (p *Peer) Leisured(now mesh.Time) bool {
	hurried := p.window.Format().Hurried() && !p.shelf.AtEase(now)
	exact := hurried || now < p.mateHeard+mateSilence || p.server.Paces()
	return !exact && !p.left && p.playout.Watching() && p.cfg.RelayKey == nil
}

// Beat returns how long that beat may be. Where files come with time to spare, it does no harm if the uplink runs dry in between.
func (p *Peer) Beat(now mesh.Time) time.Duration {
	if p.shelf.AtEase(now) {
		return 2 * mesh.LongBeat
	}
	return mesh.LongBeat
}

// OnLongBeat says whether the driver is doing so.
func (p *Peer) OnLongBeat(on bool) { p.longBeat = on }

// lateness returns how late the tick is. That keeps step with the long beat, as other timers do not, so then it counts for at least so much.
// The pacer is told the mean, and playout the worst.
func (p *Peer) lateness(now mesh.Time, least time.Duration) time.Duration {
	if p.longBeat {
		return max(now-p.nextTick, least)
	}
	return now - p.nextTick
}

// kept returns how long the driver has kept the frame in hand.
func (p *Peer) kept() time.Duration {
	if p.cfg.Waited == nil {
		return 0
	}
	return min(max(p.cfg.Waited(), 0), longestWait)
}

// longestWait is the most of that which is believed. Any more is a stall, which other rules allow for.
const longestWait = 3 * mesh.LongBeat
