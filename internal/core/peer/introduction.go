package peer

// Saying Hello to the trackers, as package visit says, and sharing out their answers.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/wire"
)

const (
	// An answer that takes slowAnswer may have waited at a frozen tracker.
	slowAnswer = 500 * time.Millisecond
	// A viewer with fewer than strandedParents alive, strandedAfter it came, is stranded. Nearly all
	// have several by then, which matters: the stranded are all sent to the same few.
	strandedParents = 2
	strandedAfter   = 1500 * time.Millisecond
)

// visitTracker says Hello if the viewer needs contacts, the time or word of the feed, or is expected.
func (p *Peer) visitTracker(now mesh.Time) {
	feed := p.timetable.Feed(now)
	// A newcomer that has heard of nothing new has only so long to find out whether there is a pause.
	urgent := !p.window.known() && feed == timetable.Running && p.timetable.Quiet() && p.playout.Joining(now) && now-p.joined >= earlyWait
	fewAlive := p.parents.heardLately(now) < fewParents
	needy := fewAlive // while notices come, or a whole audience would ask at once
	if !p.timetable.Notified(now) {
		needy = urgent || feed != timetable.Running || p.lonely(now)
	}
	to, nonce, send := p.intro.Poll(now, visit.Need{
		Wanted:  needy || p.clock.WantsAnswer(now, p.intro.Sent()),
		Urgent:  urgent,
		Calm:    !fewAlive && feed != timetable.Paused,
		Overdue: p.timetable.OverdueAt(), Delay: p.window.format.Delay,
	})
	if !send {
		return
	}
	m := wire.Hello{
		Stream: p.tag, Nonce: nonce, Upload: p.upload(), First: !p.clock.Known(), Seeded: p.parents.index(mesh.Origin) >= 0,
		State: p.playout.Reason().State(), Layers: p.playout.Layers(), Floor: p.intro.Floor(),
		Stranded: now-p.joined > strandedAfter && p.parents.heardLately(now) < strandedParents, Parent: p.parents.vouchFor(now, nonce),
	}
	if p.supply() > 0 {
		m.Room = 1 - 1/p.cover()
	}
	p.up.Send(now, to, m.Append(p.up.Buffer()))
}

// vouchFor returns a viewer that is serving this one, chosen by a random lot, or 0.
func (ps *parents) vouchFor(now mesh.Time, lot uint64) mesh.Addr {
	serving := make([]mesh.Addr, 0, maxParents)
	for i := range members(ps.serving(now)) {
		if addr := ps.all[i].addr; addr != mesh.Origin {
			serving = append(serving, addr)
		}
	}
	if len(serving) == 0 {
		return 0
	}
	return serving[lot%uint64(len(serving))]
}

// onIntroduction takes in a tracker's answer. However slow, it is evidence.
func (p *Peer) onIntroduction(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	if m.Decode(f) != nil {
		return
	}
	sent, ok := p.intro.Answered(now, m.Nonce, m.ComeBack)
	if !ok {
		p.timetable.Hear(now, m.Newest, m.Time)
		return
	}
	p.intro.Seat(from, m.OnPanel, m.Floor)
	p.choke.timeAnswer(now, sent)
	if !p.clock.Known() {
		p.gate.Introduced(sent)
	}
	if p.clock.Observe(sent, now, m.Time); p.clock.Answers() == 1 && now-sent > slowAnswer {
		p.intro.Hurry(now) // the tracker is back, and the time that it gave is vague
	}
	p.timetable.Hear(now, m.Newest, m.Time)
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

// idleAndAnswered reports whether the broadcast is paused, and Hellos are promptly answered.
func (p *Peer) idleAndAnswered(now mesh.Time) bool {
	return p.timetable.Feed(now) == timetable.Paused && p.intro.Unanswered(now) < chokeDelay
}

const (
	firstRetry = visit.FirstRetry
	// earlyWait is how long a newcomer waits to hear from those whom it has approached.
	earlyWait = 3 * time.Second
)
