//go:build !race

package peer_test

// With one relay that the broadcaster vouches for, the attacks of swallowers_test.go must take no picture at all.

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/seeder"
)

var relayKey = ed25519.NewKeyFromSeed([]byte("the key of a broadcaster's relay"))

func (w *town) vouch() {
	w.nodes[mesh.Origin].machine.(*seeder.Seeder).Vouch([]ed25519.PublicKey{relayKey.Public().(ed25519.PublicKey)})
}

// relay adds one that has no more upload than the viewers, and serves them only through the mesh.
func (w *town) relay() *townNode {
	return w.joinWith(peer.Config{Self: firstAlias/2 - 1, Upload: 3.2 * mesh.Mbps, RelayKey: relayKey})
}

func TestWithAVouchedRelayLiarsWhoComeFirstTakeNoPicture(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		mbps  float64
		liars int
		swallower
	}{
		{4, 150, swallower{aim: 1, fresh: true}}, // more networks than there are places
		{12, 100, swallower{aim: 1, pulses: true}},
		{12, 130, swallower{aim: 3, fresh: true}},
		{12, 300, swallower{aim: 3, fresh: true, flits: true}},
		{12, 300, swallower{aim: 1, silent: true}},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, []int{400, 500, 700}, c.mbps*mesh.Mbps)
			w.vouch()
			(&gang{town: w}).swallowersLike(c.liars, c.swallower)
			w.relay()
			for range 12 {
				w.join(3.2 * mesh.Mbps)
			}
			w.run(30 * time.Second)
			if got := w.watch(time.Minute); got < 1 {
				t.Errorf("the audience had %.1f%% of its pictures", 100*got)
			}
		})
	}
}

func TestWithAVouchedRelayLiarsTakeNoneOfAFreezesBacklog(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{3 * time.Second, 5 * time.Second, 7 * time.Second} {
		w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
		w.vouch()
		w.relay()
		w.settle(12, 3.2)
		(&gang{town: w}).swallowers(100)
		w.run(10 * time.Second)
		w.nodes[mesh.Origin].thaws = w.now + length
		if got := w.watch(30 * time.Second); got < 1 {
			t.Errorf("after a freeze of %v the audience had %.1f%% of its pictures", length, 100*got)
		}
	}
}

func TestARelayClaimsItsPlaceOnceTheOriginLearnsItsKey(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 4*mesh.Mbps)
	(&gang{town: w}).swallowersLike(150, swallower{aim: 1, fresh: true})
	relay := w.relay()
	if got := w.watch(time.Minute); got > 0.5 {
		t.Fatalf("with an unknown key it had %.1f%% of its pictures", 100*got)
	}
	w.vouch()
	w.run(30 * time.Second)
	if got := w.watch(20 * time.Second); got < 1 || !w.linked[relay.pair(mesh.Origin)] {
		t.Errorf("it had %.1f%% of its pictures", 100*got)
	}
}
