package source

import (
	"sync"
	"time"
)

const (
	// leastSkew is more than the jitter of a camera's reports, and less than anyone notices.
	leastSkew = 40 * time.Millisecond
	// mostSkew is how far apart a camera may send a picture and its sound. Reports that put them further apart are of unrelated clocks.
	mostSkew = 5 * time.Second
)

// lipSync puts a camera's sound on its pictures' clock. In RTP each track has a clock of its own, and only the sender's reports
// say what time of day each has reached (RFC 3550, 6.4.1). Until both have come, the tracks are taken to have been made as they arrive.
type lipSync struct {
	mu    sync.Mutex    // over UDP, each track has a goroutine
	last  time.Duration // the latest picture's time
	made  time.Time     // when that was, if it has been reported
	shift time.Duration // of the sound
}

// picture takes one's time, and when it was made if that is known.
func (l *lipSync) picture(at time.Duration, made time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last, l.made = at, made
}

// sound takes the same of a packet of sound, and returns its time by the pictures' clock.
func (l *lipSync) sound(at time.Duration, made time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	after := made.Sub(l.made)
	isKnown := !made.IsZero() && !l.made.IsZero() && after.Abs() <= mostSkew
	if shift := l.last + after - at; isKnown && (shift-l.shift).Abs() > leastSkew {
		l.shift = shift
	}
	return at + l.shift
}
