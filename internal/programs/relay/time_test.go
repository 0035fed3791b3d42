package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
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
	s.source.clock.ObserveRange(mesh.Tracker(0), s.now-trip, s.now, 7, s.now, s.now+spread)
	s.say(100, &wire.Hello{Stream: s.tag})
	if s.last.Clock != 7 {
		t.Errorf("it names clock %d, and its tracker 7", s.last.Clock)
	}
	if m := s.last; m.Time > s.now || m.Time+m.Spread < s.now+trip+spread || m.Spread > trip+spread+5*time.Millisecond {
		t.Errorf("its bounds are %v and %v from its tracker's earlier one", m.Time-s.now, m.Time+m.Spread-s.now)
	}
}

func TestARelayPassesOnNoTimeThatAManifestHasShownToBeWrong(t *testing.T) {
	s := &introductions{scene: newScene(1, 1)}
	s.parent = newParent(s, s.source, mesh.FirstViewer)
	s.follow(plan{places: 1, most: 1, layers: 1})
	s.source.clock.SetDelay(format.Delay)
	s.source.clock.Witness(s.now, &stream.Manifest{Heading: stream.Heading{Seq: 1, Due: s.now + time.Minute, Format: format}})
	if s.say(100, &wire.Hello{Stream: s.tag}); s.last.Time != 0 {
		t.Errorf("it answered %+v", s.last)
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

func TestAViewerInARelaysQueueIsOffAirForAllOfAPause(t *testing.T) {
	c, g := putOut(t)
	g.said, c.paused, c.alone = nil, true, true
	if c.pass(time.Minute); !slices.Equal(g.said, []status.Reason{status.Paused}) {
		t.Error("it said", g.said)
	}
}

func TestAViewerInTheQueueOfARelayThatIsGoneSaysSo(t *testing.T) {
	c, g := putOut(t)
	g.said, g.severed, c.alone = nil, true, true
	if c.pass(format.Delay + format.Segment); !slices.Equal(g.said, []status.Reason{status.NoSignal}) {
		t.Error("it said", g.said)
	}
}
