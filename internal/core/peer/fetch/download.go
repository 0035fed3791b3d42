package fetch

// What a round allows for the viewer's own link.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// While the download's pace holds requests back, a round is made every pacedPeriod. One with room to spare is asked for roomyBurst at once.
	pacedPeriod = 30 * time.Millisecond
	roomyBurst  = 300 * time.Millisecond
	// Beyond crampedUse of a download, the order in which blocks arrive begins to matter.
	crampedUse = 0.6
	// A frame may wait in its parent's uplink behind so many bytes.
	uplinkQueue = 4 * stream.PacketLen
	// A way down of over distant cannot be the parents' own queues. It leaves no time to ask for a block twice.
	distant = time.Second
)

// download is what a round knows of the viewer's own link.
type download struct {
	wayDown time.Duration    // how long frames are held up, by the viewer's own queue or by another's
	late    [2]time.Duration // the last two adverts, which tell of that sooner, and with only one parent
}

func (d *download) advertised(late time.Duration) { d.late = [2]time.Duration{late, d.late[0]} }

// lag returns how long the latest frames were held up.
func (d *download) lag() time.Duration { return min(d.late[0], d.late[1], 2*distant) }

// delayed tells the download how late a parent's frame was.
func (f *Fetcher) delayed(now mesh.Time, q *parents.Parent, late time.Duration) {
	f.Downlink.Delayed(now, late+q.Hidden(), time.Duration(uplinkQueue/max(q.Report().Upload, 1)*float64(time.Second)))
	if q.IsOrigin() && soleSource(f.Parents, now) {
		f.Downlink.SoleSource(now)
	}
}

func soleSource(t *parents.Table, now mesh.Time) bool { return t.Serving(now).Len() < 2 }

// seenUpTo returns the time up to which what a parent sent has arrived. A later answer may be
// waiting in the viewer's own downlink, or for a repair, and asking again would only lengthen that wait.
func (f *Fetcher) seenUpTo(now mesh.Time, q *parents.Parent) mesh.Time {
	if !f.roomForCopies() {
		now -= f.Downlink.Delay()
	}
	return now - max(f.lag(), q.Lag(f.wayDown))
}

// roomForCopies reports whether the download can take a second copy of a block without making the next one late.
func (f *Fetcher) roomForCopies() bool { return !f.Downlink.Narrow() }

// budget tells the round how many bytes the download can take.
func (f *Fetcher) budget(now mesh.Time, p *Policy) {
	r, rate, burst := &f.round, f.Downlink.Rate(), pacedPeriod
	if f.gathered() > 1 {
		burst = f.period
	}
	r.Allowance = f.Downlink.Room(now, f.requests.awaited(now, f.Parents, f.Downlink.Narrow()), f.Parents.UsualTrip())
	r.Cramped = rate > 0 && r.Format.Rate(max(p.Aim, 1)) > crampedUse*rate
	if !r.Cramped && f.roomForCopies() || f.Unpaced {
		burst = max(burst, roomyBurst)
	}
	if paced := f.Downlink.Paced(now, burst); paced < r.Allowance {
		r.Allowance, f.period = paced, min(burst, f.period)
	}
}

// awaited returns the bytes of blocks that are on their way. On a narrow link those that are overdue count too, unless their parent has never sent any.
func (rs *requests) awaited(now mesh.Time, from *parents.Table, narrow bool) (bytes int) {
	for i := range rs.all {
		r := &rs.all[i]
		if q := from.At(r.parent); r.Piece != stream.ManifestPiece && !r.standing && (!r.failed && !q.Quiet(now) || q.Proven() && narrow) {
			bytes += r.size - r.slices.bytes
		}
	}
	return bytes
}

// hopeless reports whether the download could not finish a base in the time left. Trying would leave the next no better off.
func (f *Fetcher) hopeless(slot *serving.Slot, left time.Duration) bool {
	rate := f.Downlink.Rate()
	return rate > 0 && float64(slot.Bytes(slot.Upto(1)&^slot.Have)) > rate*left.Seconds() && !soleSource(f.Parents, f.round.Now)
}

// reserve charges the download for a piece that is being asked for, and returns the charge. Manifests are too small to count.
func (f *Fetcher) reserve(a schedule.Ask) int {
	if a.Piece == stream.ManifestPiece {
		return 0
	}
	f.Downlink.Reserve(a.Size)
	return a.Size
}

// Retire has a parent asked for nothing more until a time, and reports whether the viewer can do without it now.
// It cannot while it awaits some of the base from far away, or down a narrow link: there would be no time, or no room, for another copy.
func (f *Fetcher) Retire(until mesh.Time, i int) bool {
	f.subscriptions[i].retire(until)
	return f.distance() == 0 && f.roomForCopies() || !slices.ContainsFunc(f.requests.all, func(r request) bool {
		slot := f.Window.Slot(r.Seq)
		return r.parent == i && !r.failed && (slot == nil || slot.LayerOf(r.Piece) == 0)
	})
}

// distance returns the way down if it is distant, or else 0.
func (f *Fetcher) distance() time.Duration {
	if f.wayDown > distant {
		return f.wayDown
	}
	return 0
}
