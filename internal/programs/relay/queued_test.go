package relay

// A viewer that was in the mesh, and waits in a full relay's queue because its WebRTC has failed for good.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

// queueUp returns a viewer that has waited for half a minute behind one other, and perhaps had a parent before that.
func queueUp(t *testing.T, hadParent bool) (*crowd, *guest) {
	c := newCrowd(1, 1, 100)
	c.seat(1)
	g := c.join()
	if hadParent {
		g.machine.Receive(c.now, g.addr+1000, mesh.Frame{Head: new(wire.Advert).Append(nil)})
	}
	if c.pass(30 * time.Second); g.state != mesh.Queued {
		t.Fatal("it is", g.state)
	}
	return c, g
}

// wantCountedOnce adds up the reports behind the base on time: the relay's, and the tracker's unless the relay has it left out.
func wantCountedOnce(t *testing.T, hadParent bool) {
	c, g := queueUp(t, hadParent)
	const seconds = 60
	twice := 0
	for range seconds {
		c.pass(time.Second)
		if r := c.census(c.now); r.Reports == len(c.viewers) && c.now-g.reported < freshFor && !slices.Contains(r.Addrs, g.addr) {
			twice++
		}
	}
	if twice > 0 {
		t.Errorf("it was counted twice for %d s of %d", twice, seconds)
	}
}

func TestAQueuedViewerIsCountedOnce(t *testing.T) {
	wantCountedOnce(t, false)
}

func TestAQueuedViewerThatWasInTheMeshIsCountedOnce(t *testing.T) {
	wantCountedOnce(t, true)
}

func wantSignalFromTheRelay(t *testing.T, hadParent bool) {
	c, g := queueUp(t, hadParent)
	g.said, c.alone = nil, true
	if c.pass(time.Minute); slices.Contains(g.said, status.NoSignal) {
		t.Error("its relay has the stream, but it said that there was no signal:", g.said)
	}
}

func TestAQueuedViewerNeedsNoTracker(t *testing.T) {
	wantSignalFromTheRelay(t, false)
}

func TestAQueuedViewerThatWasInTheMeshNeedsNoTracker(t *testing.T) {
	if known.Bug(t, "base-91", `there was no signal`) {
		return
	}
	wantSignalFromTheRelay(t, true)
}
