package lone

import (
	"testing"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

func TestAReplicasBoundsHoldTheOriginsTime(t *testing.T) {
	const ms = time.Millisecond
	now, ahead := 1000*time.Hour, time.Hour
	m := New(now, tracker.Config{}, nil, node.Rand())
	// Each pong takes so long to reach the origin, and the next ping so long to come back.
	pings := func(n int, there, back time.Duration) {
		for range n {
			now += time.Second + there + back
			m.Ping(now, transport.Ping{Time: now - back + ahead, Since: now - back - there})
		}
	}
	want := func(when string, widest time.Duration) {
		t.Helper()
		if earliest, latest := m.Time(now); earliest > now+ahead || latest < now+ahead || latest-earliest > widest {
			t.Errorf("%s, its bounds are %v and %v from the truth", when, earliest-now-ahead, latest-now-ahead)
		}
	}
	if m.Ping(now, transport.Ping{Time: now + ahead}); m.clock.Known() {
		t.Error("it goes by a ping that may have taken any time")
	}
	pings(1, 20*ms, 20*ms)
	want("at first", 45*ms)
	pings(30, 20*ms, 1500*ms)
	want("behind a queue in the origin's uplink", 60*ms)
	pings(2, 3000*ms, 20*ms)
	want("after two stalls", 65*ms)
	now += time.Hour
	want("after an hour alone", 800*ms)

	pings(1, 20*ms, 20*ms)
	ahead -= time.Second
	m.Ping(now, transport.Ping{Time: now + ahead})
	pings(1, 1500*ms, 20*ms)
	want("after the origin came back on another clock", 1525*ms)
}

// An origin that takes another name keeps its socket, and its clock may have moved by less than a round trip.
func TestBoundsOnOneClockAreNotGivenForAnother(t *testing.T) {
	const now, trip, lost = time.Hour, 400 * time.Millisecond, 300 * time.Millisecond
	m := New(now, tracker.Config{}, nil, node.Rand())
	m.Ping(now, transport.Ping{Time: now, Since: now - trip, Clock: 1})
	later := now + time.Second
	m.Ping(later, transport.Ping{Time: later - lost, Since: later - trip, Clock: 2})
	if earliest, _ := m.Time(later); m.name != 2 || earliest > later-lost {
		t.Errorf("it names clock %d, and is sure that it is %v later than it is", m.name, earliest-later+lost)
	}
}
