package replica

import (
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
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

// unheard returns what an answer says, so long after the origin's last ping. Its socket closed after a time, if that is less.
func unheard(t *testing.T, closed, silence time.Duration) time.Duration {
	s, show := script.NewScene(t), script.Final()
	m := machine{Tracker: tracker.New(s.Now, tracker.Config{Stream: show.Identity, Replica: true}, s, s.Rand), log: slog.New(slog.DiscardHandler)}
	if m.ping(s.Now, transport.Ping{Time: s.Now, Since: s.Now - time.Millisecond}); closed < silence {
		m.ended(s.Now + closed)
	}
	m.Receive(s.Now+silence, script.Eve, mesh.Frame{Head: (&wire.Hello{Stream: show.Identity.Tag()}).Append(nil)})
	return script.Heard[*wire.Introduction](s, script.Eve)[0].Unheard
}

func TestAnAnswerSaysForHowLongTheOriginHasNotBeenHeardUnlessItHungUp(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, 20 * time.Second, time.Hour} {
		if cut, dead := unheard(t, 10*time.Second, silence), unheard(t, 900*time.Millisecond, silence); cut != min(silence, wire.LongestUnheard) || dead != 0 {
			t.Errorf("after %v it says %v of an origin that is cut off, and %v of one that has died", silence, cut, dead)
		}
	}
}

// It hung up as it died, and has been started again where the tracker cannot hear it.
func TestATrackerDoesNotVouchForAPauseOfAnOriginThatRestartedBehindACut(t *testing.T) {
	if known.Bug(t, "time-15", `its news is fresh`) {
		return
	}
	if unheard(t, 900*time.Millisecond, time.Minute) == 0 {
		t.Error("it says that its news is fresh")
	}
}
