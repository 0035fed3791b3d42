package parents_test

import (
	"testing"
	"time"

	"layermesh/internal/core/wire"
)

func TestOnlyASteadyDelayIsTakenForALongerPath(t *testing.T) {
	for name, c := range map[string]struct{ late, swing, wantLonger time.Duration }{
		"a longer path":                {500 * ms, 0, 500 * ms},
		"a queue that rises and falls": {500 * ms, 100 * ms, 0},
		"the queue of a full window":   {170 * ms, 0, 0},
	} {
		q := table("1").At(0)
		before := q.RTT()
		for i := range time.Duration(20) {
			sent := now + i*500*ms
			q.Advertised(sent+c.late+i%2*c.swing+time.Duration(wire.StampAt(now))*ms, &wire.Advert{Sent: wire.StampAt(sent)})
		}
		if longer := q.RTT() - before; longer != c.wantLonger {
			t.Errorf("after %s, the round trip is %v longer", name, longer)
		}
	}
}

func TestTheTimeThatAFrameLayUnreadIsNoPartOfItsDelay(t *testing.T) {
	q := table("1").At(0) // whose first advert was stamped 0, and came now
	q.Kept(12 * ms)
	if late := q.Late(now+30*ms, 0); late != 18*ms {
		t.Errorf("a slice is %v late", late)
	}
	if late, _ := q.Advertised(now+30*ms, &wire.Advert{}); late != 18*ms {
		t.Errorf("an advert is %v late", late)
	}
}
