package seeder_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// Most of the origin's children claim to need all of the base, and pass nothing on. The others, who came first,
// say what they lack. The origin could send the whole base to every one of them, and more.
func TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromTheRest(t *testing.T) {
	for _, c := range []struct {
		mbps          float64
		honest, liars int
	}{{8, 4, 8}, {8, 3, 9}, {60, 10, 80}} {
		t.Run(fmt.Sprint(c.mbps, " Mbps, ", c.liars, " liars and ", c.honest), func(t *testing.T) {
			s := newCrowdFixture(t, c.mbps*mesh.Mbps)
			var honest, liars []mesh.Addr
			for i := range c.honest + c.liars {
				addr := script.Crowd + mesh.Addr(i)
				if i < c.honest {
					honest = append(honest, addr)
				} else {
					liars = append(liars, addr)
				}
				s.children[addr] = 1e6
				s.Say(addr, &wire.Subscribe{Stream: s.show.Tag(), Aim: s.aim(addr, c.honest), Upload: 1e6})
			}
			s.Hear = func(f script.Sent) { s.takeWithAim(f, s.aim(f.To, c.honest)) }

			about, lost, judged := map[uint32]stream.Set{}, 0, s.show.First
			for range 4 * 40 {
				s.run(250 * time.Millisecond)
				for ref := range s.copies(honest...) {
					about[ref.Seq] |= stream.Only(ref.Piece)
				}
				s.Wipe()
				var lie, truth wire.Needs
				live := s.show.Live(s.Now)
				for seq := max(live-7, s.show.First); seq <= live; seq++ {
					m := s.show.Segment(seq).Manifest
					lie.Holdings = append(lie.Holdings, wire.Holding{Seq: seq, Pieces: m.Upto(1)})
					if m.Due-s.Now < s.show.Format.Delay*4/5 {
						truth.Holdings = append(truth.Holdings, wire.Holding{Seq: seq, Pieces: m.Upto(stream.MaxLayers) &^ about[seq]})
					}
				}
				for ; s.show.Segment(judged).Due-s.Now < time.Second; judged++ {
					if s.show.Segment(judged).Upto(1)&^stream.Only(stream.ManifestPiece)&^about[judged] != 0 {
						lost++
					}
				}
				for _, child := range liars {
					s.Say(child, &lie)
				}
				for _, child := range honest {
					s.Say(child, &truth)
				}
			}
			if lost > 0 {
				t.Errorf("of %d bases in %d, some block had reached no honest child a second before it was due", lost, judged-s.show.First)
			}
		})
	}
}

// crowdFixture is an origin with the default ladder.
type crowdFixture struct{ *fixture }

func newCrowdFixture(t *testing.T, upload float64) crowdFixture {
	s := newFixture(t, 1)
	s.show.Format.Ladder, s.upload = []int{400, 500, 700, 1000, 1400}, upload
	s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{Stream: s.show.Identity, Format: s.show.Format, Upload: upload}, s.Scene, s.Rand)
	s.Machine, s.Hear = s.Seeder, nil
	return crowdFixture{s}
}

// aim is every layer for the honest, who are the first so many, and the base for a liar.
func (s crowdFixture) aim(child mesh.Addr, honest int) int {
	if child < script.Crowd+mesh.Addr(honest) {
		return len(s.show.Format.Ladder)
	}
	return 1
}

func (s crowdFixture) takeWithAim(f script.Sent, aim int) {
	if advert, ok := f.Message().(*wire.Advert); ok {
		m := wire.Request{Aim: aim, Upload: 1e6}
		for _, h := range advert.Holdings {
			for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
				m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
			}
		}
		s.Say(f.To, &m)
	}
}
