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
	// One that takes lostAnswer is no longer waited for.
	lostAnswer = 30 * time.Second
)

type hello struct {
	nonce uint64
	sent  mesh.Time
}

// introduction is the state of a viewer's dealings with the trackers.
type introduction struct {
	sent        mesh.Time     // when the latest Hello was
	awaited     []hello       // those since the last that a tracker answered, oldest first
	first       mesh.Time     // when the first Hello to be answered was sent
	newest      stream.Mark   // that any tracker has named
	tracker     int           // the last one asked; they are taken in turn
	tries       int           // since the viewer last had no need of a tracker
	earliest    mesh.Time     // of the next Hello
	appointment mesh.Time     // when the tracker asked to hear from it again
	away        time.Duration // the wait that it asked for
}

// First returns when the first Hello to be answered was sent.
func (in *introduction) First() mesh.Time { return in.first }

// find returns the place among those awaited of the Hello with a nonce, or -1.
func (in *introduction) find(nonce uint64) int {
	return slices.IndexFunc(in.awaited, func(h hello) bool { return h.nonce == nonce })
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
	belief := p.belief(now)
	needy := belief != onAir || !p.clock.Known() || p.lonely(now) || p.clock.WantsAnswer(now, in.sent)
	expected := now >= in.appointment
	if !needy && !expected {
		in.tries = 0
	}
	if !needy && !expected || now < in.earliest || p.cfg.Trackers == 0 {
		return
	}

	q.unanswered = min(q.unanswered, now)
	nonce := p.rng.Uint64()
	in.sent, in.tracker = now, (in.tracker+1)%p.cfg.Trackers
	in.awaited = append(slices.DeleteFunc(in.awaited, func(h hello) bool { return now-h.sent > lostAnswer }), hello{nonce, now})
	m := wire.Hello{
		Stream: p.tag, Nonce: nonce, Upload: p.upload(), First: !p.clock.Known(), Seeded: p.parents.index(mesh.Origin) >= 0,
		State: p.playout.state, Layers: p.stats.Layers, BaseOnTime: p.playout.onTime,
	}
	if p.tide.supply > 0 {
		m.Room = 1 - 1/p.cover()
	}
	if p.clock.Known() {
		m.Away = min(in.away, now-p.clock.MeasuredAt())
	}
	p.up.Send(now, mesh.Tracker(in.tracker), m.Append(p.up.Buffer()))
	if overdue {
		p.followHello(now, nonce)
	}

	longest := lastRetry
	if !p.clock.Known() {
		longest = strangerRetry
	}
	if p.parents.heardLately(now) >= fewParents {
		longest = min(max(in.away/calmDivisor, lastRetry), calmRetry)
	}
	if overdue && p.window.format.Delay < 2*lastRetry { // twice in a delay, however short
		longest = max(time.Duration(float64(longest)*float64(p.window.format.Delay)/float64(2*lastRetry)), firstRetry)
	}
	if p.window.known() && p.clock.Lost(now) { // it shows nothing meanwhile, and then has to guess
		longest = min(longest, strangerRetry)
	}
	if belief == asking { // an answer that comes after the skips is too late
		longest = firstRetry
	}
	wait := min(firstRetry<<min(in.tries/p.cfg.Trackers, 8), longest)
	in.earliest = now + wait/2 + time.Duration(p.rng.Int64N(int64(wait/2)))
	if in.tries++; overdue && in.tries < p.cfg.Trackers {
		in.earliest = now // this one may have lost touch with the origin, and the next not
	}
}

// onIntroduction takes in a tracker's answer. However slow, it is evidence about the
// time since its own Hello was sent, whether or not others have been sent since.
func (p *Peer) onIntroduction(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	in := &p.intro
	if m.Decode(f) != nil {
		return
	}
	p.hearOf(m.Newest)
	i := in.find(m.Nonce)
	if i < 0 {
		return // overtaken by a later one, though what it says was made, was
	}
	sent := in.awaited[i].sent
	p.helloGotOut(now, i)
	in.awaited, in.away, in.appointment = slices.Delete(in.awaited, 0, i+1), m.ComeBack, now+m.ComeBack
	if !p.clock.Known() {
		in.first, p.admission.since, p.inquiry.old = sent, sent, in.newest
	} else if !p.window.known() && in.newest == p.inquiry.old {
		p.inquiry.stillOld = sent
	}
	if p.overdue(sent) && m.Newest == p.newest() {
		p.inquiry.pausedAfter = m.Newest
	}
	if p.clock.Observe(sent, now, m.Time); p.clock.Readings() == 1 && now-sent > slowAnswer {
		in.earliest = now // the tracker is back, and the time that it gave is vague
	}
	for _, addr := range m.Contacts {
		if addr == mesh.Origin {
			p.dialOrigin(now, from)
		} else {
			p.contacts.audience.add(contact{addr, from})
			p.contacts.strangers.add(contact{addr, from})
		}
	}
	p.contacts.ventures = max(p.contacts.ventures, 1)
	p.findParents(now)
	p.play(now)
}
