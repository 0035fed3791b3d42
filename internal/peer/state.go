package peer

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
)

// What the viewer is told.

const (
	// earlyWait is how long a newcomer waits for a first manifest from its parents
	// before it takes a tracker's word that there is nothing to watch.
	earlyWait = 3 * time.Second
	// longestJoin is how long one without a manifest is left to think it is joining. It
	// does not know the delay or the segments' length, so both are taken to be short.
	longestJoin = 4 * time.Second
	// mostBlank is how many skips a viewer sits through without being told that there
	// is no room for it, whatever the peer is trying meanwhile. A picture takes back
	// only one of them, so that a lucky one does not start the count again.
	mostBlank = 7
	// resumeDelays covers the wait for a picture after a pause, and as much again for a safe start.
	resumeDelays = 2
)

// takeStock notes how a segment went, and tells the viewer where it stands.
func (p *Peer) takeStock(now mesh.Time, layers, aim int) {
	p.playout.fellShort = layers < aim
	p.playout.letDown *= 1 - fade
	if layers > 0 {
		p.playout.dark, p.playout.blank = 0, max(p.playout.blank-1, 0)
		if !p.playout.started || p.playout.state == mesh.Queued && !p.roomy() { // not luck: see mayStart
			p.playout.blank, p.playout.letDown = 0, 0
		}
	} else if p.hadItsChance(now) {
		p.playout.darkAt = now
		if now-p.joined > p.window.format.Delay {
			p.playout.blank = min(p.playout.blank+1, mostBlank)
		}
		if p.tide.aim > 0 && aim > 0 && now-max(p.tide.upset, p.playout.idleAt) > p.window.format.Delay {
			p.playout.dark++
			p.playout.letDown += fade
		}
		if aim > 0 {
			p.stepBack(now)
		}
	}
	p.setState(now, p.stateFor(now, layers))
}

// withoutNews tells a viewer why no segment is falling due. If the broadcast has not
// stopped, the mesh has no way to reach it, and after a while it is told that it has to wait.
func (p *Peer) withoutNews(now mesh.Time) {
	belief := p.belief(now)
	if belief == asking {
		return
	}
	p.playout.idleAt = now
	if belief == paused {
		p.playout.offAirAt = min(now, p.inquiry.unanswered) // a Hello that goes unanswered is a bad sign
		p.inquiry.old = p.newest()
	}
	switch {
	case now-p.playout.offAirAt < newsWait && !p.choked(now) && !p.leftOut():
		if p.playout.started { // so many may be skipped before it hears that the broadcast is back
			p.playout.blank = max(p.playout.blank, min(int(newsWait/p.window.format.Segment), mostBlank))
		}
		p.setState(now, mesh.OffAir)
	case p.tide.aim == 0 || !p.mayBeJoining(now):
		p.setState(now, mesh.Queued)
	}
}

// mayBeJoining reports whether it is too soon to blame the mesh for the want of a first
// manifest. Time in which nothing was made does not count.
func (p *Peer) mayBeJoining(now mesh.Time) bool {
	return now-max(p.joined, p.inquiry.stillOld) <= longestJoin
}

// leftOut reports whether, with no tracker to say otherwise, a parent that has served the
// viewer offers the next manifest and has failed to send it. That is too little to skip
// by, but enough not to tell the viewer that there is nothing to watch.
func (p *Peer) leftOut() bool {
	if !p.window.known() || p.inquiry.pausedAfter == p.newest() {
		return false
	}
	for i := range members(p.window.at(p.window.next).holders[stream.ManifestPiece]) {
		if q := &p.parents.all[i]; q.proven() && q.failures >= silenceCost {
			return true
		}
	}
	return false
}

// hadItsChance reports whether a skip now says anything about the mesh. The
// burst that follows an outage or a freeze does not, and would queue everyone at once.
// Nor does a segment from before a pause, which a newcomer's window may reach back to.
// That rests on a tracker's word, so it is no excuse for long.
func (p *Peer) hadItsChance(now mesh.Time) bool {
	f, old := p.window.format, p.inquiry.old
	bygone := p.window.next <= old.Seq && old.Due < now+p.clock.Ahead() && now-max(p.joined, p.playout.offAirAt) < resumeDelays*f.Delay
	return now-p.joined > f.Delay/2 && now-p.playout.darkAt > f.Segment/2 && !bygone
}

// stateFor returns what to tell a viewer that is playing so many layers.
func (p *Peer) stateFor(now mesh.Time, layers int) mesh.State {
	switch {
	case layers > 0 && p.tide.aim <= 1 && len(p.window.format.Ladder) > 1:
		return mesh.BaseOnly
	case layers > 0:
		return mesh.Playing
	case p.tide.aim == 0 || p.playout.blank >= mostBlank || p.choked(now):
		return mesh.Queued
	case p.playout.blank > 0 && !p.playout.started:
		return mesh.Queued // it has had a whole delay to join in
	case p.playout.state == mesh.OffAir && (p.keptWaiting(now) || p.starved(now) && now-p.playout.offAirAt > newsWait):
		return mesh.Queued // the broadcast is back, but not for this viewer
	case p.playout.state == mesh.OffAir && !p.playout.started:
		return mesh.Joining
	}
	return p.playout.state
}

func (p *Peer) setState(now mesh.Time, s mesh.State) {
	if s != p.playout.state {
		p.playout.state = s
		p.player.State(now, s)
	}
}
