//go:build !race

package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// An origin with room takes any number of one source's children, each has a debt of its own, and a Subscribe of 14 bytes
// calls for two manifests at once, ahead of any block. They save up for seven seconds, and then spend all that they may owe.
func TestOneSourcesSubscribesCannotStopTheSeeding(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700, 1000, 1400}, 16*mesh.Mbps)
	g, begun := &gang{town: w}, false
	for range 400 {
		a, again := g.alias(), &wire.Subscribe{Stream: w.show.Tag(), Aim: 1}
		var paid, said mesh.Time
		a.connected = func(to mesh.Addr) { a.say(to, again) }
		a.every(100*time.Millisecond, func() {
			switch {
			case !a.linked[a.pair(mesh.Origin)]:
				if said == 0 {
					said = a.now
					a.Dial(mesh.Origin, mesh.Tracker(0))
				}
			case begun && a.now%(20*time.Second) < 13*time.Second:
				for paid = max(paid, a.now); paid-a.now < 5650*time.Millisecond; paid, said = paid+530*time.Millisecond, a.now {
					a.say(mesh.Origin, again)
				}
			case a.now-said > 3*time.Second:
				said = a.now
				a.say(mesh.Origin, &wire.Request{Aim: 1})
			}
		})
		w.run(25 * time.Millisecond)
	}
	w.settle(20, townUploads...)
	begun = true
	w.run(20 * time.Second)
	if got, up, down := g.cost(time.Minute); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures; the machine sent %.1f Mbps and drew %.1f. One played %s", 100*got, up, down, w.viewers[0].picture)
	}
}
