package httpd

// Visits that come by UDP pass through the same door as those on sockets, and are paid for from the same upload.

import (
	"math"
	"net/netip"
	"runtime"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

const (
	// Anyone can forge a knock. So quotes, of quoteBytes each, may have only quoteShare of the upload, saved up for quoteBurst.
	quoteBytes = 60
	quoteShare = 0.25
	quoteBurst = time.Second
	// While both wait, connections have one byte for each directTimes of the visits by UDP, or if some are reserved, [reservedTimes] for
	// each one. Whichever is owed may go while the upload is overdrawn by directLead, so that the other cannot keep it from its turn.
	directTimes = 3
	directLead  = 20 * time.Millisecond
	// Answers to knocks come before visits, since a viewer that hears nothing calls by socket too, and again. So no visit begins while
	// answers take over promptly, though none is held for over longestHold. Those that have waited then begin no faster than haste times the door's rate.
	promptly    = 40 * time.Millisecond
	longestHold = 50 * time.Millisecond
	haste       = 1.5
)

// Knock returns how long the viewer at an address is to wait, and whether that turn is now booked, as it is if its
// socket has been refused. If it is not ok, the knock must go unanswered.
func (g *Gate) Knock(ip netip.Addr) (wait time.Duration, booked, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, source := node.Now(), fair.SourceOf(ip)
	if wait, booked = g.door.Ask(now, source); booked {
		return wait, true, true
	}
	if g.quoting > now {
		return 0, false, false
	}
	g.quoting = max(g.quoting, now-quoteBurst) + time.Duration(quoteBytes/quoteShare/g.limits.Upload*float64(time.Second))
	return g.door.Quote(now, source), false, true
}

// Reserve is [door.Door.Reserve], at a time by [node.Now].
func (g *Gate) Reserve(ip netip.Addr, quoted time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.Reserve(node.Now(), fair.SourceOf(ip), quoted)
}

// Favour is [door.Door.Favour], likewise.
func (g *Gate) Favour(ip netip.Addr, quoted time.Duration, stream uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.door.Favour(node.Now(), fair.SourceOf(ip), quoted, stream)
}

// Resume is [door.Door.Resume].
func (g *Gate) Resume(wait, spacing time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.Resume(node.Now(), wait, spacing)
}

// Spacing is [door.Door.Spacing].
func (g *Gate) Spacing() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.door.Spacing(node.Now())
}

// Bookings is [door.Door.Bookings].
func (g *Gate) Bookings() []door.Booking {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.door.Bookings(node.Now())
}

// Restore is [door.Door.Restore].
func (g *Gate) Restore(all []door.Booking) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.Restore(node.Now(), all)
}

// Come is [door.Door.Come], for one that would have so many ahead of it.
func (g *Gate) Come(ip netip.Addr, p door.Pass, ahead int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.door.Behind(node.Now(), ahead+g.backlog.Len(), max(g.overdrawn(), 0))
	return g.door.Come(node.Now(), fair.SourceOf(ip), p)
}

// Answering takes how long a knock or a check has waited for the host to come to it.
func (g *Gate) Answering(waited time.Duration) { g.behind.Store(int64(node.Now() + waited - promptly)) }

// Begin waits until there is upload and CPU for a visit that came at some time, and pays for so many of its bytes.
func (g *Gate) Begin(came time.Duration, bytes int) {
	if node.Now()-came > directLead { // there is a backlog: see [Gate.pace]
		runtime.Gosched()
	}
	for until := node.Now() + longestHold; node.Now() < min(until, time.Duration(g.behind.Load())); {
		time.Sleep(longestHold / 10)
	}
	for wait := g.tryBegin(came, bytes); wait > 0; wait = g.tryBegin(came, bytes) {
		time.Sleep(min(wait, settleEvery))
	}
}

// tryBegin returns how long the upload or the CPU will be overdrawn, if either is.
func (g *Gate) tryBegin(came time.Duration, bytes int) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	wait := g.overdrawn()
	if !g.owesTCP() {
		wait -= directLead
	}
	now := node.Now()
	if wait = max(wait, g.working-now-directLead); wait <= 0 {
		g.pay(bytes)
		g.oweTCP(bytes)
		g.working = max(g.working, now) + time.Duration(float64(g.door.Work(door.Direct))/haste)
		g.door.Began(now, now-came, door.Direct)
	}
	return wait
}

// oweTCP takes bytes that UDP has had, while connections may have been waiting. It needs mu.
func (g *Gate) oweTCP(bytes int) {
	if g.lanes.reserved.busy() {
		g.owed += bytes * reservedTimes
	} else if g.lanes.busy() {
		g.owed += bytes / directTimes
	}
	g.owed = min(g.owed, reservedRun)
}

// owesTCP reports whether connections go before visits by UDP. It needs mu.
func (g *Gate) owesTCP() bool { return g.owed > 0 && g.lanes.busy() }

// overdrawnForTCP is overdrawn, less any lead that they have. It needs mu.
func (g *Gate) overdrawnForTCP() time.Duration {
	if g.owesTCP() {
		return g.overdrawn() - directLead
	}
	return g.overdrawn()
}

// overdrawn returns for how long the upload will be. It needs mu.
func (g *Gate) overdrawn() time.Duration {
	g.pay(0)
	return time.Duration(math.Ceil(-g.tokens / g.limits.Upload * float64(time.Second)))
}

// Sent takes bytes that have left by UDP, of which some were paid for by [Gate.Begin]. A rush calls it for 40,000 packets a second, so it takes no lock.
func (g *Gate) Sent(bytes, paid int) {
	g.unpaid.Add(int64(bytes - paid))
	g.sentDirect.Add(int64(bytes))
}
