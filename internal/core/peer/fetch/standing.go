package fetch

// What comes without being asked for each time: manifests from one parent, the blocks on lanes, and the origin's fresh ones.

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

// standFor moves the standing request for manifests to a parent that has sent a manifest before it brought that.
func (f *Fetcher) standFor(i int, seq uint32) {
	if f.subscriptions[i].manifests != 0 {
		return
	}
	for k := range f.Parents.All() {
		f.subscriptions[k].stand(0)
	}
	f.subscriptions[i].stand(min(max(seq, f.Window.Newest().Seq)+1, stream.MaxSeq))
}

// stand says from which segment on the parent is to send manifests, or 0 for none.
func (s *subscription) stand(from uint32) {
	s.manifests, s.changed = from, s.changed || from != s.manifests
}

// stands reports whether a parent may send a block unasked.
func (f *Fetcher) stands(now mesh.Time, i int, slot *serving.Slot, piece int) bool {
	return f.Parents.At(i).IsOrigin() && f.seeded.stands(now) || piece < len(slot.Pieces) && f.Lanes.Asked(i).Has(slot.StripeOf(piece))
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
	s := &f.subscriptions[i]
	s.early = slices.DeleteFunc(s.early, func(e earlySlice) bool { return !f.Window.Contains(e.Seq) })
	if !f.Window.Contains(m.Seq) || len(s.early) == mostEarly || f.Lanes.Asked(i) == 0 {
		return false
	}
	s.early = append(s.early, earlySlice{*m, body})
	f.Window.Offer(i, m.Seq, stream.Only(stream.ManifestPiece))
	f.news = true
	return true
}

// Expect notes a manifest that the window has just taken, and takes in the slices that have waited for it.
// It returns the parents that sent bad ones.
func (f *Fetcher) Expect(now mesh.Time, m *stream.Manifest) (culprits []mesh.Addr) {
	slot := f.Window.Slot(m.Seq)
	if slot == nil {
		return nil
	}
	slot.Came = now
	slot.Backlog = f.Clock.Known() && f.Clock.Age(now-manifestTrip, m) > serving.BacklogAge
	for i, q := range f.Parents.All() {
		s := &f.subscriptions[i]
		early := s.early
		s.early = nil
		for _, e := range early {
			if _, err := f.take(now, i, &e.Piece, e.body, 0); err != nil {
				culprits = append(culprits, q.Addr())
			}
		}
	}
	return culprits
}
