package link

import (
	"sync/atomic"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Spied is messages, packets, payload bytes, by kind.
var Spied [16][3]atomic.Int64
var SpyNames = []string{"slice", "manifest", "advert", "req", "req-empty", "req-manif", "refusal", "other", "rider", "wants", "standing"}

func spy(from, to mesh.Addr, f mesh.Frame) {
	if from < mesh.FirstViewer {
		return
	}
	rider, rest := wire.SplitPiggyback(f)
	k := 7
	switch wire.KindOf(rest) {
	case wire.KindPiece:
		if k = 1; wire.Bulk(f) {
			k = 0
		}
	case wire.KindAdvert:
		k = 2
	case wire.KindRequest:
		var m wire.Request
		m.Decode(rest)
		k = 4
		for _, w := range m.Wants {
			if w.Cancel {
			} else if w.Piece != 0 {
				k = 3
				Spied[9][0].Add(1)
			} else if k == 4 {
				k = 5
			}
		}
		Spied[10][0].Add(int64(len(m.Standing)))
	case wire.KindRefusal:
		k = 6
	}
	if rider.Len() > 0 {
		Spied[8][0].Add(1)
		Spied[8][2].Add(int64(rider.Len() + 2))
	}
	Spied[k][0].Add(1)
	Spied[k][1].Add(int64(packetsIn(f.Len())))
	Spied[k][2].Add(int64(rest.Len()))
}
