package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// LongestHold is how long a request may go unanswered. An encoder waits longer.
	LongestHold = 3 * time.Second
	// mostRequests bounds memory. It is enough for two encoders that each have a backlog.
	mostRequests = 32
)

// request is a handover or an amendment that has not been answered.
type request struct {
	forwarded
	record  record    // of a handover, with no place yet
	ready   mesh.Time // when its segment was, by the steady count
	came    mesh.Time
	probed  bool      // see [Ledger.probe]
	local   bool      // it was made here, and not forwarded
	sentIn  uint64    // the term in whose leader's hands it is
	traced  mesh.Time // when it was sent to that leader, or was last said to be there
	decided *answered // by that leader
	answer  func(Receipt, error)
}

// Submit hands over a segment, at any member. The answer comes once, within about [LongestHold].
// A receipt means that a majority has saved the segment. A repeat gets the same one.
func (l *Ledger) Submit(now mesh.Time, h Handover, answer func(Receipt, error)) {
	l.open(now, &request{forwarded: forwarded{ID: l.member.rng.Uint64(), Handover: &h}, ready: now - h.Age, local: true, answer: answer})
	l.settle(now)
}

// hearEncoder takes an encoder's time, which is the broadcast's only if it came from the clock that has the name now.
// It reports false if the encoder must give it again.
func (l *Ledger) hearEncoder(now mesh.Time, h *Handover) bool {
	s := &l.member.book.now
	if name := h.Receipt.Format.Clock; h.Clock != 0 && h.Receipt.Seq > 0 && (name == s.Format.Clock || name == 0 || h.Receipt.Seq > s.Last.Seq) {
		said := reading{bounds.Interval{Least: h.Clock - now, Most: h.Clock - now + encoderLag}, now, true}
		if !l.member.clock.credits(said) {
			return false
		}
		l.Hear(now, "encoder", said.Interval)
	}
	return true
}

// Amend makes a change, at any member. The answer comes as it does to Submit, and a repeat with the same [Once] is harmless.
func (l *Ledger) Amend(now mesh.Time, a Amendment, answer func(error)) {
	l.open(now, &request{forwarded: forwarded{ID: l.member.rng.Uint64(), Amendment: &a}, local: true, answer: func(_ Receipt, err error) { answer(err) }})
	l.settle(now)
}

func (l *Ledger) open(now mesh.Time, r *request) {
	if len(l.requests) >= mostRequests {
		r.answer(Receipt{}, ErrBusy)
		return
	}
	if h := r.Handover; h != nil {
		if shown := h.Receipt; shown.Seq >= stream.MaxSeq || shown.Seq > 0 && shown.Format.Validate() != nil {
			r.answer(Receipt{}, fmt.Errorf("%w: its receipt is not one that an origin gave", ErrInvalid))
			return
		} else if !l.hearEncoder(now, h) {
			r.answer(Receipt{}, errTimeAgain)
			return
		}
		r.record = describe(SegmentID(h.Feed, h.Index), h.Layers, h.Extras)
		r.Sizes, r.record.Annexed = r.record.Sizes, h.Annexed
	}
	r.came = now
	l.requests = append(l.requests, r)
}

func (l *Ledger) receiveRequest(now mesh.Time, from string, kind byte, data []byte) {
	m := &l.member
	if kind == kindAnswer {
		var a answered
		_, err := unpack(data, &a)
		if i := slices.IndexFunc(l.requests, func(r *request) bool { return r.local && r.ID == a.ID }); err == nil && i >= 0 {
			l.requests[i].decided = &a
		}
		return
	}
	r := &request{}
	tail, err := unpack(data, &r.forwarded)
	layers, whole := cut(tail, r.Sizes)
	if kind != kindRequest || err != nil || !whole || (r.Handover == nil) == (r.Amendment == nil) {
		return
	}
	if h := r.Handover; h != nil {
		if h.Layers, r.ready = layers, now-h.Age; r.Handed != 0 && m.clock.sure() {
			r.ready = min(r.Handed-m.clock.offset, now) // which is right however long the message was held up
		}
	}
	r.answer = func(got Receipt, err error) {
		m.host.Send(from, Quick, pack([]byte{kindAnswer}, newAnswered(r.ID, got, err)))
	}
	l.open(now, r)
}

