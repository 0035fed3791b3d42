package supply

import (
	"cmp"
	"math"
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

const (
	// firstGuess is the upload assumed, in bytes a second, until it is measured.
	firstGuess = 80_000
	// leastRate keeps a bad measurement from silencing the uplink for good.
	leastRate = 4_000
	// sampleGap is the least time between blocks that are timed, so that the ring
	// of them covers seconds even on a fast uplink.
	sampleGap = 30 * time.Millisecond
	// An epoch is one round of measurement: at least this long, with this many
	// receipts. An uplink that is slow or badly overfull gets few, and makes do
	// with one after longEpoch, counted from that block so that others have time to come.
	epoch         = 400 * time.Millisecond
	epochReceipts = 4
	longEpoch     = 1500 * time.Millisecond
	// With less queueing than clearDelay the uplink may have more to give. With
	// more than fullDelay it is overfull, and the household would notice.
	clearDelay = 30 * time.Millisecond
	fullDelay  = 80 * time.Millisecond
	// On a slow uplink a block is also delayed by up to so many bytes of handshakes
	// and adverts overtaking it, which is no sign of a queue.
	overtaking = 2500
	// provingRun is how long the uplink must have been kept busy for the absence
	// of a queue to prove anything.
	provingRun = 150 * time.Millisecond
	// The estimate grows by a step in each clear epoch. The step is firstStep until
	// a limit is first met. After that it starts at leastStep each time, and grows
	// by stepGrowth up to largestStep.
	firstStep   = 0.4
	leastStep   = 0.01
	largestStep = 0.05
	stepGrowth  = 1.4
	// At outgrown times the last limit, that limit has gone, and the step may grow again.
	outgrown = 1.3
	// For chokeMemory after a cut, silence is no reason to raise the estimate.
	chokeMemory = 8 * time.Second
	// If stuckBlocks have gone stuckAfter with no receipt for them or for any later one,
	// they are stuck. That is longer than a child with nothing more to ask may sit on one.
	stuckBlocks = 3
	stuckAfter  = 2300 * time.Millisecond
	// After longSilence with nothing sent, the estimate grows by silenceFactor.
	longSilence   = 3 * time.Second
	silenceFactor = 2
	// deepestCut is the least that one epoch may leave of the estimate.
	deepestCut = 0.4
	// A queue's draining is timed over at least drainSpan of the last drainMemory. The
	// estimate is kept to drainShare of that rate, so that the queue does not stay.
	drainSpan   = 500 * time.Millisecond
	drainMemory = 4 * time.Second
	drainShare  = 0.95
)

// gauge estimates an uplink's rate from the delays that children report.
type gauge struct {
	limit   float64 // bytes a second; 0 if there is none
	rate    float64
	floor   float64 // the least that receipts can bring it to
	ceiling float64 // what it was last cut to
	step    float64

	timed     [128]departure // the latest blocks, in a ring
	next      uint8
	receipts  []departure // of this epoch
	began     mesh.Time   // of this epoch
	receipted mesh.Time   // when the last receipt came
	heard     mesh.Time   // the same, or when its absence was last acted on
	through   mesh.Time   // when the newest block with a receipt was sent, or the rest were given up
	mark      departure   // the receipt that decided the last one
	cut       mesh.Time   // when the rate was last cut; blocks sent before then show only how the queue drains
}

// departure is a block's passage through the uplink.
type departure struct {
	to    mesh.Addr // or 0, once that child has gone
	at    mesh.Time // when it was handed over
	total int64     // bytes sent up to its end
	size  int32
	run   int32         // bytes sent up to its end since the uplink was last idle
	delay time.Duration // 0 until its receipt comes
}

func (d departure) receipted() bool { return d.delay > 0 }

func (d departure) left() mesh.Time { return d.at + d.delay }

func (g *gauge) time(bytes int) time.Duration {
	return time.Duration(float64(bytes) / g.rate * float64(time.Second))
}

// queued returns how long a block waited behind others.
func (g *gauge) queued(d departure) time.Duration { return d.delay - g.time(int(d.size)) }

func (g *gauge) back(n uint8) *departure { return &g.timed[int(g.next-n)%len(g.timed)] }

// note remembers a block, in case a receipt comes for it.
func (g *gauge) note(d departure) {
	if d.at-g.back(1).at >= sampleGap {
		*g.back(0) = d
		g.next++
	}
}

// receipt takes a child's word on how long a block took. It returns that block, if it
// was timed, and whether the epoch has ended with the uplink found overfull.
func (g *gauge) receipt(now mesh.Time, r wire.Receipt) (block departure, overfull bool) {
	g.heard, g.receipted = now, now
	sent := now - max(wire.StampAt(now).Since(r.Sent)-time.Millisecond, 0)
	g.through = max(g.through, sent)
	for n := uint8(1); int(n) <= len(g.timed) && g.back(n).at > sent-sampleGap; n++ {
		if d := g.back(n); wire.StampAt(d.at) == r.Sent && d.size > 0 {
			d.delay = max(min(r.Delay, now-d.at), 1)
			block = *d
			break
		}
	}
	switch {
	case !block.receipted():
	case block.at <= g.cut: // the cut may have gone too deep
		g.rate = max(g.rate, g.draining(now))
		g.ceiling = max(g.ceiling, g.rate)
	case block.at > g.mark.at:
		g.receipts = append(g.receipts, block)
	}
	n, age := len(g.receipts), now-g.began
	if n >= epochReceipts && age >= epoch || n >= 1 && min(age, now-g.receipts[0].at) >= longEpoch || n >= len(g.timed) {
		if overfull = g.judge(now); overfull {
			g.cut = now
		}
		g.began, g.receipts = now, g.receipts[:0]
	}
	return block, overfull
}

// draining returns a rate that the uplink is sure to manage, or 0. While there is a
// queue the link is never idle, so blocks leave exactly as fast as it can send. The
// span is the widest that any receipt allows, so that a liar can only lower the result.
func (g *gauge) draining(now mesh.Time) float64 {
	var newest, oldest *departure
	from, to := mesh.Never, mesh.Time(0)
	for n := range uint8(len(g.timed)) {
		d := g.back(n + 1)
		if !d.receipted() {
			continue
		}
		if g.queued(*d) < fullDelay || now-d.left() > drainMemory {
			break
		}
		newest, oldest, from, to = cmp.Or(newest, d), d, min(from, d.left()), max(to, d.left())
	}
	if newest == nil || to-from < drainSpan {
		return 0
	}
	span := max(to-from, now-longEpoch-from, newest.at-oldest.at) // if receipts have stopped, so may the link have
	return min(drainShare*float64(newest.total-oldest.total)/span.Seconds(), cmp.Or(g.limit, math.Inf(1)))
}

// lower cuts the estimate to a rate, but no further than the evidence allows.
func (g *gauge) lower(now mesh.Time, rate float64) {
	g.rate = max(rate, g.rate*deepestCut, leastRate, min(g.draining(now), g.rate*(1-leastStep)))
}

// review draws conclusions from having had no receipts. If blocks were sent,
// they are stuck in the uplink. If none were, the estimate may be so low that
// nobody asks, and then nothing else would ever raise it.
func (g *gauge) review(now mesh.Time) {
	switch silence, sending := now-g.heard, g.back(1).at > g.heard; {
	case g.stuck(now):
		g.lower(now, 0)
		g.through = now
	case !sending && silence >= longSilence && now-g.cut >= chokeMemory:
		g.rate = max(g.rate, min(g.rate*silenceFactor, cmp.Or(g.limit, firstGuess/silenceFactor)))
	case !sending || silence < 2*longSilence:
		return
	}
	g.heard = now
}

// stuck reports whether blocks have stopped getting through. It goes by when they
// were sent, since receipts for older ones may trickle in all the while.
func (g *gauge) stuck(now mesh.Time) bool {
	n := 0
	for k := uint8(1); int(k) <= len(g.timed) && g.back(k).at > g.through; k++ {
		if d := g.back(k); d.to != 0 && now-d.at > stuckAfter {
			n++
		}
	}
	return n >= stuckBlocks
}

// excuse stops waiting for the receipts of a child that has gone.
func (g *gauge) excuse(child mesh.Addr) {
	for i := range g.timed {
		if g.timed[i].to == child {
			g.timed[i].to = 0
		}
	}
}

// judge ends an epoch. A queue in the uplink delays every block, whereas loss or
// a child's slow download delays only some; so the verdict rests on the lower
// quartile, and the rate on the median, which a few children cannot sway.
func (g *gauge) judge(now mesh.Time) (overfull bool) {
	slices.SortFunc(g.receipts, func(a, b departure) int { return cmp.Compare(g.queued(a), g.queued(b)) })
	n := len(g.receipts)
	q, d := g.queued(g.receipts[max(n/4, min(n/3, 1))]), g.receipts[n/2] // from three on, one cannot decide

	tested := slices.ContainsFunc(g.receipts, func(d departure) bool {
		return g.queued(d) < clearDelay && g.time(int(d.run)) >= provingRun
	})
	// If there is a queue, the rate is what the uplink kept up since it was last
	// idle or, if that is longer ago, since the last verdict.
	kept := float64(d.run) / (g.time(int(d.run-d.size)) + d.delay).Seconds()
	if since := d.total - g.mark.total; since < int64(d.run) {
		kept = float64(since) / max(d.left()-g.mark.left(), time.Millisecond).Seconds()
	}
	switch {
	case q > fullDelay+g.time(overtaking):
		g.lower(now, max(min(kept, g.rate)*(1-leastStep), g.floor))
		g.step, g.ceiling, overfull = leastStep, g.rate, true
	case q > clearDelay+g.time(overtaking/4):
		if g.step = max(g.step/2, leastStep); g.limit == 0 && g.rate > kept*(1+2*largestStep) {
			g.rate = max(g.rate*(1-largestStep), leastRate) // too few children to overfill it
		}
	case g.time(int(d.size)).Seconds() > (1+firstStep)*(d.delay+fullDelay).Seconds():
		g.rate *= 1 + firstStep // the block alone was far quicker than the estimate allows
	case tested || g.limit > 0:
		g.rate *= 1 + g.step
		most := largestStep
		if g.rate > outgrown*g.ceiling {
			most = firstStep
		}
		g.step = min(g.step*stepGrowth, most)
	}
	if g.limit > 0 {
		g.rate = min(g.rate, g.limit)
	}
	g.mark = d
	return overfull
}
