package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// subscribe has n children come who want so many layers, and who take no offer.
func (s *fixture) subscribe(first mesh.Addr, n, aim int) {
	m := s.show.Subscribe(100_000)
	m.Aim = aim
	for i := range mesh.Addr(n) {
		s.Say(first+i, m)
	}
}

func TestMoreChildrenAreKeptIfTheyWantOnlyTheBase(t *testing.T) {
	kept := func(aim int) int {
		s := newFixture(t, 20)
		s.subscribe(script.Crowd, 400, aim)
		return s.Stats().Children
	}
	if base, all := kept(1), kept(3); base <= all {
		t.Errorf("it kept %d who want the base, and %d who want every layer", base, all)
	}
}

func TestAnIdleOriginTakesMoreChildrenButOnlyThoseThatItCanAfford(t *testing.T) {
	s := newFixture(t, 20)
	s.subscribe(script.Crowd, 400, 3)
	usual := s.Stats().Children
	s.run(3 * time.Second)
	s.subscribe(script.Crowd+400, 400, 3)
	if n := s.Stats().Children; n <= usual || n > 2*usual {
		t.Errorf("it had %d children, and then %d", usual, n)
	}
}

func TestAQueuedChildMakesWayAtOnce(t *testing.T) {
	s := newFixture(t, 2)
	s.subscribe(ann, 1, 0)
	if s.crowd(12); len(s.Left) != 1 || !s.HungUp(ann) {
		t.Errorf("the origin hung up on %v", s.Left)
	}
}

func TestMoreIsOfferedWhenMostOffersAreDeclined(t *testing.T) {
	s := newFixture(t, 4)
	s.crowd(6)
	s.subscribe(script.Crowd+6, 18, 3)
	for range 20 {
		s.run(time.Second)
		for i := range mesh.Addr(18) {
			s.Say(script.Crowd+6+i, &wire.Request{Aim: 3, Upload: 100_000})
		}
	}
	if used := float64(s.Stats().Served) / 20 / s.upload; used < 0.55 {
		t.Errorf("blocks took %.2f of it", used)
	}
}

func TestTheBaseGetsMoreCopiesThanOtherLayers(t *testing.T) {
	s := newFixture(t, 6)
	crowd := s.crowd(36)
	s.run(20 * time.Second)
	var copies, blocks [2]float64
	for ref, n := range s.copies(crowd...) {
		upper := min(s.show.Segment(ref.Seq).Manifest.LayerOf(ref.Piece), 1)
		copies[upper], blocks[upper] = copies[upper]+float64(n), blocks[upper]+1
	}
	if base, upper := copies[0]/blocks[0], copies[1]/blocks[1]; base < 1.4*upper {
		t.Errorf("a block of the base had %.1f copies, and any other %.1f", base, upper)
	}
}

// Twelve children's adverts and manifests would take a quarter of this upload, all of it from the tracker's part.
func TestASmallOriginWithShortSegmentsKeepsOnlyTheChildrenThatItCanAfford(t *testing.T) {
	s := newFixture(t, 1)
	s.show.Format.Segment, s.show.Format.Ladder = 250*time.Millisecond, []int{150}
	s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{Stream: s.show.Identity, Format: s.show.Format, Upload: 930 * mesh.Kbps}, s.Scene, s.Rand)
	s.Machine = s.Seeder
	if s.subscribe(script.Crowd, 40, 1); s.Stats().Children != 7 {
		t.Errorf("it kept %d children", s.Stats().Children)
	}
}

// Children who have just come back after an outage have to fetch manifests before they can take an offer.
func TestOffersThatHaveHadNoTimeToBeTakenAreNotThoughtDeclined(t *testing.T) {
	s := newFixture(t, 4)
	s.Now += 10 * time.Second
	s.subscribe(script.Crowd, 24, 1)
	s.run(20 * time.Millisecond)
	var needs wire.Needs
	for seq := s.next - uint32(s.show.Format.Window()); seq < s.next; seq++ {
		needs.Holdings = append(needs.Holdings, wire.Holding{Seq: seq, Pieces: s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece)})
	}
	for i := range mesh.Addr(24) {
		s.Say(script.Crowd+i, &needs)
	}
	s.run(380 * time.Millisecond)
	offered := 0
	for i := range mesh.Addr(24) {
		for _, m := range script.Heard[*wire.Advert](s.Scene, script.Crowd+i) {
			for _, h := range m.Holdings {
				for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
					offered += s.show.Segment(h.Seq).Len(piece)
				}
			}
		}
	}
	if seconds := float64(offered) / s.upload; seconds > 1.15 {
		t.Errorf("in 0.4 s it offered what would take %.1f s to send", seconds)
	}
}

func TestTheFewWhoWantUpperLayersAreSparedTheBase(t *testing.T) {
	s := newFixture(t, 2)
	s.subscribe(script.Crowd, 6, 3)
	s.subscribe(script.Crowd+6, 24, 1)
	few := []mesh.Addr{script.Crowd, script.Crowd + 1, script.Crowd + 2, script.Crowd + 3, script.Crowd + 4, script.Crowd + 5}
	for range 30 {
		s.run(time.Second)
		for i := range mesh.Addr(12) {
			s.Say(script.Crowd+i, &wire.Request{Aim: []int{3, 1}[i/6], Upload: 100_000})
		}
	}
	if part := s.firstOffers(few); part > 0.3 {
		t.Errorf("half of the children were offered %.2f of it first", part)
	}
}
