package fetch

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/congestion"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A busy parent answers several requests together, so a shallow download has only shallowSlots
	// open with each, and enough more to cover a round trip of the base, with the way down. That may be somebody else's queue.
	shallowSlots = 2
	// A shallow download has a round every shallowPeriod, so that its blocks are asked for, and come, one by one.
	shallowPeriod = 30 * time.Millisecond
	// An advert, a manifest and a block each come down in turn. A way down of one part in
	// distantDivisor of the delay leaves little for spreading the block, and none for asking again.
	distantDivisor = 8
)

// download is what a round knows of the viewer's own link.
type download struct {
	wayDown time.Duration
	held    parents.Set // those that are sent nothing
}

// surveyLink begins a round.
func (f *Fetcher) surveyLink(now mesh.Time) {
	f.wayDown = f.Parents.WayDown()
	f.held = f.heldUp(now)
}

// lag returns how long frames are held up on the way down, by the viewer's own queue or by another's.
func (f *Fetcher) lag() time.Duration { return max(f.Downlink.Lag(), f.wayDown) }

// heldUp returns the parents whose last request may still be in the viewer's own uplink. Another could
// not pass it, and each that is lost there makes the connection wait longer before it tries again.
// A manifest does not count: parents may be withholding it, and only their blocks would show that.
func (f *Fetcher) heldUp(now mesh.Time) (held parents.Set) {
	if now-f.Congestion.Through() < congestion.Delay {
		return 0 // in a tight mesh, requests wait almost that long at their parents
	}
	lag := f.lag()
	for i := range f.requests.all {
		r := &f.requests.all[i]
		if r.Piece != stream.ManifestPiece && r.at > f.Congestion.Through() && now-r.at > f.Parents.At(r.parent).RTT()+lag+grace {
			held |= parents.Only(r.parent)
		}
	}
	if !f.Congestion.Suspected(now) && held.Len() < parents.Few {
		return 0 // so few may only be busy
	}
	return held
}

// seenUpTo returns the time up to which what a parent sent has arrived. A later answer may be
// waiting in the viewer's own downlink, and asking again would only lengthen that queue.
func (f *Fetcher) seenUpTo(now mesh.Time, q *parents.Parent) mesh.Time {
	return now - max(f.Downlink.Lag(), q.Lag(f.wayDown))
}

// trip returns the round trip to a parent, with the queues on the way.
func (f *Fetcher) trip(q *parents.Parent) time.Duration { return q.RTT() + q.Lag(f.wayDown) }

// roomForCopies reports whether the download can take a second copy of a block without making the next one late.
func (f *Fetcher) roomForCopies() bool { return !f.Downlink.Narrow() }

// budget tells the round how much the download can take. It reports whether that is anything, and whether it is only the base.
func (f *Fetcher) budget(now mesh.Time, p *Policy) (open, baseOnly bool) {
	r := &f.round
	r.Cramped = f.Downlink.Cramped(r.Format.Rate(max(p.Aim, 1)))
	f.Downlink.SetRound(f.Period(p))
	f.Downlink.SetParents(f.Parents.Alive(now), f.Parents.UsualTrip())
	r.Allowance = f.Downlink.Allowance(now)
	swamped := r.Allowance <= 0 || f.Downlink.Lag() > downlink.Swamped && f.Parents.MostlyLate(downlink.Swamped)
	r.Allowance = max(r.Allowance, f.Downlink.BaseAllowance(now))
	return r.Allowance > 0 && !f.brimming(now), swamped || f.distance() > 0 || f.Congestion.Choked(now) || f.held != 0
}

// brimming reports whether a shallow download has as much on its way as it has room for.
func (f *Fetcher) brimming(now mesh.Time) bool {
	if !f.Downlink.Shallow() {
		return false
	}
	var full float64
	for i := range f.requests.all {
		r := &f.requests.all[i]
		if q := f.Parents.At(r.parent); r.Piece != stream.ManifestPiece && !q.Quiet(now) {
			full += f.Downlink.Occupies(r.size-r.slices.bytes, q.RTT()+r.sending+f.wayDown)
		}
	}
	return full >= 1
}

// fitSlots cuts the requests that may be open with a parent to what the download can take at once.
func (f *Fetcher) fitSlots(slots int, q *parents.Parent, block float64) int {
	if !f.Downlink.Shallow() {
		return slots
	}
	return min(slots, shallowSlots+int(f.round.Format.Rate(1)*(q.RTT()+f.wayDown).Seconds()/block))
}

// hopeless reports whether the download could not finish a base in the time left. Trying would leave the next no better off.
func (f *Fetcher) hopeless(slot *serving.Slot, left time.Duration) bool {
	return f.Downlink.Shallow() && left < time.Duration(float64(f.round.Format.Segment)*(1-window.Progress(slot, 0)))
}

// reserve charges the download for a piece that is being asked for, and returns its size.
func (f *Fetcher) reserve(a schedule.Ask) int {
	if a.Piece == stream.ManifestPiece && f.Downlink.Narrow() {
		a.Size = len(f.Window.Newest().Raw) // charged as the longest, several a second would leave too little for the base
	}
	f.Downlink.Reserve(a.Size)
	return a.Size
}

// fitPeriod shortens the time between rounds for a download that needs its requests spread out.
func (f *Fetcher) fitPeriod(period time.Duration) time.Duration {
	if f.Downlink.Shallow() {
		return min(shallowPeriod, period)
	}
	return period
}

// Retire has a parent asked for nothing more until a time, and reports whether the viewer can do without it now.
// It cannot while it awaits some of the base from far away, or down a narrow link: there would be no time, or no room, for another copy.
func (f *Fetcher) Retire(until mesh.Time, i int) bool {
	f.subscriptions[i].retire(until)
	return f.distance() == 0 && !f.Downlink.Narrow() || !slices.ContainsFunc(f.requests.all, func(r request) bool {
		slot := f.Window.Slot(r.Seq)
		return r.parent == i && !r.failed && (slot == nil || slot.LayerOf(r.Piece) == 0)
	})
}

// distance returns the way down, if it takes so much of the delay that each piece can be asked for only once, or else 0.
func (f *Fetcher) distance() time.Duration {
	if f.wayDown > f.Window.Format().Delay/distantDivisor {
		return f.wayDown
	}
	return 0
}
