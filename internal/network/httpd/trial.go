package httpd

// A gate's owner may doubt its line on the word of others, who can be wrong or lie. The gate has evidence
// of its own: a line carries at least what visitors have acknowledged. So it tries for more than it is told.

import (
	"net/netip"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
)

const (
	// The rate doubles each trialStep in which keptUp of it was delivered. A step has time for a long round trip.
	trialStep = 400 * time.Millisecond
	keptUp    = 2.0 / 3
	// Once the line falls behind, the gate keeps to half of what it carried for trialRest, which leaves
	// the other half for the video. A line is thus overfull for about a second in five, which costs no base.
	trialRest = 4 * time.Second
)

// trial finds the rate of a gate whose upload is between the least that it was told, and a most.
type trial struct {
	most       float64 // 0 if there is to be no trial
	blind      bool    // acknowledgements say nothing of the line
	sure, rate float64 // by which visitors are let in, and at which they are sent to
	resting    mesh.Time

	began                mesh.Time // this step
	delivered, elsewhere int       // bytes, in this step
	drained              bool      // nothing was on its way when it began
}

// runs reports whether there is anything to find.
func (t *trial) runs(least float64) bool { return !t.blind && least < t.most }

// bound returns one of its rates, as it is to be used.
func (t *trial) bound(rate, least float64) float64 {
	if !t.runs(least) {
		return least
	}
	return min(max(rate, least), t.most)
}

// step judges the time since the last. A gate that has drained is filling no line, and so keeps its rate.
func (t *trial) step(now mesh.Time, least float64, drained bool) {
	span, rate := (now - t.began).Seconds(), t.bound(t.rate, least)
	carried, room := float64(t.delivered)/span, max(rate-float64(t.elsewhere)/span, rate/2)
	switch {
	case !t.runs(least):
		t.sure, t.rate, t.resting = least, least, 0
	case now < t.resting:
	case carried >= keptUp*room && rate < t.most:
		t.sure, t.rate = rate, 2*rate
	case !drained && !t.drained:
		if rate > t.bound(t.sure, least) || rate == t.most {
			t.resting = now + trialRest
		}
		t.sure, t.rate = carried/2, carried/2
	}
	t.began, t.delivered, t.elsewhere, t.drained = now, 0, 0, drained
}

// TryUpTo lets the gate pass [Limits.Upload], up to most, as far as its own connections bear that out.
// It does nothing once a request has come by a proxy, or where the kernel does not say what was delivered.
func (g *Gate) TryUpTo(most float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.trial.most = most
}

// isBeyond reports whether what is sent to a client can be taken to cross the line.
func isBeyond(client, own netip.Addr) bool {
	return fair.IsPublic(client) && fair.SourceOf(client) != fair.SourceOf(own)
}

// The rest need gate.mu.

// rate returns the upload that is being kept to.
func (g *Gate) rate() float64 { return g.trial.bound(g.trial.rate, g.limits.Upload) }

// try takes the trial's next step, if that is due.
func (g *Gate) try(now mesh.Time, elsewhere int) {
	if g.trial.elsewhere += elsewhere; now-g.trial.began < trialStep {
		return
	}
	drained := g.trial.runs(g.limits.Upload)
	if drained {
		for c := range g.unsettled {
			u := c.usage()
			c.noteDelivered(u)
			drained = drained && !u.pending
		}
	}
	g.trial.step(now, g.limits.Upload, drained)
}

// noteDelivered tells the trial what more has been delivered.
func (c *conn) noteDelivered(u usage) {
	if c.beyond {
		c.gate.trial.delivered += max(u.acked-c.acked, 0)
	}
	c.acked = max(u.acked, c.acked)
}
