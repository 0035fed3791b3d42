// Package pacer says when an uplink has room for more, without being told its rate.
//
// It keeps a model of the link: a queue that drains at an estimated rate. For each slice of
// a block the model predicts a delay, and the child that gets the slice reports the real one.
// The difference corrects both the queue and the rate. The pacer then keeps the queue at
// a few tens of milliseconds: never empty, and far from overflowing a home router's buffer.
package pacer

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// firstGuess is the rate assumed, in bytes a second, until it is measured.
	firstGuess = 60_000
	// A rate that has grown to provenRate counts as measured, though it has met no limit.
	provenRate = 120_000
	// standingQueue is how much is kept waiting in the link. Every request and handshake waits behind that.
	// Under a stated limit the link is seldom what holds the queue, so the model allows statedQueue.
	standingQueue = 15 * time.Millisecond
	statedQueue   = 25 * time.Millisecond
	// A sender whose timers are late finds less in the queue than it meant to keep, and its children's may add as much to their receipts.
	// So it keeps lateFactor times its usual lateness more, up to mostStanding. journal/a-computer-that-stalls.md has the figures.
	lateFactor   = 3
	mostStanding = 60 * time.Millisecond
	// burst is how much idle time a link is taken to make up for afterwards, and statedBurst is that for a limit.
	burst       = 25 * time.Millisecond
	statedBurst = 30 * time.Millisecond
	// An epoch is one round of correction: at least this long, with epochReceipts. An uplink
	// that is slow or badly overfull gets few, and makes do with one after longEpoch.
	epoch         = 300 * time.Millisecond
	epochReceipts = 3
	longEpoch     = 1500 * time.Millisecond
	// A link's rate seldom changes, so an error within noise is put down to it only by
	// rateGain. A greater one is believed.
	noise    = 60 * time.Millisecond
	rateGain = 0.5
	// An empty queue says only that the link is faster. If it had been kept busy for
	// provingRun, the rate grows by a step, which doubles each time up to largestStep.
	provingRun  = 100 * time.Millisecond
	leastStep   = 0.01
	largestStep = 0.6
	// After a cut the step begins at rebound of the part that was cut.
	rebound = 0.3
	// LeastRate keeps a bad measurement from silencing the uplink for good.
	LeastRate = 4_000
	// limitLead is how far ahead of a stated limit a slice may go.
	limitLead = 15 * time.Millisecond
	// sampleGap is the least time between slices that are timed, so that the ring
	// of them covers seconds even on a fast uplink.
	sampleGap = 30 * time.Millisecond
	// deepestCut is the least that one epoch may leave of the rate.
	deepestCut = 0.4
	// The draining of a longQueue is timed over at least drainSpan of the last drainMemory.
	// The rate is kept to drainShare of that, so that the queue does not stay.
	longQueue   = 250 * time.Millisecond
	drainSpan   = 400 * time.Millisecond
	drainMemory = 4 * time.Second
	drainShare  = 0.95
	// A link is taken to have headroom times what it carries unpaced. One that handshakes have nearly
	// filled would otherwise be overrated, and be given yet more of them.
	headroom = 1.25
	// If stuckSlices have gone stuckAfter with no receipt for them or for any later one,
	// they are stuck. That is longer than a child with nothing more to ask may sit on one.
	stuckSlices = 3
	stuckAfter  = 2300 * time.Millisecond
	// After longSilence with nothing sent, the rate doubles up to idleRate, unless it was cut within
	// cutMemory. Slices that were sent, and are not stuck, end a silence after lostReceipts.
	longSilence  = 3 * time.Second
	idleRate     = 30_000
	cutMemory    = 8 * time.Second
	lostReceipts = 6 * time.Second
	// The link is not believed to be choked within freshReceipt of a receipt. If it is, the rate is
	// cut, unless it was within sameQueue; and for chokeMemory, what it carries unpaced proves nothing.
	freshReceipt = 1500 * time.Millisecond
	sameQueue    = 1500 * time.Millisecond
	chokeMemory  = 8 * time.Second
	// The buffer of a link under thinRate holds fewer than three packets. Too high an estimate then shows as loss and not as
	// delay, and the repairs fill the link for many seconds. So there the estimate grows by thinStep at most, unless it
	// has just been choked. And once thinWindow bytes have had no receipt, slices leave thinGap apart.
	thinRate   = 18_750
	thinStep   = 0.1
	thinWindow = 10_000
	thinGap    = 250 * time.Millisecond
)

