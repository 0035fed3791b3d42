package fetch

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// showEvery bounds what it costs to bear witness, since an advert may merely be slow.
const showEvery = 2 * time.Second

// show sends a manifest to the origin, which is the i'th parent.
func (f *Fetcher) show(now mesh.Time, i int, m *stream.Manifest) {
	f.subscriptions[i].show(now)
	f.Uplink.SendPiece(now, mesh.Origin, wire.Piece{Ref: wire.Ref{Seq: m.Seq}}, m.Raw)
}

// showIfUnnamed shows the origin a manifest that another parent had first. The origin
// names each of its own to all its children at once, so this may be a rival's.
func (f *Fetcher) showIfUnnamed(now mesh.Time, from int, m *stream.Manifest) {
	for i := range f.Parents.Used().All() {
		if s := &f.subscriptions[i]; i != from && f.Parents.At(i).IsOrigin() && m.Seq > s.named && now >= s.shown+showEvery {
			f.show(now, i, m)
		}
	}
}