// errWait says that a request is not to be answered yet.
var errWait = errors.New("wait")

// serve answers the requests that can be answered, and has a leader add to the log. It reports whether one has.
func (l *Ledger) serve(now mesh.Time) (proposed bool) {
	m := &l.member
	l.nextLook = mesh.Never
	propose := func(e *entry, layers ...[]byte) {
		if e.Settled = m.peers.settled(now, m.self, m.book.now.Novices); m.clock.set {
			e.At = m.clock.time(now).Truncate(time.Millisecond)
		}
		proposed = m.propose(e, layers...)
	}
	canPropose := func() bool { return m.leads() && !proposed && !l.rival && now >= l.wary }
	canDecide := func() bool { return canPropose() && m.idle() }
	if canDecide() {
		if e := cmp.Or(m.book.now.owed(), l.weigh(l.shown), m.book.now.announceEnd(m.clock.time(now))); e != nil {
			propose(e)
		}
	} else if !m.leads() {
		l.passOn(now)
	}
	l.requests = slices.DeleteFunc(l.requests, func(r *request) bool {
		got, err := Receipt{}, cmp.Or(l.obstacle(now), errWait)
		switch {
		case r.decided != nil:
			// An encoder takes the time from whoever gives it a receipt, so that must be of the clock that the receipt names.
			if got = r.decided.Receipt; got.Seq == 0 || m.clock.sure() && (m.clock.of == got.Format.Clock || got.Seq <= m.book.now.Last.Seq) {
				err = r.decided.err()
			}
		case !r.local && !m.leads():
			return true // whoever forwarded it will give it to the next leader
		case r.Amendment != nil && r.Amendment.Remove != "" && r.Amendment.Remove == m.self && m.catching.outside:
			err = nil
		case err != errWait:
		case l.stuck(now, r):
			err = errSlowLine
		case canPropose() && m.book.now.isAhead(r) && m.book.onlySegmentsPending():
			var e *entry
			if e, err = l.extend(now, r); e != nil {
				propose(e, r.Handover.Layers...)
			}
		case canDecide():
			var e *entry
			if got, e, err = l.decide(now, r); e != nil && e.Segment != nil {
				propose(e, r.Handover.Layers...)
			} else if e != nil {
				propose(e)
			}
		case !m.leads():
			l.forward(now, r)
		}
		if err == errWait && now >= r.came+LongestHold {
			err = cmp.Or(l.problem(now), ErrBusy)
		}
		if err != errWait {
			r.answer(got, err)
		}
		return err != errWait
	})
	if canDecide() && len(l.requests) == 0 { // a segment that is being held is no silence
		if e := cmp.Or(l.giveUpTail(now), l.pause(now)); e != nil {
			propose(e)
		}
	}
	return proposed
}

// obstacle returns why a request is better refused at once than held, or nil.
func (l *Ledger) obstacle(now mesh.Time) error {
	m := &l.member
	switch {
	case l.rival:
		return ErrRival
	case m.saveError != nil && m.alone():
		return fmt.Errorf("%w: %w", ErrDisk, m.saveError)
	case m.raft == nil && m.catching.outside:
		return ErrOutside
	case m.raft == nil && (!m.alone() || len(m.listed()) > 1):
		return ErrCatchingUp
	case !m.peers.makeMajority(now, m.book.now.Members):
		return ErrNoMajority
	case m.behind(now):
		return errBehind
	}
	return nil
}

// forward sends a request to the leader, once in each term.
func (l *Ledger) forward(now mesh.Time, r *request) {
	m := &l.member
	leader, known := m.leader()
	if !known || r.sentIn == m.book.Term {
		return
	}
	r.sentIn, r.traced = m.book.Term, now
	var layers [][]byte
	if h := r.Handover; h != nil {
		if h.Clock != 0 {
			h.Clock += now - r.ready - h.Age
		}
		if h.Age, layers = now-r.ready, h.Layers; m.clock.sure() {
			r.Handed = m.clock.time(r.ready)
		}
	}
	m.host.Send(leader, Bulk, pack([]byte{kindRequest}, r.forwarded, layers...))
}