// Pacer is the model of one uplink. Rates are in bytes a second.
type Pacer struct {
	rate, step      float64
	limit, floor    float64 // 0 if there is none
	measured        bool
	standing, burst time.Duration

	free    mesh.Time // when all that was sent will have left
	allowed mesh.Time // the same, at the limit
	rested  mesh.Time // when the last rest ends
	sent    int64
	idleAt  int64 // what had been sent when the queue was last empty

	timed    [128]departure // the latest slices, in a ring
	next     uint8
	receipts []uint8   // the places of this epoch's
	began    mesh.Time // this epoch
	mark     departure // the slice that decided the last

	receipted mesh.Time // when the last receipt came
	heard     mesh.Time // the same, or when its absence was last acted on
	through   mesh.Time // when the newest slice with a receipt was sent, or the rest were given up
	choked    mesh.Time // when even small messages last queued
	cut       mesh.Time // when the rate last fell by more than noise explains
}

// departure is a slice's passage through the uplink.
type departure struct {
	to        mesh.Addr // or 0, once that child has gone
	at        mesh.Time // when it was handed over
	total     int64     // bytes sent up to its end
	size, run int32     // its own bytes, and those since the queue was last empty
	expected  mesh.Time // when the model has it leave
	left      mesh.Time // when it did, once its receipt has come
	reporter  mesh.Addr // whose receipt that was
}

func (d *departure) surprise() time.Duration { return d.left - max(d.expected, d.at) }

// New returns a pacer that keeps within limit, if that is not 0.
func New(now mesh.Time, limit float64) *Pacer {
	p := &Pacer{rate: cmp.Or(limit, firstGuess), free: now, allowed: now, began: now, heard: now}
	p.SetLimit(limit)
	return p
}

// SetLimit changes the most that the uplink may use.
func (p *Pacer) SetLimit(limit float64) {
	p.limit, p.step, p.standing, p.burst = limit, largestStep, knob.SQ, burst
	if limit > 0 {
		p.standing, p.burst = statedQueue, statedBurst
	}
	p.setRate(p.rate)
}

// WokenLate takes how late a timer was.
func (p *Pacer) WokenLate(late time.Duration) {
	if p.limit == 0 && late < noise {
		p.standing += (min(knob.SQ+lateFactor*late, mostStanding) - p.standing) / 8
	}
}

// Guess replaces the estimate, for a link of which something is known beforehand.
func (p *Pacer) Guess(rate float64) { p.setRate(rate) }

// SetFloor sets a rate below which no child's word can bring the estimate.
func (p *Pacer) SetFloor(floor float64) { p.floor = floor }

func (p *Pacer) setRate(rate float64) {
	if p.rate = max(rate, p.floor, LeastRate); p.limit > 0 {
		p.rate = min(p.rate, p.limit)
	}
}

// lower cuts the rate. The deeper the cut, the less sure it is, and the sooner it is undone if the queue empties.
func (p *Pacer) lower(now mesh.Time, rate float64) {
	p.step, p.cut, p.measured = max(leastStep, rebound*(1-rate/p.rate)), now, true
	p.setRate(rate)
}

// Rate returns the link's estimated capacity.
func (p *Pacer) Rate() float64 { return p.rate }

// Measured reports whether Rate is more than a guess.
func (p *Pacer) Measured() bool { return p.limit > 0 || p.measured }

// Sent returns the bytes spent so far.
func (p *Pacer) Sent() int64 { return p.sent }

// Time returns how long the link takes to send so many bytes.
func (p *Pacer) Time(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / p.rate * float64(time.Second))
}

// Next returns when there will be room for another slice.
func (p *Pacer) Next() mesh.Time {
	return max(p.free-p.standing, p.allowed-limitLead, p.heldUntil(), p.rested)
}

// Rest holds slices back until the link has, by the model, been empty for a while.
func (p *Pacer) Rest(now mesh.Time, d time.Duration) { p.rested = min(p.free, now+longQueue) + d }

// Hold holds slices back until a time.
func (p *Pacer) Hold(until mesh.Time) { p.rested = max(p.rested, until) }

// Thin reports whether the link's buffer is likely to hold only a few packets.
func (p *Pacer) Thin() bool { return p.rate < thinRate }

// heldUntil returns until when a thin link waits for receipts, or 0.
func (p *Pacer) heldUntil() mesh.Time {
	if !p.Thin() || p.limit > 0 {
		return 0
	}
	awaited := int32(0)
	for k := uint8(1); int(k) <= len(p.timed) && p.at(p.next-k).at > p.through; k++ {
		if d := p.at(p.next - k); d.to != 0 {
			if awaited += d.size; awaited >= thinWindow {
				return p.at(p.next-1).at + thinGap
			}
		}
	}
	return 0
}

// Spend accounts for bytes that leave by the uplink.
func (p *Pacer) Spend(now mesh.Time, bytes int64) {
	if p.free < now-p.burst && p.allowed < now-p.burst {
		p.idleAt = p.sent
	}
	p.free, p.sent = max(p.free, now-p.burst)+p.Time(bytes), p.sent+bytes
	if p.limit > 0 {
		p.allowed = max(p.allowed, now-p.burst) + time.Duration(float64(bytes)/p.limit*float64(time.Second))
	}
}

