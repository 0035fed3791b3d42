package rtc

import (
	"container/heap"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
	"layermesh/internal/network/udp"
)

const (
	// slack is how long a link's deadline is put off, or at most twice that. Most are then met by a flush that had another cause.
	slack = 10 * time.Millisecond
	// Sealing and sending are about half of a server's work. So it has a writer for each writerUpload, if it has
	// the cores. The reader and the loop could keep no more than mostWriters busy.
	writerUpload = 500 * mesh.Mbps
	mostWriters  = 3
)

// steady returns the time by which links go. It is cheaper to read than the loop's.
func steady() mesh.Time { return node.Awake() }

// writer sends the packets of many links, in batches. If a socket has only one, its reader does that itself after each
// batch that it has read. For what is sent at other times, and for deadlines, the writer has a goroutine each.
type writer struct {
	batch *udp.Batch
	nudge chan struct{}

	mu     sync.Mutex
	wanted []*link
	held   bool // the reader is about to flush

	flushing sync.Mutex
	spare    []*link
	due      agenda
	timer    node.Alarm
	alarm    mesh.Time // when it rings
	driven   bool      // the reader flushes on every beat, so it is not set
}

// place is the writer's part of a link.
type place struct {
	wanted bool      // guarded by writer.mu
	next   mesh.Time // by writer.flushing, as is rank
	rank   int       // in the agenda, from 1
}

func newWriter(batch *udp.Batch) *writer {
	return &writer{batch: batch, nudge: make(chan struct{}, 1), timer: node.NewAlarm(), alarm: mesh.Never}
}

// run returns when closed is.
func (w *writer) run(closed <-chan struct{}) {
	defer w.timer.Close()
	go func() {
		for w.timer.Wait() {
			w.flushing.Lock()
			w.alarm = mesh.Never
			w.flush()
			w.flushing.Unlock()
		}
	}()
	for {
		select {
		case <-w.nudge:
			w.flushing.Lock()
			w.flush()
			w.flushing.Unlock()
		case <-closed:
			return
		}
	}
}

// want has a link written soon.
func (w *writer) want(l *link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !l.wanted {
		if l.wanted, w.wanted = true, append(w.wanted, l); !w.held {
			offerTo(w.nudge, struct{}{})
		}
	}
}

// hold keeps back what is sent, until release.
func (w *writer) hold(held bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = held
}

func (w *writer) release() {
	if w.hold(false); !w.flushing.TryLock() {
		offerTo(w.nudge, struct{}{})
		return
	}
	defer w.flushing.Unlock()
	w.flush()
}

// drive says whether the reader is to meet the deadlines.
func (w *writer) drive(driven bool) {
	w.flushing.Lock()
	defer w.flushing.Unlock()
	w.driven = driven
	w.flush()
}

// flush needs flushing.
func (w *writer) flush() {
	w.mu.Lock()
	w.wanted, w.spare = w.spare[:0], w.wanted
	for _, l := range w.spare {
		l.wanted = false
	}
	w.mu.Unlock()

	now := steady()
	for _, l := range w.spare {
		w.write(now, l)
	}
	for len(w.due) > 0 && w.due[0].next <= now {
		w.write(now, w.due[0])
	}
	clear(w.spare)
	w.batch.Flush()

	// Setting the alarm is far cheaper than a needless wake-up, but not free. So one that is too early is moved only when it is near.
	if len(w.due) > 0 && !w.driven {
		if next := w.due[0].next + slack; next+slack < w.alarm || w.alarm < min(next-slack, now+slack) {
			w.alarm = next
			w.timer.Set(next - now)
		}
	}
}

func (w *writer) write(now mesh.Time, l *link) {
	for l.next = l.write(now); w.batch.Full(); l.next = l.write(now) {
		w.batch.Flush() // which may wait, and so must not hold the link, or the loop would wait too
	}
	switch {
	case l.rank == 0 && l.next != mesh.Never:
		heap.Push(&w.due, l)
	case l.rank == 0:
	case l.next == mesh.Never:
		heap.Remove(&w.due, l.rank-1)
	default:
		heap.Fix(&w.due, l.rank-1)
	}
}

// agenda is a heap of links by deadline.
type agenda []*link

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].next < a[j].next }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].rank, a[j].rank = i+1, j+1
}

func (a *agenda) Push(l any) {
	*a = append(*a, l.(*link))
	l.(*link).rank = len(*a)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	l := (*a)[last]
	(*a)[last], *a, l.rank = nil, (*a)[:last], 0
	return l
}
