package emulate

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/ledger"
)

const (
	// retryAfter is how long the encoder waits to repeat a refused segment, and how often it looks at a member that has not answered.
	retryAfter = 100 * time.Millisecond
	// giveUpAfter is how long a member may be silent before the next is asked. A real encoder's probes take a little less.
	giveUpAfter = 400 * time.Millisecond
)

// feeder hands the encoder's segments to the origin as a real encoder does: in order, each until it has a
// receipt or the segment is overdue. It outlives the origin.
type feeder struct {
	*Broadcaster
	encoder
	next     int // the first segment that has neither a receipt nor been dropped
	layers   [][]byte
	skipped  int
	receipt  ledger.Receipt
	answered *machine // the last that did

	ahead int // how many segments may go with the next
	batch batch

	asking int           // the member whose turn it is
	asked  *process      // that has been sent the segment, and has yet to answer
	doubt  time.Duration // for how long that member will have been silent at the next step, or 0 if it has not been asked
	alarm  int           // counts the steps that have been arranged, of which only the last is taken
}

// batch is the segments that were last sent together.
type batch struct {
	first, last int
	repeat      bool // and so says nothing of how long a segment takes
	sent        mesh.Time
	receipts    map[int]ledger.Receipt
}

// handover is what the encoder says of the N'th segment.
type handover struct {
	N, Skipped int
	Receipt    ledger.Receipt
	Ahead      bool
	Ladder     []int
}

func (p *process) submit(steady mesh.Time, h handover, layers [][]byte, done func(ledger.Receipt, error)) {
	var name []byte
	if p.feeder.format.Sliced {
		name = strconv.AppendInt(nil, int64(h.N), 10)
	}
	p.ledger.Submit(steady, ledger.Handover{
		Feed: "lab", Index: strconv.Itoa(h.N), Layers: layers, Age: p.now - p.feeder.ready(h.N), Skipped: h.Skipped, Receipt: h.Receipt, Ahead: h.Ahead,
		Ladder: h.Ladder, Coding: p.feeder.coding(h.N), Extras: name,
	}, done)
}

// stepAt replaces the next step.
func (f *feeder) stepAt(at mesh.Time) {
	f.alarm++
	alarm := f.alarm
	f.at(at, func() {
		if alarm == f.alarm {
			f.step()
		}
	})
}

func (f *feeder) step() {
	for f.now-f.ready(f.next) >= f.format.Delay {
		f.advance(f.skipped + 1)
	}
	if ready := f.ready(f.next); ready > f.now {
		f.stepAt(ready)
		return
	}
	f.stepAt(f.now + retryAfter)
	// Until the group has a clock, a follower cannot allow for the time that forwarding takes. That
	// would start the timetable a hop late, and a record must have it to the millisecond.
	if f.receipt.Seq == 0 && len(f.members) > 1 {
		if f.asking = max(f.Leader(), 0); !f.members[f.asking].leads() {
			return
		}
	}
	switch m := f.members[f.asking]; {
	case f.doubt == 0: // nobody has been asked
	case m.reachable() && m.process == f.asked && (m.far == nil || m.far.Asked >= f.next):
		f.doubt = retryAfter
		return
	case len(f.members) > 1 && f.doubt < giveUpAfter:
		f.doubt += retryAfter
		return
	default:
		f.asking = (f.asking + 1) % len(f.members)
	}
	f.send(f.members[f.asking])
}

// advance goes on to the next segment, with so many dropped before it.
func (f *feeder) advance(skipped int) {
	f.next, f.skipped, f.layers, f.doubt = f.next+1, skipped, nil, 0
}

func (f *feeder) send(m *machine) {
	if f.layers == nil {
		f.layers = f.encode(f.next)
	}
	f.batch = batch{f.next, f.next + f.ahead, f.next <= f.batch.last, f.now, map[int]ledger.Receipt{}}
	f.asked, f.doubt, f.ahead = nil, retryAfter, 0
	f.hand(m, handover{N: f.next, Skipped: f.skipped, Receipt: f.receipt}, f.layers)
	for n := f.next + 1; n <= f.batch.last; n++ {
		f.hand(m, handover{N: n, Receipt: f.receipt, Ahead: true}, f.encode(n))
	}
}

func (f *feeder) hand(m *machine, h handover, layers [][]byte) {
	h.Ladder = f.ladderOf(h.N)
	if m.far != nil {
		f.postJSON(encoderAddr, m.addr(), postHandover, h) // that process can make the same layers
		return
	}
	submit := func(p *process, steady mesh.Time) {
		if m.index == f.asking {
			f.asked = p
		}
		p.submit(steady, h, layers, func(r ledger.Receipt, err error) {
			if !m.cut {
				f.hop(func() { f.hear(m, h.N, r, p.advice(), err) })
			} else if f.asked == p {
				f.asked = nil
			}
		})
	}
	if len(f.members) == 1 {
		m.deliver(submit)
	} else {
		f.hop(func() { m.deliver(submit) })
	}
}

// hear takes a member's answer about the n'th segment.
func (f *feeder) hear(from *machine, n int, r ledger.Receipt, advice ladder.Rates, err error) {
	f.heed(advice)
	switch f.answered = from; {
	case err == nil && n >= f.next:
		if f.batch.receipts[n] = r; n == f.next {
			f.asking = from.index
			f.collect()
		}
	case n != f.next:
	case n != f.batch.first: // it is sent again in its turn
		f.step()
	case errors.Is(err, ledger.ErrOverdue):
		f.advance(f.skipped + 1)
		f.step()
	case errors.Is(err, ledger.ErrInvalid), errors.Is(err, ledger.ErrConflict), errors.Is(err, ledger.ErrRival):
		f.fail(fmt.Errorf("the origin refused segment %d: %w", n, err))
	case from.index == f.asking:
		f.asking, f.doubt = (f.asking+1)%len(f.members), 0
		f.stepAt(f.now + retryAfter)
	}
}

// collect takes the batch's receipts in order, and waits a little for any that are still to come.
func (f *feeder) collect() {
	for f.batch.receipts[f.next].Seq != 0 {
		f.receipt = f.batch.receipts[f.next]
		f.advance(0)
	}
	if f.next <= f.batch.last {
		f.stepAt(f.now + ledger.BatchTime)
		return
	}
	if !f.batch.repeat {
		f.ahead = f.receipt.Ahead(f.receipt.Due-f.format.Delay+f.now-f.ready(f.next-1), f.next-f.batch.first, f.now-f.batch.sent)
	}
	f.step()
}

// lineOf returns the harness's own note of the segment that should be due nearest to a time.
func (f *feeder) lineOf(due mesh.Time) record.Segment {
	n := max(int((due-f.format.Delay-f.start+f.format.Segment/2)/f.format.Segment), 0)
	if n == f.next && f.layers != nil {
		return f.describe(n, f.layers)
	}
	return f.describe(n, f.encode(n))
}
