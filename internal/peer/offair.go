package peer

// When manifests stop coming, either the broadcast has stopped or it goes on without
// this viewer. Its parents cannot say which, as they may be in the same plight. So it
// asks a tracker, which knows the origin's newest segment. Only a Hello that got out,
// and brought no news, shows that the broadcast has stopped.

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

const (
	// newsWait is how long an answer, or a manifest known to exist, may fairly take to come.
	newsWait = 1500 * time.Millisecond
	// firstWait is as much of that as a skip can wait, and still be reported in time.
	firstWait = 500 * time.Millisecond
	// mostPresumed is how long after the last known segment a viewer can be cutOff.
	mostPresumed = 30 * time.Second
	// No two segments are due closer together than leastStep of their length.
	leastStep = 0.9
)

// belief is what a viewer makes of the segment after the newest that it knows of.
type belief int

const (
	onAir   belief = iota // it is not overdue
	asking                // it is, and an answer may yet come
	paused                // a Hello got out since, and no tracker named it
	cutOff                // nobody answers, so it is taken to be made, and is skipped when due
	unknown               // nobody answers, and there is no timetable to skip by
)

// inquiry is the evidence for a belief.
type inquiry struct {
	woke        mesh.Time   // when the viewer last came out of a freeze
	heard       mesh.Time   // when anything last came from anyone
	deaf        mesh.Time   // when it last found that nothing could reach it
	began       mesh.Time   // when it found that it had to ask
	gotOut      mesh.Time   // when it sent the latest Hello to be answered
	unanswered  mesh.Time   // when it sent the one after that, or Never
	lastDue     mesh.Time   // of any segment that a tracker has named, whatever its number
	pausedAfter stream.Mark // by a tracker's own word, which ends the timetable for good
	old         stream.Mark // the newest when the viewer came, or when it last believed in a pause
	stillOld    mesh.Time   // when it sent the latest Hello to find that nothing had followed that
}

// belief weighs the evidence. A segment made since the viewer last asked, woke or could hear
// again cannot be due for a delay, and no earlier one is owed a prompt skip. So it can wait that long.
func (p *Peer) belief(now mesh.Time) belief {
	q, newest, delay := &p.inquiry, p.newest(), p.window.format.Delay
	empty := !p.window.known() && p.clock.Known() && now-p.joined >= earlyWait
	switch {
	case empty && newest.Due < q.gotOut+p.clock.Ahead():
		return paused // with no manifest to go by, only once all that was made is past due
	case empty && newest == q.old && p.mayBeJoining(now):
		return asking
	case !p.overdue(now):
		return onAir
	case !p.hasAsked() || now-q.began < firstWait:
		return asking
	case q.lastDue > newest.Due && now < p.clock.PlayTime(q.lastDue+p.window.format.Segment):
		return unknown // the numbers have jumped: it goes on, but there is nothing to skip by
	case p.overdue(q.gotOut) && (now-max(q.gotOut, q.woke) < delay || now-q.unanswered < newsWait):
		return paused
	case now-q.woke < delay:
		return asking
	case now-q.deaf >= delay && q.pausedAfter != newest && now < p.clock.PlayTime(newest.Due)+mostPresumed:
		return cutOff
	}
	return unknown
}

// hearOf takes in the newest segment that a tracker knows of. It may have lost touch with
// the origin. Its number is needed to skip by, but its time alone shows a broadcast going on.
func (p *Peer) hearOf(named stream.Mark) {
	if named.Seq >= p.intro.newest.Seq || !p.possible(p.intro.newest) {
		p.intro.newest = named
	}
	if p.window.known() && p.clock.Known() && named.Due <= p.horizon() {
		p.inquiry.lastDue = max(p.inquiry.lastDue, named.Due)
	}
}

// horizon returns the latest that a segment which has been made can be due.
func (p *Peer) horizon() mesh.Time {
	return p.nextTick + p.clock.Most() + p.window.format.Delay + 2*p.window.format.Segment
}

// newest returns the newest segment that the viewer knows to have been made.
func (p *Peer) newest() stream.Mark {
	if m := p.server.Newest(); m != nil && !p.possible(p.intro.newest) {
		return m.Mark()
	}
	return p.intro.newest
}

// possible reports whether a segment that a tracker names can have been made since the
// newest that the viewer holds. Believing in one that cannot, it would skip for ever.
func (p *Peer) possible(named stream.Mark) bool {
	m := p.server.Newest()
	if m == nil {
		return true
	}
	steps := (named.Due - m.Due).Seconds() / (leastStep * m.Format.Segment.Seconds())
	return named.Seq > m.Seq && float64(named.Seq-m.Seq) <= steps && named.Due <= p.horizon()
}

// overdue reports whether, at the given time, a later segment than any that the viewer
// has heard of should long since have been made.
func (p *Peer) overdue(at mesh.Time) bool {
	f, last := p.window.format, max(p.newest().Due, p.inquiry.lastDue)
	return p.window.known() && p.clock.Known() && p.clock.PlayTime(last+f.Segment)-at < time.Duration((1-starvedAfter)*float64(f.Delay))
}

// hasAsked reports whether the viewer has said Hello since then, and since it woke.
func (p *Peer) hasAsked() bool { return p.overdue(p.intro.sent) && p.intro.sent >= p.inquiry.woke }

// noticeFreeze goes by the viewer's own timer. In a shorter freeze, no answer is missed.
func (p *Peer) noticeFreeze(now mesh.Time) {
	if now-p.nextTick > newsWait {
		p.inquiry.woke = now
	}
}

// noticeSilence goes by what comes in. A viewer that has only ever been fed by the origin, and
// hears nobody, has probably lost it. It cannot know what is made meanwhile, and a skip can be
// reported late but never taken back. Any other, or one that knew itself to be choked or
// left behind, has a likelier reason for the silence, and keeps to the timetable.
func (p *Peer) noticeSilence(now mesh.Time) {
	failing := max(p.choke.until, p.choke.suspected) > p.playout.fedAt || p.possible(p.intro.newest)
	if now-p.inquiry.heard > goneAfter && !failing && p.stats.FromPeers == 0 {
		p.inquiry.deaf = now
	}
}

// followHello sends the parents something that they must answer. The tracker may have
// died with the origin, and then only this tells its silence from a broken uplink.
func (p *Peer) followHello(now mesh.Time, nonce uint64) {
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; q.answered && !q.quiet(now) {
			m := wire.Probe{Nonce: nonce}
			p.up.Send(now, q.addr, m.Append(p.up.Buffer()))
		}
	}
}

// onProbe answers a child's, or takes in a parent's answer.
func (p *Peer) onProbe(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Probe
	if err := m.Decode(f); err != nil {
		return err
	}
	if !m.Echo {
		return p.server.Echo(now, from, m)
	}
	if i := p.intro.find(m.Nonce); i >= 0 {
		p.helloGotOut(now, i)
	}
	return nil
}

// helloGotOut notes an answer to an awaited Hello, or to the probes that followed it.
func (p *Peer) helloGotOut(now mesh.Time, i int) {
	q, hellos := &p.inquiry, p.intro.awaited[i:]
	if hellos[0].sent < q.gotOut {
		return
	}
	q.gotOut, q.unanswered = hellos[0].sent, mesh.Never
	if len(hellos) > 1 {
		q.unanswered = hellos[1].sent
	}
	p.choke.timeAnswer(now, q.gotOut)
}

// idleAndAnswered reports whether the broadcast is paused, and Hellos are promptly answered.
func (p *Peer) idleAndAnswered(now mesh.Time) bool {
	return p.belief(now) == paused && now-p.inquiry.unanswered < chokeDelay
}
