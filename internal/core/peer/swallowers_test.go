//go:build !race

package peer_test

// Children of the origin, each from a network of its own, that claim to need the base and pass none of it on.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func (g *gang) swallowers(n int) {
	for i := range n {
		a := g.aliasAs(firstAlias/2 + mesh.Addr(i))
		a.connected = func(to mesh.Addr) { a.say(to, &wire.Subscribe{Stream: a.show.Tag(), Aim: 1, Upload: 1e7}) }
		a.hear = func(from mesh.Addr, m script.Message) {
			if advert, ok := m.(*wire.Advert); ok {
				ask := wire.Request{Aim: 1, Upload: 1e7}
				for _, h := range advert.Holdings {
					for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
						ask.Wants = append(ask.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
					}
				}
				a.say(from, &ask)
			}
		}
		a.every(time.Second/2, func() {
			if !a.linked[a.pair(mesh.Origin)] {
				a.Dial(mesh.Origin, mesh.Tracker(0))
				return
			}
			var needs wire.Needs
			for seq := a.show.Live(a.now) - 7; seq <= a.show.Live(a.now); seq++ {
				needs.Holdings = append(needs.Holdings, wire.Holding{Seq: seq, Pieces: ^stream.Set(0)})
			}
			a.say(mesh.Origin, &needs)
		})
		g.run(10 * time.Millisecond)
	}
}

func TestFalseNeedsFromAHundredNetworksCannotTakeThePicture(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	w.settle(12, 3.2)
	(&gang{town: w}).swallowers(100)
	if got := w.watch(3 * time.Minute); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

func TestLiarsWhoComeFirstCannotTakeTheOriginsPlaces(t *testing.T) {
	if t.Parallel(); known.Bug(t, "sec-34", `the audience had`) {
		return
	}
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	(&gang{town: w}).swallowers(100)
	for range 12 {
		w.join(3.2 * mesh.Mbps)
	}
	w.run(30 * time.Second)
	if got := w.watch(30 * time.Second); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}