func (p *Pacer) at(place uint8) *departure { return &p.timed[int(place)%len(p.timed)] }

// Expect notes that the last bytes spent were a slice, for which a receipt may come.
func (p *Pacer) Expect(now mesh.Time, from mesh.Addr, size int64) {
	if now-p.at(p.next-1).at >= sampleGap {
		*p.at(p.next) = departure{to: from, at: now, total: p.sent, size: int32(size), run: int32(min(p.sent-p.idleAt, 1<<30)), expected: p.free}
		p.next++
	}
}

// Excuse stops waiting for the receipts of a child that has gone.
func (p *Pacer) Excuse(child mesh.Addr) {
	for i := range p.timed {
		if p.timed[i].to == child {
			p.timed[i].to = 0
		}
	}
}

// Receipt takes a child's word on how long a slice took. On a fast uplink few slices are timed, and
// one stands for those just after it. The nearest child would always be the first to speak for it,
// so once a child has been heard in an epoch, it speaks only for slices that were sent to itself.
func (p *Pacer) Receipt(now mesh.Time, from mesh.Addr, r wire.Receipt) {
	p.heard, p.receipted = now, now
	sent := now - max(wire.StampAt(now).Since(r.Sent)-time.Millisecond, 0)
	p.through = max(p.through, sent)
	for n := uint8(1); int(n) <= len(p.timed) && p.at(p.next-n).at > max(sent-sampleGap-2*time.Millisecond, p.mark.at); n++ {
		if d := p.at(p.next - n); r.Sent.Since(wire.StampAt(d.at)) >= 0 { // it, or the timed one just before
			if d.left == 0 && (d.to == from || !p.heardFrom(from)) {
				d.left, d.reporter, p.receipts = min(d.at+r.Delay, now), from, append(p.receipts, p.next-n)
			}
			break
		}
	}
	n, age := len(p.receipts), now-p.began
	if n >= epochReceipts && age >= epoch || n > 0 && min(age, now-p.at(p.receipts[0]).at) >= longEpoch || n >= len(p.timed)/4 {
		p.correct(now)
	}
}

// heardFrom reports whether a child has supplied one of this epoch's receipts.
func (p *Pacer) heardFrom(child mesh.Addr) bool {
	return slices.ContainsFunc(p.receipts, func(place uint8) bool { return p.at(place).reporter == child })
}

// correct ends an epoch. A queue in the uplink delays every slice, whereas loss or a
// child's slow download delays only some; so it goes by the quickest third, though
// not by the very quickest, which a single liar could supply.
func (p *Pacer) correct(now mesh.Time) {
	places := slices.DeleteFunc(p.receipts, func(place uint8) bool { return p.at(place).left == 0 }) // overwritten
	p.began, p.receipts = now, p.receipts[:0]
	if len(places) == 0 {
		return
	}
	slices.SortFunc(places, func(a, b uint8) int { return cmp.Compare(p.at(a).surprise(), p.at(b).surprise()) })
	place := places[len(places)/3]
	// A short burst leaves as soon from a fast link as from a slower one. So if there is no sign
	// of a queue, only the slices that ended a long one have anything to say of the rate.
	telling := true
	if p.brief(place) && p.at(place).surprise() < p.emptyBy() && p.limit == 0 {
		places = slices.DeleteFunc(places, p.brief)
		if telling = len(places) > 0; telling {
			place = places[len(places)/3]
		}
	}
	d := p.at(place)

	// The error built up since the last correction, or since the queue was last empty.
	surprise, span := d.surprise(), max(p.Time(min(d.total-p.mark.total, int64(d.run))), provingRun)
	if surprise > 0 {
		span = max(span, epoch) // a delay may have other causes, which an early arrival cannot
	}
	queued := d.expected - d.at - p.Time(int64(d.size))
	factor := func(e time.Duration) float64 { return span.Seconds() / (span + max(e, -span/3)).Seconds() }
	switch drain := p.draining(now); {
	case drain > p.rate: // an earlier cut went too deep
		p.setRate(drain)
	case surprise > noise:
		p.lower(now, max(p.rate*max(factor(surprise-time.Duration((1-rateGain)*float64(noise))), deepestCut), drain))
	case drain > 0, !telling:
	case surprise >= -p.emptyBy() && queued > p.standing/2 || surprise > 0:
		p.setRate(p.rate * factor(time.Duration(rateGain*float64(surprise))))
		p.step, p.measured = leastStep, true
	case !p.brief(place) && surprise < -p.emptyBy() || p.limit > 0:
		rate := p.rate * (1 + p.step) * factor(time.Duration(rateGain*float64(surprise)))
		if p.Thin() && p.limit == 0 && now-p.choked > chokeMemory {
			rate = min(rate, p.rate*(1+thinStep))
		}
		p.setRate(rate)
		p.step, p.measured = min(2*p.step, largestStep), p.measured || p.rate > provenRate
	}
	// The slice alone shows a rate that the link can reach.
	p.setRate(max(p.rate, min(float64(d.size)/(d.left-d.at+p.burst+noise).Seconds(), p.rate*(1+largestStep))))
	p.mark = *d
	p.replay(now, place)
}

