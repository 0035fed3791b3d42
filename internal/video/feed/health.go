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

func (s *Span) add(picture time.Duration) { s.Pictures, s.Time = s.Pictures+1, s.Time+picture }

// Meter keeps a feed's [Health], for any goroutine to read. The zero value works.
type Meter struct {
	mu     sync.Mutex
	health Health
	downAt time.Time // when it was last up, if it is no longer
}

// Health returns the totals so far.
func (m *Meter) Health() Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := m.health
	if !h.Up && !m.downAt.IsZero() {
		h.Stalled += time.Since(m.downAt)
	}
	return h
}

func (m *Meter) note(change func(*Health)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := m.health.Up
	if change(&m.health); was && !m.health.Up {
		m.downAt = time.Now()
	} else if !was && m.health.Up && !m.downAt.IsZero() {
		m.health.Stalled += time.Since(m.downAt)
	}
}
