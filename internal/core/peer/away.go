package peer

// A viewer's computer may stand still: it sleeps, or waits for the processor. What comes late or goes unanswered
// meanwhile says nothing of the mesh or of the viewer's links, so each part that judges by time is told to leave it out.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
)

const (
	// A viewer whose timer is over leastAway late has been away. Less could not pass for a full download.
	leastAway = 90 * time.Millisecond
	// One that is not called for longGap has slept, or waited for the processor, or its clock has been put forward.
	longGap = time.Second
	// Up to longestStall that is taken to be a busy computer's doing, and likely to happen again within stallMemory.
	stallMemory  = 30 * time.Second
	longestStall = 3 * time.Second
)

// keepTime notes any time for which the viewer was away, and plays what is due.
// Frames call it too, since on a busy machine the timer waits its turn behind them.
func (p *Peer) keepTime(now mesh.Time) {
	gap, late := now-p.called, now-p.nextTick
	if p.called = now; late > leastAway {
		p.away(now, gap)
	}
	if gap > longGap {
		p.resume(now, gap)
	}
	if late < longestStall {
		p.playout.WokenLate(now, p.lateness(now, mesh.LongBeat))
	}
	if now >= p.playout.NextWake() {
		p.play(now)
	}
}

// away tells the parts of a gap that has just ended. Only a stall says what to expect of the computer, and only then are the links likely to have lasted.
func (p *Peer) away(now mesh.Time, gap time.Duration) {
	stall := gap
	if gap > longestStall {
		stall = 0
	}
	p.downlink.Away(now)
	p.congestion.Away(now)
	p.playout.Away(now, gap)
	p.parents.Away(now, stall)
	p.fetcher.Away(now, stall)
	p.uplink.Away(stall)
}

// resume follows a long gap. If the driver saw all of that pass, the deadlines in it are surely gone, and their reports wait for nobody.
// Nor do they on a computer that keeps stalling: a clock is not put forward again and again.
func (p *Peer) resume(now mesh.Time, gap time.Duration) {
	before, again := p.slept, gap < longestStall && p.resumed != 0 && now-p.resumed < stallMemory
	p.resumed = now
	if p.cfg.Slept != nil {
		p.slept = p.cfg.Slept()
	}
	if !p.clock.Known() {
		return
	}
	if p.cfg.Slept == nil && again || p.cfg.Slept != nil && (p.slept-before).Abs() < clock.LeastJump {
		p.clock.Suspect(now)
	} else {
		p.clock.Leap(now)
	}
	p.parents.ForgetDelays()
	p.sayHello(now)
}
