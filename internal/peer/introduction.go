package peer

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

const (
	// A viewer in need of the tracker asks again after firstRetry, and then ever
	// more slowly, at random, so that an outage does not end in a stampede.
	firstRetry = 700 * time.Millisecond
	lastRetry  = 4 * time.Second
	// One that has parents waits longer the larger the audience, up to calmRetry.
	calmRetry   = 30 * time.Second
	calmDivisor = 4 // of the wait that the tracker asked for
	// clockTries bounds the asking for a better time, which a long path never gives.
	clockTries = 3
	// An answer that takes slowAnswer may have waited at a frozen tracker.
	slowAnswer = 500 * time.Millisecond
	// drift is the most by which two clocks are taken to part, as a divisor of
	// the time passed: 100 parts in a million.
	drift = 10_000
	// lateRisk is how far behind the origin's the viewer's idea of the time may
	// be at worst. Erring ahead is safer: an early picture is still in time.
	lateRisk = 50 * time.Millisecond
)

// introduction is the state of a viewer's dealings with the trackers.
type introduction struct {
	nonce       uint64
	sent        mesh.Time
	first       mesh.Time     // when the first Hello to be answered was sent
	onAir       bool          // by the tracker's last word
	answers     int           // ever
	tries       int           // since the viewer last had no need of a tracker
	earliest    mesh.Time     // of the next Hello
	appointment mesh.Time     // when the tracker asked to hear from it again
	away        time.Duration // the wait that it asked for
}

// clock bounds how far the origin's clock is ahead of the local one. The local
// wall clock counts for nothing: it may be wrong by any amount.
type clock struct {
	set         bool
	least, most time.Duration
	measuredAt  mesh.Time
}

// observe takes in that the origin's clock showed t between sent and now.
func (c *clock) observe(sent, now, t mesh.Time) {
	least, most := t-now, t+time.Millisecond-sent
	if slack := (now - c.measuredAt) / drift; c.set && c.least-slack <= most && c.most+slack >= least {
		least, most = max(least, c.least-slack), min(most, c.most+slack)
	}
	*c = clock{true, least, most, now}
}

// ahead returns the estimate to add to local time to get the origin's.
func (c *clock) ahead() time.Duration { return max((c.least+c.most)/2, c.most-lateRisk) }

// doubt returns by how much a picture might be early.
func (c *clock) doubt() time.Duration { return c.ahead() - c.least }

// unsureOfTime reports whether a picture might be far too early, and a quicker answer
// from a tracker is still worth hoping for.
func (p *Peer) unsureOfTime() bool {
	return p.window.known() && p.clock.doubt() > p.window.format.Segment/2 && p.intro.answers < clockTries
}

// visitTracker says Hello if the viewer needs contacts or the time, or is expected.
func (p *Peer) visitTracker(now mesh.Time) {
	in := &p.intro
	needy := !p.clock.set || p.lonely(now) || p.unsureOfTime()
	expected := now >= in.appointment
	if !needy && !expected {
		in.tries = 0
	}
	if !needy && !expected || now < in.earliest || p.cfg.Trackers == 0 {
		return
	}

	in.nonce, in.sent = p.rng.Uint64(), now
	m := wire.Hello{
		Stream: p.tag, Nonce: in.nonce, Upload: p.upload(), First: !p.clock.set,
		State: p.stats.State, Layers: p.stats.Layers, BaseOnTime: p.playout.onTime,
	}
	if p.tide.supply > 0 {
		m.Room = 1 - 1/p.cover()
	}
	if p.clock.set {
		m.Away = min(in.away, now-p.clock.measuredAt)
	}
	p.up.Send(now, mesh.Tracker(p.rng.IntN(p.cfg.Trackers)), m.Append(p.up.Buffer()))

	longest := lastRetry
	if p.parents.heardLately(now) >= fewParents {
		longest = min(max(in.away/calmDivisor, lastRetry), calmRetry)
	}
	wait := min(firstRetry<<min(in.tries, 8), longest)
	in.earliest = now + wait/2 + time.Duration(p.rng.Int64N(int64(wait/2)))
	in.tries++
}

func (p *Peer) onIntroduction(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	in := &p.intro
	if m.Decode(f) != nil || m.Nonce != in.nonce || in.nonce == 0 {
		return
	}
	in.nonce, in.away, in.appointment = 0, m.ComeBack, now+m.ComeBack
	if !p.clock.set {
		in.first, p.admission.since = in.sent, in.sent
	}
	in.onAir = m.OnAir
	if in.answers++; !p.clock.set && now-in.sent > slowAnswer {
		in.earliest = now // the tracker is back, and the time that it gave is vague
	}
	p.clock.observe(in.sent, now, m.Time)
	for _, addr := range m.Contacts {
		if addr == mesh.Origin {
			p.dial(now, contact{addr, from}, asChild)
		} else {
			p.contacts.audience.add(contact{addr, from})
			p.contacts.strangers.add(contact{addr, from})
		}
	}
	p.contacts.ventures = max(p.contacts.ventures, 1)
	p.findParents(now)
	p.play(now)
}
