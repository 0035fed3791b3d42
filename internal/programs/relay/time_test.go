package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/status"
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

// putOut returns a queued viewer that had its place long enough for a manifest, but not for a picture.
func putOut(t *testing.T) (*crowd, *guest) {
	c := newCrowd(1, 2, 100)
	c.seat(1)
	g := c.join()
	g.download = format.Rate(1) / 5
	c.pass(3 * time.Second)
	c.said *= 0.6
	if c.pass(20 * time.Second); g.state != mesh.Queued || len(g.layers) > 0 {
		t.Fatal("it played", g.layers, "and is", g.state)
	}
	return c, g
}

// Having been frozen, it may read a Hello before the manifests that have come meanwhile.
func TestARelayThatIsBehindTellsNobodyOfAPause(t *testing.T) {
	for _, paused := range []bool{false, true} {
		c, g := putOut(t)
		g.said = nil
		c.outage, c.paused, c.alone = true, paused, true
		c.pass(2500 * time.Millisecond)
		c.Receive(c.now, g.addr, mesh.Frame{Head: (&wire.Hello{Stream: c.tag}).Append(nil)})
		c.pass(time.Second)
		c.outage = false
		if c.pass(5 * time.Second); slices.Contains(g.said, status.Paused) != paused {
			t.Errorf("paused %v: the viewer said %v", paused, g.said)
		}
	}
}

// This relay is far behind the origin, so its bounds are wide just before each manifest.
func TestARelaysTimeAloneIsEnoughToPlayBy(t *testing.T) {
	c := newCrowd(1, 20, 100)
	c.alone = true
	for range 10 {
		c.join()
		c.pass(1100 * time.Millisecond)
	}
	c.pass(30 * time.Second)
	lostNothing(t, "at the end", c.viewers)
}

func TestAViewerInARelaysQueueKeepsToOneReason(t *testing.T) {
	c, g := putOut(t)
	g.said = nil
	if c.pass(20 * time.Second); len(g.said) > 0 {
		t.Error("with nothing changed, the viewer said", g.said)
	}
}

func TestAViewerInTheQueueOfARelayThatIsGoneSaysSo(t *testing.T) {
	c, g := putOut(t)
	g.said, g.severed, c.alone = nil, true, true
	if c.pass(format.Delay + format.Segment); !slices.Equal(g.said, []status.Reason{status.NoSignal}) {
		t.Error("it said", g.said)
	}
}
