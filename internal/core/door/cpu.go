package door

// A host may get far less CPU than its cores suggest, as a virtual machine does on a busy computer. It then
// begins visits only as fast as it can while it still answers knocks at once. The door measures that rate, and gives turns by it.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A visit that has waited inside for heldUp began as soon as the host could. A longer pause than
	// longestGap before it was a freeze, which says nothing of the next.
	heldUp     = 100 * time.Millisecond
	longestGap = 60 * time.Millisecond
	// The door counts on sureCPU of what was measured, and on regainCPU more for each second that nobody is held up.
	// After lastingShortage of that, the shortage is taken to be over, and it regains recoverCPU a second.
	sureCPU         = 0.85
	regainCPU       = 0.03
	lastingShortage = 7 * time.Second
	recoverCPU      = 0.5
)

// cpu is how many cores the visits really get.
type cpu struct {
	most, cores float64
	last        mesh.Time     // when a visit began
	excused     mesh.Time     // until when a visit may have been waiting for upload instead
	work, time  float64       // fading sums of the visits' costs, and of the time that the host took for them
	well        time.Duration // since the estimate was last measured
	held        time.Duration // of that time, before those who were held up, since the last review
}

func newCPU(now mesh.Time, cores int) cpu {
	most := math.Inf(1)
	if cores > 0 {
		most = float64(cores)
	}
	return cpu{most: most, cores: most, last: now}
}

func (c *cpu) begin(now mesh.Time, waited, cost time.Duration) {
	took := min(now-c.last, c.span(cost))
	if waited > heldUp && now >= c.excused {
		took = min(now-c.last, longestGap)
		c.held += took
	}
	c.last, c.work, c.time = now, c.work+cost.Seconds(), c.time+took.Seconds()
}

// review renews the estimate after a span of time. A long one may have been a freeze, and what comes just after that is no measure by itself.
func (c *cpu) review(span time.Duration, uploadToSpare bool) {
	keep := math.Exp(-float64(min(span, 2*reviewEvery)) / float64(memory))
	if c.held > span/2 && uploadToSpare {
		c.cores, c.well = sureCPU*c.work/c.time, 0
	} else if c.well += span; c.well < lastingShortage {
		c.cores *= math.Exp(regainCPU * span.Seconds())
	} else {
		c.cores *= math.Exp(recoverCPU * span.Seconds())
	}
	c.cores, c.work, c.time, c.held = min(c.cores, c.most), c.work*keep, c.time*keep, 0
}

// span returns how long those cores need for some work.
func (c *cpu) span(work time.Duration) time.Duration { return time.Duration(float64(work) / c.cores) }
