package origin_test

import (
	"testing"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

func standingStudio(t *testing.T) *studio {
	s := newStudio(t, 2)
	s.stripe = wire.Stripe{Pieces: ^stream.Set(0)}
	return s
}

func TestAPieceThatStandsKeepsItsRoot(t *testing.T) {
	s := standingStudio(t)
	crowd := s.crowd(8)
	s.run(15 * time.Second)
	s.Wipe()
	first := s.next
	s.run(10 * time.Second)
	s.wantSeeded(first, 8, crowd...)
	roots, sown, moves := map[int]mesh.Addr{}, map[wire.Ref]bool{}, 0
	for _, f := range s.Sent {
		if m, ok := f.Message().(*wire.Piece); ok && m.Piece != stream.ManifestPiece && m.Seq >= first && !sown[m.Ref] {
			if root, ok := roots[m.Piece]; ok && root != f.To {
				moves++
			}
			roots[m.Piece], sown[m.Ref] = f.To, true
		}
	}
	if moves > len(sown)/10 { // merits drift, and drawn afresh seven in eight would move
		t.Errorf("%d of %d blocks went first to another child than before", moves, len(sown))
	}
}

func TestARootWhoseBlocksGoNoFurtherLosesThem(t *testing.T) {
	s := standingStudio(t)
	honest := s.crowd(11)
	s.join(eve, 100_000)
	s.hoard(honest)
	if liar, mean := len(s.Blocks(eve)), len(s.copies(honest...))/len(honest); liar > mean/3 {
		t.Errorf("eve was sent %d blocks, and an honest child %d", liar, mean)
	}
}
