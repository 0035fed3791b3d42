//go:build js

package main

import (
	"syscall/js"
	"time"
	"unsafe"

	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// These are player/exchange.js, which is called with numbers alone.

//go:wasmimport exchange send
//go:noescape
func send(id, lane int32, msg unsafe.Pointer, length int32)

//go:wasmimport exchange buffered
func buffered(id, lane int32) int32

// ring sets a timer, in place of any with that number.
//
//go:wasmimport exchange ring
func ring(id, ms int32)

// forget drops a pipe or a timer.
//
//go:wasmimport exchange forget
func forget(id int32)

// peek describes the next event, if there is one.
//
//go:wasmimport exchange peek
//go:noescape
func peek(e unsafe.Pointer) bool

// take removes it, and copies its bytes unless there is no room for any.
//
//go:wasmimport exchange take
//go:noescape
func take(to unsafe.Pointer, length int32)

// hold says whether the messages of neighbours are to wait for some other event.
//
//go:wasmimport exchange hold
func hold(on bool)

// event is something that has happened to a pipe or a timer.
type event struct {
	id, kind, length int32
	complete         int32 // 1 if a description is
	waited           int32 // microseconds
}

// The kinds of event, as pipes.js numbers them. A message's is its lane, and closed is a pipe's last. A timer has only opened.
const (
	described = iota + transport.Bulk + 1
	opened
	closed
)

// These serve all of a page's stacks. It has one thread, so they need no lock.
var (
	listeners = map[int32]*transport.Events{} // of pipes and timers
	lastID    int32
	inHand    event
	beating   int // how many stacks are on the long beat
)

func init() {
	node.UseTimers(func(f func()) node.Timer { return newTimer(f) })
	host.Call("answerTo", js.FuncOf(func(js.Value, []js.Value) any { drain(); return nil }))
}

// drain takes all the events that are waiting. Nothing that it calls may wait for the page.
//
//go:wasmexport drain
func drain() {
	for peek(unsafe.Pointer(&inHand)) {
		e := inHand
		if e.length > transport.MaxMessage {
			take(nil, 0)
			continue
		}
		data := make([]byte, e.length)
		take(unsafe.Pointer(unsafe.SliceData(data)), e.length)
		if ev := listeners[e.id]; ev != nil {
			deliver(ev, e, data)
		}
	}
}

// listen returns a new number for a pipe or a timer.
func listen(ev *transport.Events) int32 {
	lastID++
	listeners[lastID] = ev
	return lastID
}

func release(id int32) {
	delete(listeners, id)
	forget(id)
}

func deliver(ev *transport.Events, e event, data []byte) {
	switch kind := transport.Lane(e.kind); kind {
	case described:
		if d, ok := transport.ParseSDP(string(data)); ok {
			ev.Described(d, e.complete == 1)
		}
	case opened:
		ev.Opened()
	case closed:
		release(e.id)
		ev.Closed()
	default:
		ev.Message(kind, data)
	}
}

// timer implements [node.Timer].
type timer int32

func newTimer(f func()) timer { return timer(listen(&transport.Events{Opened: f})) }

func (t timer) Set(d time.Duration) { ring(int32(t), int32((d+time.Millisecond-1)/time.Millisecond)) }

func (t timer) Close() { release(int32(t)) }

// Batch implements [transport.Batcher].
func (s stack) Batch(beat func() time.Duration) {
	if *s.batched {
		return
	}
	var t timer
	t = newTimer(func() {
		began := node.Awake()
		if period := beat(); period > 0 {
			t.Set(began + period - time.Millisecond - node.Awake()) // a page's timers are about that late
		} else {
			*s.batched, beating = false, beating-1
			t.Close()
		}
		hold(beating > 0)
	})
	*s.batched, beating = true, beating+1
	t.Set(0)
}

// Waited implements [transport.Batcher].
func (stack) Waited() time.Duration { return time.Duration(inHand.waited) * time.Microsecond }
