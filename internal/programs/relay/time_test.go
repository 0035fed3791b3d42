package relay

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// introductions is a scene that keeps the last one sent.
type introductions struct {
	*scene
	last wire.Introduction
}

func (s *introductions) Send(_ mesh.Addr, f mesh.Frame) {
	if wire.KindOf(f) == wire.KindIntroduction {
		s.last.Decode(f)
	}
}

func TestARelayPassesOnAllOfItsDoubtAboutTheTime(t *testing.T) {
	const trip, spread = 200 * time.Millisecond, 500 * time.Millisecond
	s := &introductions{scene: newScene(1, 1)}
	s.parent = newParent(s, s.source, mesh.FirstViewer)
	s.follow(plan{places: 1, most: 1, layers: 1})
	s.source.clock = clock.Clock{}
	s.source.sent(s.now-trip, mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Nonce: 1}).Append(nil)})
	s.source.received(s.now, mesh.Tracker(0), mesh.Frame{Head: (&wire.Introduction{Nonce: 1, Clock: 7, Time: s.now, Spread: spread}).Append(nil)})
	s.say(100, &wire.Hello{Stream: s.tag})
	if s.last.Clock != 7 {
		t.Errorf("it names clock %d, and its tracker 7", s.last.Clock)
	}
	if m := s.last; m.Time > s.now || m.Time+m.Spread < s.now+trip+spread || m.Spread > trip+spread+5*time.Millisecond {
		t.Errorf("its bounds are %v and %v from its tracker's earlier one", m.Time-s.now, m.Time+m.Spread-s.now)
	}
}

func TestARelayPassesOnNoOldTimeOnceManifestsNameAnotherClock(t *testing.T) {
	show := script.Final()
	show.Format.Clock = 2
	s, m := newSource(show.Identity), show.Segment(show.First).Manifest
	now := m.Due - m.Format.Delay
	answer := func(name uint32, at mesh.Time) {
		s.sent(now, mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Nonce: 1}).Append(nil)})
		s.received(now, mesh.Tracker(0), mesh.Frame{Head: (&wire.Introduction{Nonce: 1, Clock: name, Time: at}).Append(nil)})
	}
	answer(1, now)
	s.shelve(now, m)
	answer(2, now+time.Second)
	if answer(1, now); s.clock.Name() != 2 || s.clock.Latest(now) < now+time.Second {
		t.Errorf("it went back to clock %d", s.clock.Name())
	}
}
