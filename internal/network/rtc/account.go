package rtc

// ICE, DTLS and SCTP answer and keep whatever the far end calls for. Each connection has an account of that,
// and all of a stack's draw on one budget, which in a shortage is shared by source.

import (
	"sync"
	"sync/atomic"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

const (
	// What a node chooses to send always leaves. The rest is handshakes, acknowledgements, resends and answers, which
	// the far end can call for, and which must be earned. A connection earns as much again as
	// the node sends on it, and a part of what arrives: a lossy path needs a tenth.
	arrivalsPart = 8
	// What may be saved up by arrivals, and by sending. While a path is cut, all that is in flight is sent again at each
	// timeout, and a resend that cannot be afforded once it is back waits seconds for the next.
	mostByArrivals = 128 << 10
	mostBySending  = 2 << 20
	// One that has run out is granted more, enough for a handshake, if its source is within its share. Grants may
	// take a part of the upload, and at least ten a second. A hundred may be saved up, for a rush.
	grant         = 2560
	unearnedPart  = 16
	leastUnearned = 10 * grant
	leastSaved    = 100 * grant

	// mostHeld is all that an honest connection could have waiting, in both directions.
	mostHeld = 6 << 20
	// mostHeldByAll is a second of a gigabit.
	mostHeldByAll = 128 << 20
)

// budget is what all the connections of a stack may send unearned, and hold.
type budget struct {
	rate   float64 // bytes a second
	resent atomic.Int64

	mu       sync.Mutex
	unearned fair.Bucket
	held     int
	holders  map[*account]struct{}
}

// account is one connection's part of a budget.
type account struct {
	budget  *budget
	dialled bool   // by this node, so that its handshake is of its own choosing
	end     func() // ends the connection, and may not block

	// Guarded by budget.mu.
	source mesh.Source // 0 until ICE has found the far end
	credit int
	held   int
	closed bool
}

func newBudget(upload float64) *budget {
	b := &budget{holders: map[*account]struct{}{}}
	b.setUpload(upload)
	return b
}

func (b *budget) setUpload(upload float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rate = max(upload/unearnedPart, leastUnearned)
}

func (b *budget) open(dialled bool, end func()) *account {
	a := &account{budget: b, dialled: dialled, end: end}
	if dialled {
		a.credit = 2 * grant
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holders[a] = struct{}{}
	return a
}

func (a *account) close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.budget.remove(a)
}

func (b *budget) remove(a *account) {
	delete(b.holders, a)
	b.held, a.held, a.closed = b.held-a.held, 0, true
}

func (a *account) locate(source mesh.Source) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.source = source
}

// located returns the far end's source, or 0.
func (a *account) located() mesh.Source {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	return a.source
}

func (a *account) earn(bytes, most int) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.credit = max(a.credit, min(a.credit+bytes, most))
}

// afford reports whether a packet that the node did not choose to send may leave.
func (a *account) afford(bytes int) bool {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.credit < bytes {
		if !b.unearned.Spend(node.Now(), a.source, grant, b.rate, max(2*b.rate, leastSaved)) {
			return false
		}
		a.credit += grant
	}
	a.credit -= bytes
	return true
}

// hold sets the memory that is put down to the connection. It ends any connection that may not go on.
func (a *account) hold(bytes int) {
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.closed {
		return
	}
	if a.held, b.held = bytes, b.held+bytes-a.held; bytes > mostHeld {
		b.remove(a)
		a.end()
	}
	for b.held > mostHeldByAll {
		worst := b.worst()
		b.remove(worst)
		worst.end()
	}
}

// worst returns the connection that holds most, of the source that holds most.
func (b *budget) worst() (worst *account) {
	held := map[mesh.Source]int{}
	for a := range b.holders {
		held[a.source] += a.held
	}
	for a := range b.holders {
		if worst == nil || held[a.source] > held[worst.source] || a.source == worst.source && a.held > worst.held {
			worst = a
		}
	}
	return worst
}
