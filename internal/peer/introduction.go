package peer

import (
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

const (
	// A viewer in need of the tracker asks again after firstRetry, and with each round
	// of them more slowly, at random, so that an outage does not end in a stampede.
	firstRetry = 700 * time.Millisecond
	lastRetry  = 4 * time.Second
	// One that has never been answered has no other way in, and no head start when it is.
	strangerRetry = 1500 * time.Millisecond
	// One that has parents waits longer the larger the audience, up to calmRetry.
	calmRetry   = 30 * time.Second
	calmDivisor = 4 // of the wait that the tracker asked for
	// An answer that takes slowAnswer may have waited at a frozen tracker.
	slowAnswer = 500 * time.Millisecond
)

type hello struct {
	nonce uint64
	sent  mesh.Time
}

// introduction is the state of a viewer's dealings with the trackers.
type introduction struct {
	hello                     // the latest
	strays      []hello       // before the first answer, those of the last lastRetry: the path may be that long
	first       mesh.Time     // when the first Hello to be answered was sent
	newest      stream.Mark   // that any tracker has named
	tracker     int           // the last one asked; they are taken in turn
	tries       int           // since the viewer last had no need of a tracker
	earliest    mesh.Time     // of the next Hello
	appointment mesh.Time     // when the tracker asked to hear from it again
	away        time.Duration // the wait that it asked for
}

// visitTracker says Hello if the viewer needs contacts or the time, or is expected.
func (p *Peer) visitTracker(now mesh.Time) {
	in, q := &p.intro, &p.inquiry
	overdue := p.overdue(now)
	if overdue && !p.hasAsked() {
		in.tries, in.earliest, q.began = 0, now, now // it must know before the segment falls due
	}
	if overdue && in.sent == q.unanswered {
		in.earliest = min(in.earliest, in.sent+firstRetry) // one lost Hello must not end a pause
	}
	needy := p.belief(now) != onAir || !p.clock.set || p.lonely(now) || p.unsureOfTime()
	expected := now >= in.appointment
	if !needy && !expected {
		in.tries = 0
	}
	if !needy && !expected || now < in.earliest || p.cfg.Trackers == 0 {
		return
	}

	q.unanswered = min(q.unanswered, now)
	in.nonce, in.sent, in.tracker = p.rng.Uint64(), now, (in.tracker+1)%p.cfg.Trackers
	m := wire.Hello{
		Stream: p.tag, Nonce: in.nonce, Upload: p.upload(), First: !p.clock.set, Seeded: p.parents.index(mesh.Origin) >= 0,
		State: p.stats.State, Layers: p.stats.Layers, BaseOnTime: p.playout.onTime,
	}
	if p.tide.supply > 0 {
		m.Room = 1 - 1/p.cover()
	}
	if p.clock.set {
		m.Away = min(in.away, now-p.clock.measuredAt)
	}
	p.up.Send(now, mesh.Tracker(in.tracker), m.Append(p.up.Buffer()))
	if overdue {
		p.followHello(now)
	}

	longest := lastRetry
	if !p.clock.set {
		longest = strangerRetry
		in.strays = append(slices.DeleteFunc(in.strays, func(h hello) bool { return now-h.sent > lastRetry }), in.hello)
	}
	if p.parents.heardLately(now) >= fewParents {
		longest = min(max(in.away/calmDivisor, lastRetry), calmRetry)
	}
	if overdue && p.window.format.Delay < 2*lastRetry { // twice in a delay, however short
		longest = max(time.Duration(float64(longest)*float64(p.window.format.Delay)/float64(2*lastRetry)), firstRetry)
	}
	wait := min(firstRetry<<min(in.tries/p.cfg.Trackers, 8), longest)
	in.earliest = now + wait/2 + time.Duration(p.rng.Int64N(int64(wait/2)))
	in.tries++
}

func (p *Peer) onIntroduction(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	in := &p.intro
	if m.Decode(f) != nil {
		return
	}
	if m.Newest.Seq >= in.newest.Seq || !p.possible(in.newest) { // a tracker may have lost touch with the origin
		in.newest = m.Newest
	}
	if i := slices.IndexFunc(in.strays, func(h hello) bool { return h.nonce == m.Nonce }); i >= 0 {
		in.hello = in.strays[i]
	}
	if m.Nonce != in.nonce || in.nonce == 0 {
		return // too slow to tell the time by, though what it says was made, was
	}
	in.nonce, in.strays, in.away, in.appointment = 0, nil, m.ComeBack, now+m.ComeBack
	if !p.clock.set {
		in.first, p.admission.since = in.sent, in.sent
	}
	p.helloGotOut()
	if p.overdue(in.sent) && m.Newest == p.newest() {
		p.inquiry.pausedAfter = m.Newest
	}
	if p.clock.observe(in.sent, now, m.Time); p.clock.readings == 1 && now-in.sent > slowAnswer {
		in.earliest = now // the tracker is back, and the time that it gave is vague
	}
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
