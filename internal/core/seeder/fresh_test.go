package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// In a mesh that is behind, every child needs the base of each older segment.
func TestClaimsOnOldBlocksLeaveNewSegmentsTheirShare(t *testing.T) {
	for copies, share := range map[float64]float64{2: 0.3, 16: 0.5, 40: 0.8} {
		s := newFixture(t, copies)
		s.SetAudience(200_000)
		crowd := s.crowd(int(4 * copies))
		s.run(10 * time.Second)
		fresh, all := 0, 0
		for range 80 {
			var needs wire.Needs
			for seq := s.next - 7; seq < s.next-2; seq++ {
				needs.Holdings = append(needs.Holdings, wire.Holding{Seq: seq, Pieces: s.show.Segment(seq).Manifest.Upto(stream.MaxLayers)})
			}
			for _, child := range crowd {
				s.Say(child, &needs)
			}
			before := s.copies(crowd...)
			s.run(100 * time.Millisecond)
			for ref, n := range s.copies(crowd...) {
				bytes := (n - before[ref]) * len(s.show.Segment(ref.Seq).Pieces[ref.Piece])
				all += bytes
				if ref.Seq >= s.next-3 {
					fresh += bytes
				}
			}
		}
		if got := float64(fresh) / float64(all); got < 0.9*share {
			t.Errorf("with %v copies, new segments had %.2f of %d bytes, want %v", copies, got, all, share)
		}
	}
}
