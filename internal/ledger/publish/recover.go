package publish

import (
	"cmp"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The rule for signing:
//
//	After a start, hear the witnesses. Then go on from the furthest place that any
//	has shown: with the next number if that place is known to be the last, and
//	otherwise past every number that there has been time to use.
//
// Passing over numbers is safe, by [ceiling], so it is what any doubt comes to.
// journal/one-rule-for-signing.md has the argument, and the cases that no rule can mend.

const (
	// listenFor is how long the witnesses are given: longer than a viewer who is
	// off air waits between visits to a tracker.
	listenFor = 5 * time.Second
	// lastCall is all the wait when the disk and the encoder agree, as after every plain crash.
	// It is two of a viewer's tries, and leaves a segment held for under a second.
	lastCall = 800 * time.Millisecond
)

// Floor is how long a feed must be silent before another can take over. One
// segment would let jitter hand the broadcast back and forth between two encoders.
func Floor(f stream.Format) time.Duration { return 2 * f.Segment }

// Notice is the same for a feed that the first has not been told of in its receipts. The
// longer it is, the longer an outage after which that encoder is known to have been the last.
func Notice(f stream.Format) time.Duration { return max(Floor(f), min(5*f.Segment, listenFor)) }

// Lost reports whether neither the disk nor anyone else has shown how far the
// broadcast had got. Nothing is signed until somebody does.
func (p *Publisher) Lost() bool { return !p.whole && p.furthest.Seq == 0 }

// place chooses the number and due time of a segment that has had none.
func (p *Publisher) place(now mesh.Time, h Handover) (Receipt, error) {
	f, prev, isLast := p.cfg.Format, p.furthest, p.whole
	if !p.signing {
		var err error
		if isLast, err = p.listen(now, h); err != nil {
			return Receipt{}, err
		}
	}
	// It was never acknowledged, and is by now too late for most viewers. It is worth a number only to close a gap.
	if h.Leftover && (p.whole || !isLast || p.forked) {
		p.reserved = 0
		return Receipt{}, ErrStale
	}
	// Another feed has shown this moment, while this one was cut off and kept all that it made.
	if had := cmp.Or(h.Acked, h.Earlier).Seq; (h.TakesOver || had > 0 && had < prev.Seq) && h.Handed < max(prev.Due-f.Delay, p.handed)+f.Segment/2 {
		return Receipt{}, ErrShown
	}
	if !isLast || p.forked {
		// By how much the disk is behind, nobody can say: the last segments may have reached
		// only viewers who are cut off, and a viewer may replay an old manifest on purpose.
		top := ceiling(f, prev, p.opened)
		if top.Due > prev.Due && h.Handed+f.Delay < top.Due+f.Segment {
			return Receipt{}, ErrStale
		}
		prev = top
	}
	next := follow(f, prev, min(h.Handed, now))
	if ahead := next.Due - horizon(f, now); ahead > 0 {
		return Receipt{}, fmt.Errorf("%w by %v", ErrEarly, ahead.Round(time.Millisecond))
	}
	return next, nil
}

// listen returns [ErrListening] while a witness may yet be heard, and then
// whether the furthest place is known to be the last.
func (p *Publisher) listen(now mesh.Time, h Handover) (isLast bool, err error) {
	f, last := p.cfg.Format, p.furthest
	// An encoder hands over one segment at a time. So after its own receipt, the next
	// number is unused or was used for these very bytes, unless another has had a turn.
	own := h.Acked.Seq > 0 && p.same(h.Acked, last)
	within := func(turn time.Duration) bool {
		return own && !h.Resumed && !p.restarted && p.opened <= last.Due-f.Delay-f.Segment+min(turn, listenFor)
	}
	// There was no time for that, if this origin started so soon after the receipt was given.
	recent := within(Floor(f))
	// Or else a lone tracker would know of it. The very last manifest may have died on its way there.
	vouched := own && p.vouched > 0 && p.vouched+1 >= last.Seq
	// Or there was time only for the standby that the receipt names, and that was still waiting.
	confirmed := vouched || within(Notice(f)) && !h.Unheard && !h.Contested
	// A viewer may be replaying, so its word can end a wait, but never spares a gap.
	agreed := p.shown != nil && p.shown.Due+f.Delay >= last.Due
	// Nothing is hurried while a standby that was ready to take over has yet to show its receipts.
	unbroken := own && !h.Unheard && !h.Resumed && h.Handed+f.Delay <= last.Due+f.Segment+Patience(f)

	// It keeps its turn even when the segments that it made in the outage have been passed over.
	first := own || h.Earlier.Seq > 0 && p.same(h.Earlier, last)

	until := p.opened + listenFor
	switch {
	case recent, unbroken && p.whole && (confirmed || agreed && !p.cfg.Trackers || !p.watched):
		until = now
	case unbroken && p.whole:
		until = p.opened + lastCall
	case !first:
		until = max(until, p.reserved)
	}
	if first {
		p.reserved = now + Floor(f)
	}
	if now < until || p.Lost() {
		return false, ErrListening
	}
	return p.whole || recent || confirmed, nil
}
