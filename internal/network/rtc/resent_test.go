package rtc

import (
	"testing"
	"time"
)

func TestResendsAreCountedApartFromWhatTheFarEndCallsFor(t *testing.T) {
	const size = 4400
	w := newWorld(t)
	p, ann, bob := newPath(t, w, 0)
	ann.meet(bob, w.tracker.addr)
	p.loss.Store(100)
	ann.send(bob.addr, block(size))
	for limit := time.Now().Add(time.Minute); ann.stack.Resent() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("nothing was counted as resent")
		}
	}
	p.loss.Store(0)
	bob.want("frame", ann.addr)
	if resent := ann.stack.Resent(); ann.stack.Sent()-resent < size {
		t.Errorf("of %d bytes, %d were counted as resent", ann.stack.Sent(), resent)
	}
}
