package fetch

// What comes without being asked for each time: the blocks on lanes, and the origin's fresh ones.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// From each parent, so many such blocks may be under way at once, and so many slices may wait for their manifests.
const (
	mostArrivals = serving.MaxOpen
	mostEarly    = 8
)

// arrival is such a block.
type arrival struct {
	wire.Ref
	slices assembly
}

// earlySlice is a slice of one that has overtaken its manifest.
type earlySlice struct {
	wire.Piece
	body []byte
}

// stands reports whether a parent may send a block unasked.
func (f *Fetcher) stands(now mesh.Time, i int, slot *serving.Slot, piece int) bool {
	return f.Parents.At(i).IsOrigin() && f.seeded.stands(now) || slot.Base().Has(piece) && f.Lanes.Asked(i).Has(slot.StripeOf(piece))
}

// assemble takes a slice of such a block, and returns the block's parts once it has them all.
func (s *subscription) assemble(m *wire.Piece, part []byte, size int) (parts [][]byte, err error) {
	k := s.arriving(m.Ref)
	if k < 0 {
		s.arrivals = append(s.arrivals[len(s.arrivals)/mostArrivals:], arrival{Ref: m.Ref})
		k = len(s.arrivals) - 1
	}
	whole, err := s.arrivals[k].slices.add(m.Offset, part, size)
	if !whole {
		return nil, err
	}
	parts = s.arrivals[k].slices.parts
	s.arrivals = slices.Delete(s.arrivals, k, k+1)
	return parts, nil
}

func (s *subscription) arriving(ref wire.Ref) int {
	return slices.IndexFunc(s.arrivals, func(a arrival) bool { return a.Ref == ref })
}

// keepEarly keeps a lane's slice until its manifest comes, which its sender must have. It reports whether there was room.
func (f *Fetcher) keepEarly(i int, m *wire.Piece, body []byte) bool {
	if !f.Window.Contains(m.Seq) || f.Lanes.Asked(i) == 0 || !f.subscriptions[i].keep(earlySlice{*m, body}) {
		return false
	}
	f.Window.Offer(i, m.Seq, stream.Only(stream.ManifestPiece))
	f.news = true
	return true
}

// keep reports whether there is room for one more.
func (s *subscription) keep(e earlySlice) bool {
	if len(s.early) == mostEarly {
		return false
	}
	s.early = append(s.early, e)
	return true
}

// takeEarly hands over all that are kept.
func (s *subscription) takeEarly() (early []earlySlice) {
	early, s.early = s.early, nil
	return early
}

// expectLanes notes a manifest that the window has just taken, and takes in the slices that have waited for it.
// It returns the parents that sent bad ones.
func (f *Fetcher) expectLanes(now mesh.Time, m *stream.Manifest) (culprits []mesh.Addr) {
	slot := f.Window.Slot(m.Seq)
	if slot == nil {
		return nil
	}
	slot.Came = now
	slot.Backlog = f.Clock.Known() && f.Clock.Age(now-manifestTrip, m) > serving.BacklogAge
	for i, q := range f.Parents.All() {
		for _, e := range f.subscriptions[i].takeEarly() {
			if _, err := f.take(now, i, &e.Piece, e.body, 0); err != nil {
				culprits = append(culprits, q.Addr())
			}
		}
	}
	return culprits
}
