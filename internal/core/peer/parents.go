package peer

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/tide"
	"layermesh/internal/core/wire"
)

const (
	// maxParents lets a set of parents fit in a word.
	maxParents = 32
	// Every creepTicks, a link's shortest delay is raised by a millisecond, or the
	// drift between two clocks would in time pass for a queue.
	creepTicks = 8 * upkeepTicks
	// A parent is not asked for more once it has been quiet for quietAfter, and
	// is given up after goneAfter. Adverts come at least every supply.Heartbeat.
	quietAfter = 1300 * time.Millisecond
	goneAfter  = 2500 * time.Millisecond
)

// parent is a node that this one fetches from.
type parent struct {
	contact
	report      wire.Report
	since       mesh.Time
	heard       mesh.Time
	subscribed  mesh.Time // when it was last sent a Subscribe
	offered     mesh.Time // when it last advertised a block
	fetched     int64     // the bytes that the viewer had fetched by then
	told        mesh.Time // when it was last sent a Request or Subscribe
	discredited mesh.Time // until when its slowness is put down to itself
	owing       mesh.Time // until when a request of it may repeat one that was abandoned
	toldAim     int
	ready       mesh.Time // when it expects to have emptied its queue
	rtt         time.Duration
	answered    bool // it has sent an advert
	missed      bool // one of its adverts could not be used, so it must be asked again

	transit    wire.Stamp    // the shortest delay seen on the link, plus the clocks' difference
	late       time.Duration // its last advert, beyond that
	hasReceipt bool
	receipt    wire.Receipt

	open      int // requests
	delivered int // blocks, ever
	earned    int // requests that may be open, beyond the first
	referrals int // Contacts that it has sent, less those asked for
	failures  int // requests refused or overdue since the last block
}

func (q *parent) quiet(now mesh.Time) bool { return now-q.heard > quietAfter }

// helper reports whether the parent is queued, and so holds only a few blocks.
func (q *parent) helper() bool { return q.report.Supply > 0 && q.report.Aim == 0 }

// proven reports whether the parent has been seen to serve. Until then what it
// says of itself and the mesh is only a claim.
func (q *parent) proven() bool { return q.delivered > 0 }

// parents is a table whose indexes stay put, so that they can be used in sets.
type parents struct {
	used   uint32
	wanted int
	addrs  [maxParents]mesh.Addr // apart, for a quick search
	all    [maxParents]parent

	originVia  mesh.Addr // if the origin was a parent and was lost, how to reach it
	originLost mesh.Time // when it was last heard
	originNext mesh.Time // when to try
}

func members(set uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; set != 0; set &= set - 1 {
			if !yield(bits.TrailingZeros32(set)) {
				return
			}
		}
	}
}

func (ps *parents) each() iter.Seq[int] { return members(ps.used) }

func (ps *parents) count() int { return bits.OnesCount32(ps.used) }

func (ps *parents) index(addr mesh.Addr) int {
	if addr == 0 {
		return -1
	}
	return slices.Index(ps.addrs[:], addr)
}

// kinds counts the parents that can be relied on; those on trial, who invited
// themselves, as anyone can, and have yet to deliver; and the helpers.
func (ps *parents) kinds() (reliable, onTrial, helpers int) {
	for i := range ps.each() {
		switch q := &ps.all[i]; {
		case q.helper():
			helpers++
		case q.via == 0 && !q.proven():
			onTrial++
		default:
			reliable++
		}
	}
	return reliable, onTrial, helpers
}

// silent returns the set of parents that have gone quiet.
func (ps *parents) silent(now mesh.Time) (set uint32) {
	for i := range ps.each() {
		if ps.all[i].quiet(now) {
			set |= 1 << i
		}
	}
	return set
}

// discredited returns the set of parents that have lately failed to send a manifest that they offered.
func (ps *parents) discredited(now mesh.Time) (set uint32) {
	for i := range ps.each() {
		if now < ps.all[i].discredited {
			set |= 1 << i
		}
	}
	return set
}

