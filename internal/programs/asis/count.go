package asis

// The origin counts two copies of each file that it signs, for every encoder. All else that is fetched, the encoder must tell it of.

import (
	"slices"
	"time"

	"layermesh/internal/ledger/ingest"
)

// answeredWithin is how long after it is due a file may yet be acknowledged, as when a group changes its leader.
const answeredWithin = 5 * time.Second

// handed is a file that has been given to a feed, and that the origin has not been seen to count.
type handed struct {
	extras string
	bytes  int64
	until  time.Time
}

// hand sets a file's two copies aside. Its caller has the lock.
func (t *track) hand(l locked) {
	until := time.Now().Add(time.Duration(t.taken.DelayMs)*time.Millisecond + answeredWithin)
	h := handed{l.extras, 2 * int64(len(l.data)), until}
	t.handed = append(t.handed, h)
	t.budget.Bytes.Add(-h.bytes)
}

// signed forgets a file that the origin has signed, for this encoder or another.
func (t *track) signed(s ingest.Segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handed = slices.DeleteFunc(t.handed, func(h handed) bool { return h.extras == s.File })
}

// takeUnsigned returns the bytes that have been fetched in vain since it was last called.
func (t *track) takeUnsigned() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	sum := t.unsigned.Swap(0)
	for len(t.handed) > 0 && time.Now().After(t.handed[0].until) {
		sum += t.handed[0].bytes
		t.handed = t.handed[1:]
	}
	return sum
}
