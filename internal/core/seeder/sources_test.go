package seeder_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const laptop, carrier mesh.Source = 1, 2

// sybils subscribes n children from one source, who take no offer.
func (s *fixture) sybils(source mesh.Source, n int) (sybils []mesh.Addr) {
	for i := range mesh.Addr(n) {
		addr := script.Crowd + 1000*mesh.Addr(source) + i
		s.sources[addr], sybils = source, append(sybils, addr)
		s.Say(addr, s.show.Subscribe(mesh.Mbps))
	}
	return sybils
}

// firstOffers returns the part of the base blocks that were first offered to one of the children.
func (s *fixture) firstOffers(children []mesh.Addr) float64 {
	seen, theirs := map[wire.Ref]bool{}, 0
	for _, f := range s.Sent {
		advert, ok := f.Message().(*wire.Advert)
		for i := 0; ok && i < len(advert.Holdings); i++ {
			h := advert.Holdings[i]
			for piece := range (h.Pieces & s.show.Segment(h.Seq).Manifest.Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
				ref := wire.Ref{Seq: h.Seq, Piece: piece}
				if !seen[ref] && slices.Contains(children, f.To) {
					theirs++
				}
				seen[ref] = true
			}
		}
	}
	return float64(theirs) / float64(len(seen))
}

func TestOneSourceCannotDrawTheFirstOffersOfTheBase(t *testing.T) {
	for name, source := range map[string]mesh.Source{"each from its own": 0, "all behind one NAT": carrier} {
		t.Run("the honest "+name, func(t *testing.T) {
			s := newFixture(t, 15)
			for i := range mesh.Addr(10) {
				s.sources[script.Crowd+i] = source
			}
			honest := s.crowd(10)
			liars := s.sybils(laptop, 80)
			for range 20 {
				s.run(time.Second)
				live := s.show.Live(s.Now)
				var m wire.Needs
				for seq := s.show.First; seq <= live; seq++ {
					m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: s.show.Segment(seq).Manifest.Upto(1)})
				}
				for _, liar := range liars {
					s.Say(liar, &m)
					s.Say(liar, &wire.Request{Aim: stream.MaxLayers, Upload: mesh.Mbps})
				}
			}
			if part := s.firstOffers(honest); part < 0.3 {
				t.Errorf("they were offered %.2f of it first", part)
			}
		})
	}
}

func TestTheSourceWithMostChildrenMakesWay(t *testing.T) {
	s := newFixture(t, 2)
	liars := s.sybils(laptop, 12)
	honest := s.crowd(8)
	late := s.sybils(laptop, 20)[12:]
	if slices.ContainsFunc(honest, s.HungUp) || slices.ContainsFunc(late, func(a mesh.Addr) bool { return !s.HungUp(a) }) {
		t.Errorf("of %v, who came first, and then %v, the origin hung up on %v", liars, honest, s.Left)
	}
}

func TestACarriersNATIsTreatedLikeAnyCrowdWhileItIsAlone(t *testing.T) {
	var sent [2]int
	for k, source := range []mesh.Source{0, carrier} {
		s := newFixture(t, 2)
		for i := range mesh.Addr(12) {
			s.sources[script.Crowd+i] = source
		}
		crowd := s.crowd(12)
		s.run(5 * time.Second)
		sent[k] = len(s.Blocks(crowd[0]))
	}
	if sent[0] != sent[1] {
		t.Errorf("one of its children was sent %d blocks, and not %d", sent[1], sent[0])
	}
}