// emptyBy returns how much shorter than the model's the queue must be to be taken for empty. It does not grow
// with what is kept for late timers: they use that up, and a faster link would then never show.
func (p *Pacer) emptyBy() time.Duration {
	if p.limit > 0 {
		return statedQueue * 7 / 10
	}
	return knob.SQ * 7 / 10
}

// brief reports whether the link had been busy for less than provingRun when a slice left.
func (p *Pacer) brief(place uint8) bool { return p.Time(int64(p.at(place).run)) < provingRun }

// draining returns the rate at which a long queue is draining, or 0 if there is none. The link
// is then never idle, so slices leave exactly as fast as it can send. The span is the widest
// that any receipt allows, so that a liar can only lower the result.
func (p *Pacer) draining(now mesh.Time) float64 {
	var newest, oldest *departure
	from, to := mesh.Never, mesh.Time(0)
	for n := range uint8(len(p.timed)) {
		d := p.at(p.next - n - 1)
		if d.left == 0 {
			continue
		}
		if d.left-d.at-p.Time(int64(d.size)) < longQueue || now-d.left > drainMemory {
			break
		}
		newest, oldest, from, to = cmp.Or(newest, d), d, min(from, d.left), max(to, d.left)
	}
	if newest == nil || to-from < drainSpan {
		return 0
	}
	span := max(to-from, now-longEpoch-from, newest.at-oldest.at) // if receipts have stopped, so may the link have
	return drainShare * float64(newest.total-oldest.total) / span.Seconds()
}

// replay works the model forward again from a slice whose real departure is known.
func (p *Pacer) replay(now mesh.Time, place uint8) {
	last := p.at(place)
	free := last.left
	for place++; int(place)%len(p.timed) != int(p.next)%len(p.timed); place++ {
		d := p.at(place)
		free = max(free+p.Time(d.total-last.total), d.at-p.burst+p.Time(int64(d.size)))
		d.expected, last = free, d
	}
	if p.free = free + p.Time(p.sent-last.total); p.floor > 0 {
		p.free = min(p.free, max(p.allowed, now)+2*statedQueue)
	}
}

// Choked says that even the smallest messages are queueing in the uplink. No
// slice gets through such a link, so no receipt would ever say so. It reports
// whether that is believed.
func (p *Pacer) Choked(now mesh.Time) bool {
	if now-p.receipted < freshReceipt {
		return false // slices are getting through, and their receipts will tell
	}
	if p.choked = now; now-p.cut > sameQueue {
		p.lower(now, p.rate*deepestCut*deepestCut)
	}
	return true
}

// Review draws conclusions from having had no receipts, and should be called about twice a
// second. If slices were sent, they are stuck in the uplink. If none were, the estimate
// may be so low that nobody asks, and then nothing else would ever raise it.
func (p *Pacer) Review(now mesh.Time) {
	switch silence, sending := now-p.heard, p.at(p.next-1).at > p.heard; {
	case p.stuck(now):
		p.lower(now, p.rate*deepestCut)
		p.through = now
	case !sending && silence >= longSilence && now-p.cut >= cutMemory:
		p.setRate(max(p.rate, min(2*p.rate, p.untriedRate())))
	case !sending || silence < lostReceipts:
		return
	}
	p.heard = now
}

// untriedRate returns the most to assume of a link that nobody asks for anything. A stated limit is no evidence that it has recovered.
func (p *Pacer) untriedRate() float64 {
	if p.limit > 0 {
		return firstGuess
	}
	return idleRate
}

// Carries says that the link has been carrying so much that is not paced. Unless that has been
// choking it, the rate must be higher. If it were not, the model's queue would never leave room
// for a slice, and no receipt would ever come to mend it.
func (p *Pacer) Carries(now mesh.Time, unpaced float64) {
	if rate := unpaced * headroom; rate > p.rate && now-p.choked > chokeMemory {
		p.setRate(rate)
		p.free = min(p.free, now+longQueue)
	}
}

// stuck goes by when slices were sent, since receipts for older ones may trickle in all the while.
func (p *Pacer) stuck(now mesh.Time) bool {
	n := 0
	for k := uint8(1); int(k) <= len(p.timed) && p.at(p.next-k).at > p.through; k++ {
		if d := p.at(p.next - k); d.to != 0 && now-max(d.at, d.expected) > stuckAfter {
			n++
		}
	}
	return n >= stuckSlices
}
