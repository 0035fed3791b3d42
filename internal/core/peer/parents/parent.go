package parents

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// QuietAfter is the silence after which a parent is asked for nothing more.
	// Adverts come at least every serving.Heartbeat.
	QuietAfter = 1300 * time.Millisecond
	// One that is watching has a new block to advertise within hollowAfter, while the stream runs.
	hollowAfter = 3 * time.Second
	// mostFailures is how many requests in a row a parent may refuse. One that it
	// leaves unanswered counts as timeoutCost.
	mostFailures = 32
	timeoutCost  = 8
	// fastUpload is the upload, if claimed, at which silence cannot be mere slowness.
	fastUpload = 500_000
	// discredit is how long a parent's word counts for nothing after it has kept back a manifest.
	// That outlasts the wait for a tracker's word.
	discredit = 6 * time.Second
	// For settling, a link's shortest delay may still be one that its first blocks have added to.
	settling = 5 * time.Second
	// stampError is more than rounding can add to a delay.
	stampError = 5 * time.Millisecond
	// The quickest of enoughTrips answers, each late by no more than unqueued, is a round trip to go by.
	// Against that, a loss of over leastLoss shows. The two come to what would pass for a full download, and less is left alone.
	enoughTrips = 32
	unqueued    = 20 * time.Millisecond
	leastLoss   = 100 * time.Millisecond
	// A queue comes and goes. Adverts that are all late by over longerWay, and within steadyWithin of each other for steadyFor, have come by a longer path.
	longerWay    = 250 * time.Millisecond
	steadyWithin = 30 * time.Millisecond
	steadyFor    = 5 * time.Second
)

// Parent is what a viewer has seen of one node that it fetches from.
type Parent struct {
	addr, via    mesh.Addr
	since, heard mesh.Time
	answered     bool
	stockedUntil mesh.Time // see hollowAfter
	report       wire.Report

	kept    time.Duration // see [Parent.Kept]
	rtt     time.Duration
	transit wire.Stamp    // the shortest delay seen on the link, plus the clocks' difference
	late    time.Duration // its last advert, beyond that
	gained  time.Duration // by which the shortest has lately fallen
	behind  time.Duration // the queue in the viewer's download, when it came
	usual   time.Duration // the others' round trip then
	steady  time.Duration // how late its adverts have all been,
	settled mesh.Time     // and since when
	untimed bool          // the next advert is to replace the shortest

	quickest time.Duration // from a request to its answer, of those that met no queue
	trips    int           // how many did

	delivered   int       // blocks, ever
	rate        float64   // bytes of them a second, fading
	failures    int       // since the last of them
	discredited mesh.Time // until when
	rescued     mesh.Time // when it sent a late block of the base that no other parent would, or 0
}

// Addr returns its address.
func (q *Parent) Addr() mesh.Addr { return q.addr }

// Via returns who relayed the handshake to it, or 0 if it invited itself.
func (q *Parent) Via() mesh.Addr { return q.via }

// Chosen reports whether the viewer sought it out. Anyone can invite themselves.
func (q *Parent) Chosen() bool { return q.via != 0 }

// IsOrigin reports whether it is the origin.
func (q *Parent) IsOrigin() bool { return q.addr == mesh.Origin }

// Since returns when it became a parent.
func (q *Parent) Since() mesh.Time { return q.since }

// Hear notes that a frame has come from it.
func (q *Parent) Hear(now mesh.Time) { q.heard = now }

// Kept notes how long that frame lay unread on this side, which is no part of its delay.
func (q *Parent) Kept(d time.Duration) { q.kept = d }

// Arrival returns when the frame in hand really came.
func (q *Parent) Arrival(now mesh.Time) mesh.Time { return now - q.kept }

// Heard returns when the last one did.
func (q *Parent) Heard() mesh.Time { return q.heard }

// Quiet reports whether that is so long ago that it has probably gone.
func (q *Parent) Quiet(now mesh.Time) bool { return now-q.heard > QuietAfter }

// Advertised takes in an advert. It returns how much later than the quickest that came,
// and whether there was a quicker one to measure it against.
func (q *Parent) Advertised(now mesh.Time, m *wire.Advert) (late time.Duration, measured bool) {
	if m.HasReport {
		q.report = m.Report
	}
	for _, h := range m.Holdings {
		if h.Pieces&^stream.Only(stream.ManifestPiece) != 0 {
			q.stockedUntil = now + hollowAfter
		}
	}
	transit := wire.StampAt(q.Arrival(now)) - m.Sent
	if !q.answered {
		// One that came behind a queue has never been seen without it, so that is taken off, as far as its round trip bears it out.
		q.late = min(q.behind, max(now-q.since-q.usual, 0))
		q.answered, q.rtt, q.transit = true, now-q.since-q.late, transit-wire.StampAt(q.late)
		return 0, false
	}
	if q.untimed {
		q.untimed, q.transit, q.late = false, transit, 0
		return 0, false
	}
	if q.late = transit.Since(q.transit); q.late < 0 {
		if q.transit = transit; now-q.since > settling {
			q.gained -= q.late
		}
	}
	q.followPath(now)
	return q.late, q.late >= 0
}

