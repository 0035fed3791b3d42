package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// deaf is a viewer that some of what the origin sends does not reach.
type deaf struct {
	mesh.Machine
	to func(mesh.Frame) bool
}

func (d deaf) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if from != mesh.Origin || !d.to(f) {
		d.Machine.Receive(now, from, f)
	}
}

func TestIntakeGoesByWhatComes(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*town, *townNode)
		want  peer.Intake
	}{
		"nothing is wrong": {func(*town, *townNode) {}, peer.Fed},
		"no block comes":   {func(_ *town, n *townNode) { n.machine = deaf{n.peer, wire.Bulk} }, peer.Late},
		"nothing comes":    {func(_ *town, n *townNode) { n.machine = deaf{n.peer, func(mesh.Frame) bool { return true }} }, peer.Unfed},
		"the origin dies with its tracker": {func(w *town, _ *townNode) {
			for _, addr := range []mesh.Addr{mesh.Origin, mesh.Tracker(0)} {
				delete(w.nodes, addr)
			}
		}, peer.Doubtful},
	} {
		w := newTown(t, []int{200}, 2*mesh.Mbps)
		n := w.join(mesh.Mbps)
		w.run(15 * time.Second)
		c.fault(w, n)
		if w.run(6 * time.Second); n.peer.Intake(w.now) != c.want {
			t.Errorf("%s: %d", name, n.peer.Intake(w.now))
		}
	}
}

// Or the whole audience would call at the relays after every pause.
func TestAViewerThatWaitsForItsFirstPictureAfterAPauseIsUnfedOnlyIfTheBaseIsLate(t *testing.T) {
	for _, withheld := range []bool{false, true} {
		v := watching(t, ann, bob, cat, dan)
		v.pause()
		old := v.live().Seq
		v.run(20 * time.Second)
		v.resume()
		for _, q := range v.parents {
			if withheld {
				q.serve = func(stream.Segment, int) []byte { return nil }
			}
		}
		unfed := false
		for due := v.show.Segment(old + 1).Due; v.Now < due-2*time.Second; v.run(100 * time.Millisecond) {
			unfed = unfed || v.Intake(v.Now) == peer.Unfed
		}
		if unfed != withheld {
			t.Errorf("the base was withheld: %v. It was unfed: %v", withheld, unfed)
		}
	}
}
