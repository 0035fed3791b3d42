package transport

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
)

// Two clocks that are only being trimmed part by under one part in driftDivisor.
const driftDivisor = 1000

// pace compares the origin's clock with a tracker's, on one socket. If the origin's machine is frozen,
// nothing on it need show that, but the tracker's clock is then further ahead than it can have been before.
type pace struct {
	unanswered int
	since      mesh.Time     // when the oldest of those pings can have left
	most       time.Duration // that the tracker's clock was ahead,
	at         mesh.Time     // at the last pong
}

func (p *pace) pinged(now mesh.Time) {
	if p.unanswered++; p.unanswered == 1 {
		p.since = now
	}
}

// leapt takes the tracker's time in a pong. No delay, either way, can make it report a leap.
func (p *pace) leapt(now, theirs mesh.Time) bool {
	was := p.most + (now-p.at)/driftDivisor
	leapt := p.at != 0 && theirs-now > was+clock.LeastJump
	if p.most = theirs - p.since; p.at != 0 && !leapt {
		p.most = min(p.most, was)
	}
	p.unanswered, p.at = max(p.unanswered-1, 0), now
	return leapt
}