// serving returns the set of parents that have been seen to serve, and are still there.
func (ps *parents) serving(now mesh.Time) (set uint32) {
	for i := range ps.each() {
		if q := &ps.all[i]; q.proven() && !q.quiet(now) {
			set |= 1 << i
		}
	}
	return set
}

// heardLately counts the parents that are known to be alive, and are not discredited.
func (ps *parents) heardLately(now mesh.Time) (n int) {
	for i := range ps.each() {
		if q := &ps.all[i]; q.answered && !q.quiet(now) && now >= q.discredited {
			n++
		}
	}
	return n
}

// trusted yields the parents whose reports are listened to: those that have been seen
// to serve and, while they are too few to outvote a liar, those that the viewer chose itself.
// One that is queued may fetch so little that no more are ever seen to.
func (ps *parents) trusted() iter.Seq[int] {
	var proven, chosen uint32
	for i := range ps.each() {
		switch q := &ps.all[i]; {
		case q.report.Supply == 0 || q.helper():
		case q.proven():
			proven |= 1 << i
		case q.via != 0:
			chosen |= 1 << i
		}
	}
	if bits.OnesCount32(proven) < fewParents {
		proven |= chosen
	}
	return members(proven)
}

// votes appends their opinions of the tide.
func (ps *parents) votes(votes []tide.Opinion) []tide.Opinion {
	for i := range ps.trusted() {
		votes = append(votes, tide.Opinion{Supply: ps.all[i].report.Supply, Yield: ps.all[i].report.Yield})
	}
	return votes
}

// usualShare returns the mean of the middle half of their shares, if there are any.
func (ps *parents) usualShare() (float64, bool) {
	var room [maxParents]float64
	xs := room[:0]
	for i := range ps.trusted() {
		xs = append(xs, ps.all[i].report.Share)
	}
	if len(xs) == 0 {
		return 0, false
	}
	slices.Sort(xs)
	trim, sum := (len(xs)+1)/4, 0.0
	for _, x := range xs[trim : len(xs)-trim] {
		sum += x
	}
	return sum / float64(len(xs)-2*trim), true
}

// supply returns the video that the links from them can carry.
func (ps *parents) supply(now mesh.Time) (supply float64) {
	usual, _ := ps.usualShare()
	for i := range ps.each() {
		switch q := &ps.all[i]; {
		case q.quiet(now): // probably gone, and waiting to be sure would slow the tide
		case q.addr == mesh.Origin:
			supply += q.report.Share
		case q.helper():
			supply += min(q.report.Share, usual)
		case q.proven():
			supply += min(q.report.Share, believableShare*usual)
		case q.answered && q.via != 0:
			supply += usual
		}
	}
	return supply
}

// impliedSupply returns what a full set of parents like these would give, or 0 if
// there are none to go by.
func (ps *parents) impliedSupply() float64 {
	supply := float64(max(ps.wanted, leastParents)) * ps.median(func(q *parent) float64 {
		if q.addr == mesh.Origin || q.helper() {
			return 0
		}
		return q.report.Share
	})
	if i := ps.index(mesh.Origin); i >= 0 && supply > 0 {
		supply += ps.all[i].report.Share
	}
	return supply
}

// hearsay returns the median supply in all parents' reports, or 0 if none has one.
func (ps *parents) hearsay() float64 {
	return ps.median(func(q *parent) float64 { return q.report.Supply })
}

// median returns the median of a figure over the parents that have one, or else 0.
// Of two it takes the lower, since a liar has more to gain by boasting.
func (ps *parents) median(figure func(*parent) float64) float64 {
	var room [maxParents]float64
	xs := room[:0]
	for i := range ps.each() {
		if x := figure(&ps.all[i]); x > 0 {
			xs = append(xs, x)
		}
	}
	if len(xs) == 0 {
		return 0
	}
	slices.Sort(xs)
	return xs[(len(xs)-1)/2]
}

// mostlyLate reports whether most parents' last adverts were later than d.
func (ps *parents) mostlyLate(d time.Duration) bool {
	return ps.median(func(q *parent) float64 { return max(q.late, time.Millisecond).Seconds() }) > d.Seconds()
}
