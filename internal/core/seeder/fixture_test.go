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

const ann, bob, eve = script.Ann, script.Bob, script.Eve

// fixture is a seeder whose children are played by the test. Each child asks at
// once for every block that it is offered.
type fixture struct {
	*script.Scene
	*seeder.Seeder
	show     *script.Broadcast
	upload   float64
	next     uint32                // to be announced
	children map[mesh.Addr]float64 // and the upload that each claims
	sources  map[mesh.Addr]mesh.Source
	freezes  int     // how often it has found that it stood still
	pace     float64 // if set, the children say that their downloads are narrow
}

// newFixture returns an origin with the upload for so many copies of the stream.
func newFixture(t testing.TB, copies float64) *fixture {
	return newFixtureOf(t, script.Final(), copies)
}

func newFixtureOf(t testing.TB, show *script.Broadcast, copies float64) *fixture {
	s := &fixture{Scene: script.NewScene(t), show: show, children: map[mesh.Addr]float64{}, sources: map[mesh.Addr]mesh.Source{}}
	s.upload, s.next = copies*s.show.Format.Rate(stream.MaxLayers), s.show.First
	s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{
		Stream: s.show.Identity, Format: s.show.Format, Upload: s.upload,
		SourceOf: func(a mesh.Addr) mesh.Source { return s.sources[a] }, StoodStill: func() { s.freezes++ },
	}, s.Scene, s.Rand)
	s.Machine, s.Hear = s.Seeder, s.take
	return s
}

func (s *fixture) join(child mesh.Addr, claim float64) {
	s.children[child] = claim
	s.Say(child, s.show.Subscribe(claim))
}

// crowd subscribes n children, and returns them.
func (s *fixture) crowd(n int) (crowd []mesh.Addr) {
	for i := range mesh.Addr(n) {
		s.join(script.Crowd+i, 100_000)
		crowd = append(crowd, script.Crowd+i)
	}
	return crowd
}

// take answers an advert, even an empty one, which keeps the child alive.
func (s *fixture) take(f script.Sent) {
	advert, ok := f.Message().(*wire.Advert)
	claim, playing := s.children[f.To]
	if !ok || !playing {
		return
	}
	m := wire.Request{Aim: stream.MaxLayers, Upload: claim, Pace: s.pace, Narrow: s.pace > 0}
	for _, h := range advert.Holdings {
		for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
			m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
		}
	}
	s.Say(f.To, &m)
}

// run lets time pass, announcing segments as the encoder would hand them over.
func (s *fixture) run(d time.Duration) {
	for end := s.Now + d; s.Now < end; s.Run(min(end-s.Now, 20*time.Millisecond)) {
		live := s.show.Live(s.Now)
		for s.next = max(s.next, live-uint32(s.show.Format.Window())); s.next <= live; s.next++ {
			s.Announce(s.Now, s.show.Segment(s.next))
		}
	}
}

// copies counts how often each block was sent to the given children.
func (s *fixture) copies(children ...mesh.Addr) map[wire.Ref]int {
	copies := map[wire.Ref]int{}
	for _, child := range children {
		for _, ref := range s.Blocks(child) {
			copies[ref]++
		}
	}
	return copies
}

// wantSeeded checks that every block of so many segments went to one of the children.
func (s *fixture) wantSeeded(first, segments uint32, children ...mesh.Addr) {
	s.T.Helper()
	copies := s.copies(children...)
	for seq := first; seq < first+segments; seq++ {
		for piece := 1; piece < s.show.Segment(seq).Manifest.Pieces(); piece++ {
			if copies[wire.Ref{Seq: seq, Piece: piece}] == 0 {
				s.T.Fatalf("block %d of segment %d never left the origin", piece, seq)
			}
		}
	}
}
