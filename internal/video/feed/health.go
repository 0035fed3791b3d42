package feed

import (
	"sync"
	"time"
)

// Health has the totals of what has been wrong with a feed. They are those that the origin is told: see ingest.Health.
type Health struct{ Dropped, Repeated, Stalled, Silent time.Duration }

// Meter keeps a feed's [Health], for any goroutine to read. The zero value works.
type Meter struct {
	mu     sync.Mutex
	health Health
	last   time.Time // when a frame was made
}

// Health returns the totals so far.
func (m *Meter) Health() Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now()
}

// now takes no account of a wait that the backlog can make up for, or of that for the first frame.
func (m *Meter) now() Health {
	h := m.health
	if wait := time.Since(m.last); wait >= backlogSeconds*time.Second && !m.last.IsZero() {
		h.Stalled += wait
	}
	return h
}

// add counts a frame of some length. One that is late has put the feed that much behind, which is this machine's doing if the source was at hand.
func (m *Meter) add(length time.Duration, repeated, silent bool, dropped int, late time.Duration, atHand bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h, lengthIf := m.now(), map[bool]time.Duration{true: length}
	if counted := h != m.health; !counted && atHand {
		h.Dropped += late
	} else if !counted {
		h.Stalled += late
	}
	h.Dropped += time.Duration(dropped) * length
	h.Repeated += lengthIf[repeated]
	h.Silent += lengthIf[silent]
	m.health, m.last = h, time.Now()
}
