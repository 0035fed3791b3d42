package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
)

// putOut returns a queued viewer that had its place long enough for a manifest, but not for a picture.
func putOut(t *testing.T) (*crowd, *watcher) {
	c := newCrowd(1, 2, 100)
	c.seat(1)
	g := c.join()
	g.download = format.Rate(1) / 5
	c.pass(3 * time.Second)
	c.places.upload *= 0.6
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
	if c.pass(format.Delay + format.Segment); len(g.said) == 0 || slices.Index(g.said, status.NoSignal) != len(g.said)-1 {
		t.Error("it said", g.said)
	}
}
