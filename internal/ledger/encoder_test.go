package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
)

// encoder keeps the rules of docs/developers/ingest.md.
type encoder struct {
	w       *world
	name    string
	stopped bool
	plain   bool          // it sends no optional header, and repeats each segment until it is answered
	stalled time.Duration // its feed is held up until then, and then comes whole
	line    time.Duration // how long each request takes to send
	source  string        // the name of its input's clock
	began   time.Duration // when its first picture came, if it says
	unaware bool          // it dates what was held up as if it had just been made
	stamps  bool          // it says when it sent each request, so the ingest adds the time on the way to its age
	target  int           // the member that it sends to

	made, skipped int
	queue, kept   []made
	attempt       int // answers to any other are ignored
	stride        int // how many to send ahead of the next
	busy          bool
	receipt       ledger.Receipt
	ahead         time.Duration // of the broadcast's clock over the world's, if it has a receipt
}

type made struct {
	index   int
	ready   time.Duration
	receipt ledger.Receipt
}

func video(feed string, index int) [][]byte {
	return [][]byte{fmt.Append(nil, feed, "/", index), []byte("more")}
}

// addEncoder starts one whose first segment is ready after a time.
func (w *world) addEncoder(first time.Duration) *encoder {
	e := &encoder{w: w, name: fmt.Sprint("feed", len(w.encoders))}
	w.encoders = append(w.encoders, e)
	var tick func()
	tick = func() {
		if !e.stopped {
			if w.after(w.format.Segment, tick); w.now < e.stalled {
				w.after(e.stalled-w.now, e.make)
			} else {
				e.make()
			}
		}
	}
	w.after(first, tick)
	return e
}

func (e *encoder) make() {
	if e.queue, e.made = append(e.queue, made{index: e.made, ready: e.w.now}), e.made+1; !e.busy {
		e.send(true)
	}
}

func (e *encoder) handover(m made) ledger.Handover {
	h := ledger.Handover{Feed: e.name, Index: fmt.Sprint(m.index), Layers: video(e.name, m.index), Age: e.w.now - m.ready, Skipped: e.skipped, Receipt: e.receipt}
	if e.receipt.Seq > 0 && !e.plain {
		h.Clock = e.w.now + e.ahead
	}
	h.Source = ledger.Source{Name: e.source, Ticks: (1<<33 + int64(m.index-12)*90_000) % (1 << 33)}
	if e.began > 0 {
		h.Source.Making = m.ready - e.began - time.Duration(m.index)*e.w.format.Segment
	}
	if e.unaware {
		h.Source.Making = e.w.format.Segment
	}
	if e.plain {
		h.Skipped = 0
	}
	return h
}

// ask makes one request. One that is not answered soon is made again of the next member, and may still be taken by the first.
func (e *encoder) ask(h ledger.Handover, then func(ledger.Receipt, error)) {
	w := e.w
	if line := e.line; line > 0 {
		h.Age, h.Clock = h.Age+line, 0
		w.after(line, func() {
			e.line = 0
			e.ask(h, then)
			e.line = line
		})
		return
	}
	e.attempt++
	n, attempt, sent := w.nodes[e.target%len(w.nodes)], e.attempt, w.now
	process, dialled := n.ledger, !w.cut[[2]string{e.name, n.cfg.Self}]
	finish := func(r ledger.Receipt, err error) {
		if e.attempt == attempt && !e.stopped {
			e.attempt++
			then(r, err)
		}
	}
	w.carry(link{from: e.name, to: n.cfg.Self}, func() {
		if n.ledger != process {
			return // its connection was to one that has died
		}
		n.call(func(now mesh.Time) {
			if e.stamps {
				h.Age += w.now - sent
			}
			n.ledger.Submit(now, h, func(r ledger.Receipt, err error) {
				if err == nil {
					w.audit.acknowledge(h, r)
				}
				w.after(0, func() {
					n.call(func(now mesh.Time) {
						told, _ := n.ledger.Now(now)
						w.carry(link{from: n.cfg.Self, to: e.name}, func() {
							if err == nil && e.attempt == attempt {
								e.ahead = bounds.Interval{Least: told - w.now, Most: told - sent}.Clamp(e.ahead)
							}
							finish(r, err)
						})
					})
				})
			})
		})
	})
	var probe func()
	deadline := w.now + ledger.LongestHold + sec
	probe = func() {
		if silent := !dialled || process == nil || n.ledger != process || w.now < n.thaws || w.cut[[2]string{n.cfg.Self, e.name}]; silent || w.now > deadline {
			finish(ledger.Receipt{}, errSilent)
		} else if e.attempt == attempt {
			w.after(200*ms, probe)
		}
	}
	w.after(200*ms, probe)
}

var errSilent = errors.New("no answer")

func (e *encoder) send(keeps bool) {
	w := e.w
	for len(e.queue) > 0 && !e.plain && w.now-e.queue[0].ready >= w.format.Delay {
		e.queue, e.skipped = e.queue[1:], e.skipped+1
	}
	e.kept = slices.DeleteFunc(e.kept, func(m made) bool { return w.now > m.ready+w.format.Delay+w.format.Segment })
	if e.busy = len(e.queue) > 0 && !e.stopped; !e.busy {
		return
	}
	h := e.handover(e.queue[0])
	h.Keeps = keeps && len(e.kept) > 0
	began := w.now
	e.sendAhead()
	e.ask(h, func(r ledger.Receipt, err error) {
		switch {
		case err == nil:
			if e.queue[0].receipt = r; !e.plain {
				e.stride = r.Ahead(w.now+e.ahead, 1, w.now-began)
			}
			e.receipt, e.skipped, e.kept, e.queue = r, 0, append(e.kept, e.queue[0]), e.queue[1:]
			e.send(true)
		case errors.Is(err, ledger.ErrOverdue), errors.Is(err, ledger.ErrCovered), errors.Is(err, ledger.ErrOffAir):
			e.queue, e.skipped = e.queue[1:], e.skipped+1
			e.send(true)
		case errors.Is(err, ledger.ErrMissing):
			e.restore(slices.Clone(e.kept))
		case errors.Is(err, ledger.ErrInvalid), errors.Is(err, ledger.ErrConflict):
			w.audit.fail("%s was refused for good: %v", e.name, err)
		case err == errSilent:
			e.target++
			e.send(true)
		default:
			if !errors.Is(err, ledger.ErrEarly) {
				e.target++
			}
			w.after(100*ms, func() { e.send(true) })
		}
	})
}

// sendAhead sends some of a backlog, in any order. It learns their receipts when it repeats them.
func (e *encoder) sendAhead() {
	w := e.w
	n := w.nodes[e.target%len(w.nodes)]
	for i, m := range e.queue[1:min(1+e.stride, len(e.queue))] {
		h, process := e.handover(m), n.ledger
		h.Ahead = true
		w.carry(link{e.name, n.cfg.Self, ledger.Lane(1 + i)}, func() {
			if n.ledger == process {
				n.call(func(now mesh.Time) {
					process.Submit(now, h, func(r ledger.Receipt, err error) {
						if err == nil {
							w.audit.acknowledge(h, r)
						}
					})
				})
			}
		})
	}
	e.stride = 0
}

func (e *encoder) restore(kept []made) {
	if len(kept) == 0 {
		e.send(false)
		return
	}
	h := e.handover(kept[0])
	h.Receipt, h.Again, h.Leftover = kept[0].receipt, true, true
	e.ask(h, func(ledger.Receipt, error) { e.restore(kept[1:]) })
}
