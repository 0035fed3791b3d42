package fetch

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// keepalive is how often a parent hears from a child with nothing to ask.
	keepalive = 2 * time.Second
	// A receipt waits for the next request, unless it tells of a queue of urgentReceipt.
	urgentReceipt = 300 * time.Millisecond
	// recency is how much slower than the quickest a later slice may be, and still be the one reported.
	recency = 5 * time.Millisecond
	// mostCancels leaves a message room for all that a round can ask of one parent.
	mostCancels = 6
	// staleReceipt is how long before a lane's slice another was sent that is no longer worth reporting.
	staleReceipt = 100 * time.Millisecond
)

// subscription is the state of the conversation with one parent.
type subscription struct {
	since  mesh.Time // when the parent was last sent a Subscribe
	missed bool      // one of its adverts could not be used, so it must be sent another

	told       mesh.Time // when it was last sent that or a Request
	toldAim    int
	standing   standing
	cancels    []wire.Want // of blocks that have come from elsewhere
	owed       bool        // a message, for those or for a receipt
	arrivals   []arrival   // oldest first
	early      []earlySlice
	hasReceipt bool
	receipt    wire.Receipt

	ready   mesh.Time // when it expects to have emptied its queue
	wait    time.Duration
	claimed mesh.Time
	earned  int       // requests that may be open, beyond the first
	owing   mesh.Time // until when a request of it may repeat one that was abandoned
	stuck   mesh.Time // until when what it sends is taken to be waiting behind a repair
	retired mesh.Time // until when it is asked for nothing

	offered mesh.Time // when it last advertised a block
	fetched int64     // the bytes that the viewer had fetched by then

	named uint32    // the newest segment in its adverts
	shown mesh.Time // when it was last shown a manifest, or else subscribed to: its adverts take a moment
}

// renew notes a Subscribe. The parent may have forgotten the viewer, and start its count afresh.
func (s *subscription) renew(now mesh.Time, aim int) {
	s.since, s.told, s.toldAim, s.missed, s.earned = now, now, aim, false, 0
	s.standing = standing{}
}

// cancel has the parent told that a block is no longer wanted, and reports whether there is room for that in the next message.
func (s *subscription) cancel(ref wire.Ref) bool {
	if len(s.cancels) == mostCancels {
		return false
	}
	s.cancels, s.owed = append(s.cancels, wire.Want{Ref: ref, Cancel: true}), true
	return true
}

// forgetStale drops a receipt that a slice sent much later is to replace. The quickest of many blocks would hide the parent's queue.
func (s *subscription) forgetStale(sent wire.Stamp) {
	s.hasReceipt = s.hasReceipt && sent.Since(s.receipt.Sent) <= staleReceipt
}

func (s *subscription) name(seq uint32) { s.named = max(s.named, seq) }

func (s *subscription) show(now mesh.Time) { s.shown = now }

func (s *subscription) retire(until mesh.Time) { s.retired = until }

func (s *subscription) stick(until mesh.Time) { s.stuck = until }

func (s *subscription) miss() { s.missed = true }

func (s *subscription) offer(now mesh.Time, fetched int64) { s.offered, s.fetched = now, fetched }

// queue notes how long the parent says that a request would wait.
func (s *subscription) queue(now mesh.Time, wait time.Duration) { s.ready, s.wait = now+wait, wait }

// served notes that a request made at the given time has been.
func (s *subscription) served(asked mesh.Time) {
	if asked >= s.since {
		s.earned++
	}
}

// abandon notes a request given up, which may yet arrive and count against the limit.
func (s *subscription) abandon(until mesh.Time) { s.earned, s.owing = s.earned-1, until }

// time keeps a slice's delay for the next receipt. The quickest met the least besides the parent's queue.
func (s *subscription) time(r wire.Receipt) {
	if s.stuck = 0; !s.hasReceipt || r.Delay <= s.receipt.Delay+recency {
		s.hasReceipt, s.receipt = true, r
	}
}

// hasNews reports whether the parent should be sent a Request even if it asks for nothing.
// A delay that the viewer's own lag explains is no news.
func (s *subscription) hasNews(now mesh.Time, aim int, lag time.Duration, congested bool) bool {
	if congested { // a message that is lost would hold up the next request to that parent
		return now-s.told > 2*keepalive
	}
	return s.toldAim != aim || s.standing.changed || s.owed || now-s.told > keepalive || s.hasReceipt && s.receipt.Delay > urgentReceipt+lag
}

// owesReceipt reports whether one should go to the origin, which sends no more unasked while it waits for it.
func (s *subscription) owesReceipt(now mesh.Time) bool {
	return s.hasReceipt && now-s.told > urgentReceipt
}

// tell returns the receipt, if any, for a Request that is being sent.
func (s *subscription) tell(now mesh.Time, aim int) (r wire.Receipt, ok bool) {
	r, ok = s.receipt, s.hasReceipt
	s.told, s.toldAim, s.hasReceipt = now, aim, false
	s.owed, s.cancels = false, s.cancels[:0]
	return r, ok
}
