package sctp

import (
	"time"
)

const (
	// leastWindow lets an ordinary block leave in one flight. The mesh paces its
	// own upload over all its links; one of them is too quiet for SCTP to judge.
	leastWindow = 18_000
	// windowStep is how much the window grows in a round trip, once it has met a loss.
	windowStep = 1200

	// The far end may sit on the acknowledgement of a lone packet for loneDelay, and on that of several for ackDelay.
	loneDelay = 220 * time.Millisecond
	ackDelay  = 3 * ackHold
)

// path is what is known of the way to the far end: its round trip, and its congestion window as NewReno keeps it.
type path struct {
	least, smooth, spread time.Duration

	window, threshold int    // the latter is 0 until there has been a loss
	grown             int    // bytes acknowledged toward the next step
	cutAt             uint64 // the number of the last packet that left before the window was cut
}

// sample takes a round trip. That of a lone packet counts as longer than usual only if no delayed acknowledgement explains it.
func (p *path) sample(rtt time.Duration, lone bool) {
	if rtt = max(rtt, time.Microsecond); p.smooth == 0 {
		p.least, p.smooth, p.spread = rtt, rtt, rtt/2
		return
	}
	if lone {
		rtt = max(rtt-loneDelay, min(rtt, p.smooth))
	}
	p.least = min(p.least, rtt)
	p.spread += ((rtt - p.smooth).Abs() - p.spread) / 4
	p.smooth += (rtt - p.smooth) / 8
}

// timeout returns how long an acknowledgement may take.
func (p *path) timeout(lone bool) time.Duration {
	rtt := p.smooth + max(4*p.spread, p.smooth/2)
	switch {
	case p.smooth == 0:
		return firstTimeout + loneDelay
	case lone:
		return rtt + loneDelay
	}
	return rtt + ackDelay
}

// reordering returns how long a packet that has been overtaken is still waited for.
func (p *path) reordering() time.Duration { return p.least/4 + time.Millisecond }

// delivered takes an acknowledgement of so many bytes, up to a packet's number, that came while so many were in flight.
func (p *path) delivered(bytes int, packet uint64, inFlight int) {
	switch {
	case packet <= p.cutAt, 2*inFlight < p.window: // a window that is not used has proved nothing
	case p.threshold == 0 || p.window < p.threshold:
		p.window += bytes
	default:
		if p.grown += bytes; p.grown >= p.window {
			p.window, p.grown = p.window+windowStep, 0
		}
	}
}

// lost halves the window, once for all the packets that were in flight together.
func (p *path) lost(packet, newest uint64) {
	if packet > p.cutAt {
		p.window = max(p.window/2, leastWindow)
		p.threshold, p.grown, p.cutAt = p.window, 0, newest
	}
}
