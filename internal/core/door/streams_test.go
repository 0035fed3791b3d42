package door

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// twoStreams has a rush on one, and from its tenth second, callers for another. It returns the longest that each one's waited.
func twoStreams(shared bool, rate float64) (st *street, longest [2]time.Duration) {
	const second = 1 << 30
	st = newStreet(Config{})
	if shared {
		st.streamOf = func(from mesh.Source) uint64 { return uint64(from / second) }
	}
	st.send(0, 40*s, 3*directCapacity, apart)
	st.send(10*s, 40*s, rate, func(i int) caller { return caller{source: mesh.Source(second + i)} })
	came := map[mesh.Source]mesh.Time{}
	for _, c := range st.agenda {
		came[c.source] = c.at
	}
	st.admitted = func(c caller) { longest[c.source/second] = max(longest[c.source/second], c.at-came[c.source]) }
	st.runDirect()
	return st, longest
}

func TestARushOnOneStreamKeepsNoneOfAnothersViewersWaiting(t *testing.T) {
	for _, part := range []float64{0.02, 0.3} {
		_, without := twoStreams(false, part*directCapacity)
		st, with := twoStreams(true, part*directCapacity)
		t.Logf("at %v of the door's rate, the longest waits are %v, and were %v; %d were refused at their turn", part, with, without, st.misled)
		// The crowd's turns have been given out, so each of the others takes one visit's time from it, and may put one off.
		others := 30 * part * directCapacity
		if without[1] < time.Minute || with[1] > LeastGain || with[0] > without[0]+2*time.Duration(others/directCapacity*float64(s)) || st.misled > int(others) {
			t.Error("that is not fair")
		}
	}
}

func TestACrowdDoesNotJumpItsOwnQueue(t *testing.T) {
	_, without := twoStreams(false, 0)
	if st, with := twoStreams(true, 0); with != without {
		t.Errorf("the longest wait is %v, and was %v: %+v", with[0], without[0], st.Counts())
	}
}
