package feed

import (
	"sync"
	"time"
)

// Health says how whole a feed is. All but Up are totals since the encoder started.
type Health struct {
	Up       bool // pictures are coming
	Made     Span // all that was given to the encoder, or dropped on the way there
	Dropped  Span // left out, because this machine was short of CPU
	Repeated Span // the last picture stood in for others that the source lost
	Silent   Span // made with no sound at all from the source, which is not the same as quiet
	// Stalled is how long nothing was made, after the feed had first been up, because the source was down or late.
	Stalled time.Duration
	// Slow is the same for a source that was there to be read, but could not be decoded in time for want of CPU.
	Slow time.Duration
}

// Span is some of a feed.
type Span struct {
	Pictures int64
	Time     time.Duration
}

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

// now takes no account of a wait that the backlog can make up for.
func (m *Meter) now() Health {
	h, wait := m.health, time.Since(m.last)
	if h.Up = wait < backlogSeconds*time.Second; !h.Up && !m.last.IsZero() {
		h.Stalled += wait
	}
	return h
}

// add counts a frame of some length. One that is late has put the feed that much behind, which is this machine's doing if the source was at hand.
func (m *Meter) add(length time.Duration, repeated, silent bool, dropped int, late time.Duration, atHand bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h, one := &m.health, map[bool]int{true: 1}
	if *h = m.now(); h.Up { // or the wait has been counted
		*map[bool]*time.Duration{true: &h.Slow, false: &h.Stalled}[atHand] += late
	}
	for s, n := range map[*Span]int{&h.Made: 1, &h.Dropped: dropped, &h.Repeated: one[repeated], &h.Silent: one[silent]} {
		s.Pictures, s.Time = s.Pictures+int64(n), s.Time+time.Duration(n)*length
	}
	m.last = time.Now()
}