// followPath measures the delay afresh if the path has grown longer. Beside newer parents, that would pass for a full download for good.
func (q *Parent) followPath(now mesh.Time) {
	if q.late < longerWay || (q.late-q.steady).Abs() > steadyWithin {
		q.steady, q.settled = q.late, now
	} else if now-q.settled > steadyFor {
		q.rtt += q.late
		q.forgetDelay()
	}
}

// Answered reports whether it has sent an advert.
func (q *Parent) Answered() bool { return q.answered }

// Report returns what it last said of itself and the mesh.
func (q *Parent) Report() wire.Report { return q.report }

// Queued reports whether it waits for a place, and so holds only a few blocks.
func (q *Parent) Queued() bool { return q.report.Supply > 0 && q.report.Aim == 0 }

// Hollow reports whether it says that it is watching, and has not lately advertised a block.
func (q *Parent) Hollow() bool {
	return q.answered && !q.Queued() && !q.IsOrigin() && q.heard > q.stockedUntil
}

// ClaimsSpeed reports whether it says that it is too fast to have an excuse for silence.
func (q *Parent) ClaimsSpeed() bool { return q.report.Upload > fastUpload }

// Late returns how much longer than its quickest advert a frame has taken.
func (q *Parent) Late(now mesh.Time, sent wire.Stamp) time.Duration {
	if q.untimed {
		return 0
	}
	return (wire.StampAt(q.Arrival(now)) - sent).Since(q.transit)
}

// Answer notes when a frame was sent that answers a request. If that seems to be before the request was made, the
// parent's clock has lost time. Its delays are then measured afresh, or all would pass for a queue from then on.
// So too if the frame seems much later than its round trip was: a queue would have added as much to both.
func (q *Parent) Answer(now, asked mesh.Time, sent wire.Stamp) {
	switch late, trip := q.Late(now, sent), now-asked; {
	case late > trip+stampError:
		q.forgetDelay()
	case late <= unqueued:
		q.quickest, q.trips = min(cmp.Or(q.quickest, trip), trip), q.trips+1
	case q.trips >= enoughTrips && late > unqueued+leastLoss && late > trip-min(q.quickest, q.rtt)+leastLoss:
		q.forgetDelay()
	}
}

// RoundTrip notes how long it took over something that it answers at once.
func (q *Parent) RoundTrip(d time.Duration) { q.rtt = min(q.rtt, d) }

// RTT returns the shortest round trip.
func (q *Parent) RTT() time.Duration { return q.rtt }

// Deliver notes a block that was new and genuine.
func (q *Parent) Deliver() { q.delivered, q.failures = q.delivered+1, 0 }

// Delivered returns how many there have been.
func (q *Parent) Delivered() int { return q.delivered }

// Proven reports whether there has been one. Until then what it says is only a claim.
func (q *Parent) Proven() bool { return q.delivered > 0 }

// Rescue notes a late block of the base that no other parent would send.
func (q *Parent) Rescue(now mesh.Time) { q.rescued = now }

// Outranks reports whether it has a better title to be kept than another: a later rescue, or else longer service.
func (q *Parent) Outranks(other *Parent) bool {
	return q.rescued > other.rescued || q.rescued == other.rescued && q.since < other.since
}

// Refuse notes a request that it turned down.
func (q *Parent) Refuse() { q.failures++ }

// TimeOut notes one or more that it left unanswered.
func (q *Parent) TimeOut() { q.failures += timeoutCost }

// Unreliable reports whether it has failed since its last block by as much as one timeout.
func (q *Parent) Unreliable() bool { return q.failures >= timeoutCost }

// Failing reports whether it has failed by so much that it is not worth keeping.
func (q *Parent) Failing() bool { return q.failures >= mostFailures }

// Discredit notes that it kept back a manifest, through no fault of the viewer's link.
func (q *Parent) Discredit(now mesh.Time) { q.discredited = now + discredit }

// Discredited reports whether it lately has. Its delays then say nothing of the viewer's
// link, it is the last to be asked for a manifest, and it is the first to be dropped.
func (q *Parent) Discredited(now mesh.Time) bool { return now < q.discredited }

func (q *Parent) driftBy(ms wire.Stamp) { q.transit, q.gained = q.transit+ms, q.gained/2 }

func (q *Parent) forgetDelay() { q.untimed = true }

func (q *Parent) forgetGain() { q.gained = 0 }
