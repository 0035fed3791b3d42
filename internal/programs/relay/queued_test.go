package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
)

func TestAQueuedViewerNeedsNoTracker(t *testing.T) {
	for _, hadParent := range []bool{false, true} {
		c := newCrowd(1, 1, 100)
		g := c.seat(2)[1]
		if hadParent {
			g.peer.Connected(c.now, mesh.Origin)
			g.peer.Receive(c.now, mesh.Origin, mesh.Frame{Head: new(wire.Advert).Append(nil)})
		}
		if c.pass(30 * time.Second); g.state != mesh.Queued {
			t.Fatal("it is", g.state)
		}
		g.said, c.alone = nil, true
		if c.pass(time.Minute); slices.Contains(g.said, status.NoSignal) {
			t.Error("its relay has the stream, but it said that there was no signal:", g.said)
		}
	}
}

// They came while the origin was down, and so found no parent, though their WebRTC may work.
func TestEveryNewcomerInALongQueueLooksForTheMesh(t *testing.T) {
	c := newCrowd(1, 1, 100)
	c.seat(1)
	c.alone = true
	for range 100 {
		c.join()
		c.pass(70 * time.Millisecond)
	}
	c.alone = false
	c.pass(2 * time.Minute)
	if i := slices.IndexFunc(c.viewers, func(g *watcher) bool { return g.called == 0 }); i >= 0 {
		t.Errorf("in two minutes in the queue, viewer %d never looked for the mesh", i)
	}
}
