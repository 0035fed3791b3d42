package parents_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheWayDownIsRememberedThroughNewParentsOnlyIfTheyAreSlowToo(t *testing.T) {
	const trip, queue = 600 * time.Millisecond, 1500 * time.Millisecond
	for _, lasting := range []time.Duration{queue, 0} {
		table, at := parents.New(), script.Start
		advertise := func(late time.Duration, some ...int) {
			for _, i := range some {
				table.At(i).Hear(at)
				table.At(i).Advertised(at, &wire.Advert{Sent: wire.StampAt(at - late)})
			}
		}
		add := func(addr mesh.Addr) int { return table.Add(at, addr, 0) }
		old := []int{add(script.Ann), add(script.Bob)}
		at += trip
		advertise(0, old...)
		advertise(queue, old...)

		fresh := []int{add(script.Cat), add(script.Dan)}
		at += trip + lasting
		advertise(lasting, fresh...)
		table.Remove(old[0])
		if table.Remove(old[1]); table.Queue() != lasting {
			t.Errorf("it takes a way down of %v for %v", lasting, table.Queue())
		}
		if advertise(0, fresh...); table.Queue() != 0 {
			t.Errorf("once that has gone, it takes it for %v", table.Queue())
		}
	}
}

// A queue on the way down adds as much to the round trip as to the frame's delay.
func TestOnlyADelayThatTheRoundTripDoesNotShowIsTakenForLostTime(t *testing.T) {
	for story, c := range map[string]struct {
		prompt     int // answers before, which took 300 ms
		late, trip time.Duration
		lost       bool
	}{
		"lost time":                         {40, 200 * ms, 300 * ms, true},
		"a queue":                           {40, 200 * ms, 500 * ms, false},
		"a queue, and a little less wait":   {40, 200 * ms, 420 * ms, false},
		"a short queue, and much less wait": {40, 50 * ms, 150 * ms, false},
		"too few round trips to know them":  {5, 200 * ms, 300 * ms, false},
	} {
		q := table("1").At(0)
		sent := func(late time.Duration) wire.Stamp { return -wire.StampAt(late) } // its advert was stamped 0
		for range c.prompt {
			q.Answer(now, now-300*ms, sent(0))
		}
		if q.Answer(now, now-c.trip, sent(c.late)); (q.Late(now, sent(c.late)) == 0) != c.lost {
			t.Errorf("after %s, a frame seems %v late", story, q.Late(now, sent(c.late)))
		}
	}
}

func TestBusyParentsThatComeAndGoDoNotAddUpToAQueue(t *testing.T) {
	table, at, dice := parents.New(), script.Start, script.Rand(1, 2)
	advertise := func(i int, late time.Duration) {
		table.At(i).Advertised(at, &wire.Advert{Sent: wire.StampAt(at - late)})
	}
	for n := range 200 {
		if n >= 16 {
			table.Remove(n % 16)
		}
		i := table.Add(at, script.Crowd+mesh.Addr(n), 0)
		at += time.Duration(50+10*n) * ms // each is further away, which a queue would look like too
		advertise(i, 20*ms)
		for k := range table.All() {
			advertise(k, time.Duration(dice.IntN(50))*ms)
		}
	}
	if table.Queue() > 50*ms {
		t.Errorf("it takes queues of under 50 ms at its parents for one of %v of its own", table.Queue())
	}
}
