package replica

import (
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// An origin that takes another name keeps its socket, and its clock may have moved by less than a round trip.
func TestBoundsOnOneClockAreNotGivenForAnother(t *testing.T) {
	const now, trip, lost = time.Hour, 400 * time.Millisecond, 300 * time.Millisecond
	m := machine{Tracker: tracker.New(now, tracker.Config{Replica: true}, nil, node.Rand()), log: slog.New(slog.DiscardHandler)}
	m.ping(now, transport.Ping{Time: now, Since: now - trip, Clock: 1})
	later := now + time.Second
	m.ping(later, transport.Ping{Time: later - lost, Since: later - trip, Clock: 2})
	if earliest, _ := m.time(later); m.name != 2 || earliest > later-lost {
		t.Errorf("it names clock %d, and is sure that it is %v later than it is", m.name, earliest-later+lost)
	}
}
