package seeder

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

// announced returns a seeder with three children, and the seed of its one segment.
func announced(t *testing.T) (*Seeder, *seed, *script.Scene) {
	scene, show := script.NewScene(t), script.Final()
	s := NewSeeder(scene.Now, Config{Stream: show.Identity, Format: show.Format, Upload: mesh.Mbps}, scene, scene.Rand)
	scene.Machine = s
	for _, child := range []mesh.Addr{script.Ann, script.Bob, script.Eve} {
		scene.Say(child, show.Subscribe(100_000))
	}
	s.Announce(scene.Now, show.Segment(show.First))
	return s, &s.seeds[0], scene
}

func TestADeclinedOfferCountsForLessAndCostsLess(t *testing.T) {
	s, sd, scene := announced(t)
	ann, top := s.server.Child(script.Ann), sd.Manifest.Pieces()-1
	first, later := sd.offered(scene.Now, ann, top), scene.Now+time.Second
	if pending, declined := s.rank(scene.Now, sd, top), s.rank(later, sd, top); declined >= pending {
		t.Errorf("it ranks %v while the offer is open, and %v after", pending, declined)
	}
	if second := sd.offered(later, ann, top); second >= first {
		t.Errorf("the first offer was to take %v bytes, and the second %v", first, second)
	}
}

func TestALateBasePutsBackOnlyTheFurtherCopiesOfOtherLayers(t *testing.T) {
	s, _, _ := announced(t)
	s.asks, s.lateAsks = 100, 50
	if first, second := s.upperRank(lostRank), s.upperRank(1); first != lostRank || second < 2 {
		t.Errorf("a lost block ranks %v, and a second copy %v", first, second)
	}
}

func TestTrustIsEarnedOnlyOnLayersThatMostChildrenWant(t *testing.T) {
	s, sd, _ := announced(t)
	ann, bob, eve := s.server.Child(script.Ann), s.server.Child(script.Bob), s.server.Child(script.Eve)
	ann.Aim, bob.Aim = 1, 1
	ann.Offer(sd.seq).Pieces |= sd.Upto(1)
	eve.Offer(sd.seq).Pieces |= sd.Upto(stream.MaxLayers) &^ sd.Upto(1)
	s.poll()
	if s.judge(sd); trust(ann) <= trust(bob) || trust(eve) != trust(bob) {
		t.Errorf("it trusts ann %v for the base, eve %v for layers of her own, and bob %v for nothing", trust(ann), trust(eve), trust(bob))
	}
}
