//go:build !race

package peer_test

// Children that ask for nothing, all from one machine.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// idle has an address be a child of each victim, and ask for nothing. It dials again whenever it is turned away.
func (a *alias) idle(victims []*townNode, opening *wire.Subscribe) {
	opening.Stream, opening.Beyond = a.show.Tag(), 1<<30
	a.connected = func(to mesh.Addr) {
		a.say(to, opening)
		a.say(to, &wire.Request{Aim: 1})
	}
	a.every(4*time.Second, func() {
		for _, v := range victims {
			if a.linked[a.pair(v.addr)] {
				a.say(v.addr, &wire.Request{Aim: 1})
			} else {
				a.Dial(v.addr, mesh.Tracker(0))
			}
		}
	})
}

// Each comes as one that is queued, for whom there is room whatever the upload, or as one that is needy,
// and then says that it watches. Were they all counted, honest children would be throttled as floods, or read the mesh as full.
func TestChildrenThatAskForNothingCannotTakeThePicture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		uploads []float64
		opening wire.Subscribe
	}{
		"even uploads":      {[]float64{3.2}, wire.Subscribe{}},
		"mixed uploads":     {townUploads, wire.Subscribe{}},
		"claiming the need": {townUploads, wire.Subscribe{Aim: 1, Needy: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
			w.settle(60, c.uploads...)
			g := &gang{town: w}
			for range 240 {
				g.alias().idle(w.viewers, &c.opening)
				w.run(100 * time.Millisecond)
			}
			w.run(10 * time.Second)
			if got, up, down := g.cost(30 * time.Second); got < 0.99 {
				t.Errorf("the audience had %.1f%% of its pictures, and says %v; the machine sent %.1f Mbps and took %.1f", 100*got, gangReasons(w.viewers), up, down)
			}
		})
	}
}

// Three fast nodes, such as relays, feed an audience that shares nothing.
func TestFalseClaimsOfNeedCannotEmptyTheFastParents(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
	for range 3 {
		w.join(200 * mesh.Mbps)
	}
	w.run(10 * time.Second)
	w.settle(100, -1)
	g := &gang{town: w}
	for range 400 {
		g.alias().idle(w.viewers[:3], &wire.Subscribe{Aim: 1, Needy: true})
		w.run(10 * time.Millisecond)
	}
	w.run(60 * time.Second)
	if got, up, down := g.cost(30 * time.Second); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures, and says %v; the machine sent %.1f Mbps and took %.1f", 100*got, gangReasons(w.viewers), up, down)
	}
}
