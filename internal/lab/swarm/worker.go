package swarm

import (
	"context"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/footprint"
	"layermesh/internal/lab/link"
)

const (
	// round is how often a worker runs its nodes. Most of what a node costs is
	// fetching it into the cache, which this does once for several packets. The
	// price is that each packet and timer is late by half a round, on average.
	round = 10 * time.Millisecond

	// maxInbox bounds the packets that wait for a worker that has fallen
	// behind. It is some seconds' worth, and older ones are of no use.
	maxInbox = 1 << 16
)

// worker runs some of a host's nodes on the real clock, one call at a time.
type worker struct {
	now func() time.Duration

	inboxMu   sync.Mutex
	inbox     []delivery
	packetLag histogram

	// mu is held for a round. Whoever takes it may touch the nodes.
	mu       sync.Mutex
	nodes    []emulate.Node
	wakes    []mesh.Time           // by node; close together, since each round reads them all
	memory   []footprint.Footprint // by node
	mail     [][]link.Packet       // by node: those that have yet to arrive, in the order posted
	spare    []delivery
	surveyor *footprint.Surveyor
	timerLag histogram
}

// delivery is a packet for one of the worker's nodes.
type delivery struct {
	link.Packet
	node int
}

func newWorker(now func() time.Duration) *worker {
	return &worker{now: now, surveyor: footprint.NewSurveyor()}
}

// add takes on a node, and returns its number. The caller holds mu, or the
// worker is not yet running.
func (w *worker) add(n emulate.Node) int {
	w.nodes, w.wakes, w.mail = append(w.nodes, n), append(w.wakes, n.NextWake()), append(w.mail, nil)
	w.memory = append(w.memory, footprint.Footprint{})
	return len(w.nodes) - 1
}

// post leaves a packet to be delivered at its time. Any goroutine may call it.
func (w *worker) post(node int, p *link.Packet) {
	late := w.now() - p.At
	w.inboxMu.Lock()
	defer w.inboxMu.Unlock()
	w.packetLag.add(late)
	if len(w.inbox) < maxInbox {
		w.inbox = append(w.inbox, delivery{*p, node})
	}
}

// takeLags moves the counts since the last call into l.
func (w *worker) takeLags(l *lags) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inboxMu.Lock()
	defer w.inboxMu.Unlock()
	l.merge(&lags{w.timerLag, w.packetLag})
	w.timerLag, w.packetLag = histogram{}, histogram{}
}

func (w *worker) run(ctx context.Context) {
	every(ctx, round, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sortInbox()
		now := w.now()
		for i := range w.nodes {
			if w.wakes[i] <= now || slices.ContainsFunc(w.mail[i], func(p link.Packet) bool { return p.At <= now }) {
				now = w.now()
				w.visit(now, i)
			}
		}
	})
}

func (w *worker) sortInbox() {
	w.inboxMu.Lock()
	w.inbox, w.spare = w.spare, w.inbox
	w.inboxMu.Unlock()
	for i := range w.spare {
		d := &w.spare[i]
		w.mail[d.node] = append(w.mail[d.node], d.Packet)
	}
	clear(w.spare) // lets go of the blocks
	w.spare = w.spare[:0]
}

// visit does all that is due for one node while it is in the cache, so a worker
// that falls behind gets cheaper. No packet is ever early.
func (w *worker) visit(now mesh.Time, i int) {
	w.memory[i].Prefetch()
	n, mail, waiting := w.nodes[i], w.mail[i], 0
	for j := range mail {
		if mail[j].At <= now {
			n.Arrive(now, &mail[j])
		} else {
			mail[waiting] = mail[j]
			waiting++
		}
	}
	clear(mail[waiting:])
	w.mail[i] = mail[:waiting]
	if at := w.wakes[i]; at <= now {
		w.timerLag.add(now - at)
	}
	if n.NextWake() <= now {
		n.Wake(now)
	}
	w.wakes[i] = n.NextWake()
	w.surveyor.Update(n, &w.memory[i])
}

// every calls f at a steady pace, skipping the turns that it is too slow for.
func every(ctx context.Context, period time.Duration, f func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}
