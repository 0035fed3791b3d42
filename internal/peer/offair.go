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
	// resumeDelays covers the wait for a picture after a pause, and as much again for a safe start.
	resumeDelays = 2
)

// inquiry is the latest Hello that is known to have got out.
type inquiry struct {
	sent mesh.Time
	next mesh.Time     // when the one after it was sent, or is to be
	took time.Duration // until the first answer
}

// newest returns the newest segment that the viewer knows to have been made.
func (p *Peer) newest() stream.Mark {
	if m := p.server.Newest(); m != nil && m.Seq >= p.intro.newest.Seq {
		return m.Mark()
	}
	return p.intro.newest
}

// overdue reports whether, at the given time, the segment after that one should long
// since have been heard of.
func (p *Peer) overdue(at mesh.Time) bool {
	f := p.window.format
	return p.window.known() && p.clock.set && p.playTime(p.newest().Due+f.Segment)-at < time.Duration((1-starvedAfter)*float64(f.Delay))
}

// offAir reports whether the broadcast has stopped. A segment made since the viewer
// last asked cannot be due for a delay, so the answer holds for that long, or if
// need be until it has asked again.
func (p *Peer) offAir(now mesh.Time) bool {
	q := p.intro.inquiry
	if !p.window.known() {
		return p.clock.set && p.intro.newest.Due < q.sent+p.clock.ahead() && now-p.joined > earlyWait
	}
	return p.overdue(q.sent) && (p.intro.sent == q.sent || now < max(q.sent+p.window.format.Delay, q.next+newsWait))
}

// asking reports whether the viewer has only just noticed that a segment is overdue. If
// it was frozen, that segment is already due, and may be one that has yet to be made.
func (p *Peer) asking(now mesh.Time) bool {
	return p.cfg.Trackers > 0 && p.newest().Seq < p.window.next && (!p.overdue(p.intro.sent) || now < p.intro.noticed+firstWait)
}

// idleAndClear reports whether the broadcast has stopped, and the uplink is known to be
// clear. No receipts say so then, but the answer to the latest Hello does.
func (p *Peer) idleAndClear(now mesh.Time) bool {
	q := p.intro.inquiry
	return p.offAir(now) && q.took < chokeDelay && (p.intro.sent == q.sent || now-p.intro.sent < chokeDelay)
}

// leftOut reports whether, with no tracker to say otherwise, a parent that has served the
// viewer offers the next manifest and has failed to send it. That is too little to skip
// by, but enough not to tell the viewer that there is nothing to watch.
func (p *Peer) leftOut() bool {
	if !p.window.known() || p.intro.pausedAfter == p.newest() {
		return false
	}
	for i := range members(p.window.at(p.window.next).holders[stream.ManifestPiece]) {
		if q := &p.parents.all[i]; q.proven() && q.failures >= silenceCost {
			return true
		}
	}
	return false
}

// resuming reports whether the viewer was watching before a pause that has just ended.
// Whatever it was told in the pause, it is no newcomer.
func (p *Peer) resuming(now mesh.Time) bool {
	return p.playout.started && p.playout.offAirAt > 0 && now-p.playout.offAirAt < resumeDelays*p.window.format.Delay
}

// presumable reports whether to take it that segments are still being made on the
// timetable. A feed that is known to have paused has left its timetable for good.
func (p *Peer) presumable(now mesh.Time) bool {
	newest := p.newest()
	return !p.offAir(now) && p.intro.pausedAfter != newest && now < p.playTime(newest.Due)+mostPresumed
}

// followHello sends the parents something that they must answer. The tracker may have
// died with the origin, and then only this tells its silence from a broken uplink.
func (p *Peer) followHello(now mesh.Time) {
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; q.answered && !q.quiet(now) {
			m := wire.Probe{Nonce: p.intro.nonce}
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
	if m.Nonce == p.intro.nonce && m.Nonce != 0 {
		p.helloGotOut(now)
	}
	return nil
}

// helloGotOut notes an answer to the latest Hello, or to the probes that followed it.
func (p *Peer) helloGotOut(now mesh.Time) {
	in := &p.intro
	if in.inquiry.sent != in.sent {
		in.inquiry.took = now - in.sent
	}
	in.inquiry.sent, in.inquiry.next = in.sent, in.earliest
}
