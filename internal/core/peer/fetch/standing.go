package fetch

// What comes without being asked for each time: manifests from one parent, the base on lanes, and the origin's fresh blocks.

import (
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/lanes"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// So many such blocks may be under way at once, and so many slices may wait for their manifests.
	mostArrivals = 48
	mostEarly    = 32
	// A manifest takes up to manifestAge to come. One that takes longer was held back, and so will its blocks have been.
	manifestAge = 400 * time.Millisecond
)

// arrival is such a block.
type arrival struct {
	wire.Ref
	parent int
	slices assembly
}

// earlySlice is a slice of one that has overtaken its manifest.
type earlySlice struct {
	wire.Piece
	parent int
	body   []byte
}

// standFor moves the standing request for manifests to a parent that has sent a manifest before it brought that.
func (f *Fetcher) standFor(i int, seq uint32) {
	if f.subscriptions[i].manifests != 0 {
		return
	}
	for k := range f.Parents.All() {
		if s := &f.subscriptions[k]; s.manifests != 0 {
			s.manifests, s.changed = 0, true
		}
	}
	knob.Count("manifest moves")
	f.subscriptions[i].manifests, f.subscriptions[i].changed = min(max(seq, f.Window.Newest().Seq)+1, stream.MaxSeq), true
}

// stands reports whether a parent may send a block unasked.
func (f *Fetcher) stands(now mesh.Time, i int, slot *serving.Slot, piece int) bool {
	if f.Parents.At(i).IsOrigin() && f.seeded.stands(now) {
		return true
	}
	return slot.Base().Has(piece) && f.Lanes.MayBring(i, slot.StripeOf(piece))
}

// assemble takes a slice of such a block, and returns the block's parts once it has them all.
func (f *Fetcher) assemble(i int, m *wire.Piece, part []byte, size int) (parts [][]byte, err error) {
	k := f.arriving(i, m.Ref)
	if k < 0 {
		f.arrivals = append(f.arrivals[len(f.arrivals)/mostArrivals:], arrival{Ref: m.Ref, parent: i})
		k = len(f.arrivals) - 1
	}
	whole, err := f.arrivals[k].slices.add(m.Offset, part, size)
	if !whole {
		return nil, err
	}
	parts = f.arrivals[k].slices.parts
	f.arrivals = slices.DeleteFunc(f.arrivals, func(a arrival) bool { return a.Ref == m.Ref || a.Seq+stream.MaxWindow < m.Seq })
	return parts, nil
}

func (f *Fetcher) arriving(i int, ref wire.Ref) int {
	return slices.IndexFunc(f.arrivals, func(a arrival) bool { return a.Ref == ref && a.parent == i })
}

// keepEarly keeps a slice until its manifest comes, which its sender must have. It reports whether there was room.
func (f *Fetcher) keepEarly(now mesh.Time, i int, m *wire.Piece, body []byte) bool {
	f.early = slices.DeleteFunc(f.early, func(e earlySlice) bool { return !f.Window.Contains(e.Seq) })
	if !f.Window.Contains(m.Seq) || len(f.early) == mostEarly || !f.Lanes.Brings(i) {
		return false
	}
	knob.Count("early slices")
	f.early = append(f.early, earlySlice{*m, i, body})
	f.Window.Offer(i, m.Seq, stream.Only(stream.ManifestPiece))
	f.news = true
	return true
}

func (f *Fetcher) forgetSlices(i int) {
	f.early = slices.DeleteFunc(f.early, func(e earlySlice) bool { return e.parent == i })
	f.arrivals = slices.DeleteFunc(f.arrivals, func(a arrival) bool { return a.parent == i })
}

// Expect takes in the slices that have waited for a new manifest. It returns the address of any parent that sent a bad one.
func (f *Fetcher) Expect(now mesh.Time, m *stream.Manifest) (culprit mesh.Addr) {
	f.manifestAt[m.Seq%stream.MaxWindow] = now
	for k := 0; k < len(f.early) && f.Window.Slot(m.Seq) != nil; k++ {
		if e := f.early[k]; e.Seq == m.Seq {
			if _, err := f.take(now, e.parent, &e.Piece, e.body, 0); err != nil {
				culprit = f.Parents.At(e.parent).Addr()
			}
		}
	}
	f.early = slices.DeleteFunc(f.early, func(e earlySlice) bool { return e.Seq == m.Seq })
	return culprit
}

// travelled returns the part of the delay for which a segment has been in the mesh.
func (f *Fetcher) travelled(now mesh.Time, m *stream.Manifest) float64 {
	return min(f.Clock.Age(now, m), float64(now-f.manifestAt[m.Seq%stream.MaxWindow]+manifestAge)/float64(m.Format.Delay))
}

// noteBase tells the router of a block of the base, and its lane's parent if it came from another.
func (f *Fetcher) noteBase(now mesh.Time, i int, slot *serving.Slot, piece int, unasked bool) {
	if slot.LayerOf(piece) > 0 || !f.Clock.Known() {
		return
	}
	b := lanes.Block{Seq: slot.Seq, Stripe: slot.StripeOf(piece), Age: f.travelled(now, slot.Manifest)}
	f.Lanes.Came(now, b, i, unasked)
	if unasked && f.subscriptions[i].noteLane(now, f.queue) {
		f.news = true
	}
	ref := wire.Ref{Seq: slot.Seq, Piece: piece}
	f.takeOff(i, ref)
	for other := range f.requests.askedOf(ref).All() {
		if unasked {
			knob.Count("lane won")
			f.requests.close(other, ref)
			f.subscriptions[other].cancel(ref)
		}
	}
}

// takeOff has a block's lane leave it out, since it is being had from another parent.
func (f *Fetcher) takeOff(other int, ref wire.Ref) {
	slot := f.Window.Slot(ref.Seq)
	if slot == nil || !slot.Base().Has(ref.Piece) || f.Window.OffLanes(ref.Seq).Has(ref.Piece) {
		return
	}
	carrier := f.Lanes.Carrier(slot.StripeOf(ref.Piece), ref.Seq)
	if carrier < 0 || carrier == other || len(f.subscriptions[carrier].cancels) >= wire.MaxWants/4 {
		return
	}
	knob.Count("cancels")
	f.Window.TakeOffLane(ref.Seq, ref.Piece)
	f.subscriptions[carrier].cancel(ref)
}

var kAny = knob.F("any", 0)
var kIdle = time.Duration(knob.F("idle", 150)) * time.Millisecond

// Needed returns the parents that have granted more lanes than the fewest.
func (f *Fetcher) Needed() (set parents.Set) {
	fewest := stream.MaxStripes
	for i, q := range f.Parents.All() {
		if q.Proven() && !q.Queued() && !q.IsOrigin() {
			fewest = min(fewest, f.Lanes.From(i))
		}
	}
	for i := range f.Parents.All() {
		if f.Lanes.From(i) > min(fewest, kKeep) {
			set |= parents.Only(i)
		}
	}
	return set
}

var kKeep = int(knob.F("keepn", 1))

// unhurried returns the parents whose queues are short.
func (f *Fetcher) unhurried(now mesh.Time) (set parents.Set) {
	for i, q := range f.Parents.All() {
		if f.subscriptions[i].ready < now+kIdle && (q.Report().Grant.Room > 0 || q.IsOrigin() || kAny > 0) {
			set |= parents.Only(i)
		}
	}
	return set
}

// awaitLanes finds the blocks that lanes can be expected to bring. The rest are asked for like any other.
func (f *Fetcher) awaitLanes(now mesh.Time) {
	for slot := range f.Window.All() {
		missing := slot.Base() &^ slot.Have
		if missing == 0 || !f.Window.Contains(slot.Seq) {
			continue
		}
		missing &^= f.Window.OffLanes(slot.Seq)
		b := lanes.Block{Seq: slot.Seq, Age: f.travelled(now-f.queue, slot.Manifest)}
		for piece := range missing.All() {
			ref := wire.Ref{Seq: slot.Seq, Piece: piece}
			b.Stripe = slot.StripeOf(piece)
			carrier := f.Lanes.Carrier(b.Stripe, b.Seq)
			if carrier < 0 || f.Parents.At(carrier).Quiet(now) {
				continue
			}
			begun := f.arriving(carrier, ref) >= 0
			switch wait := f.Lanes.Awaits(b, begun, f.Clock.Age(now, slot.Manifest)); {
			case wait == lanes.OnTime:
				f.outlook.await(ref)
			case wait == lanes.Late || begun || f.Window.Holders(slot.Seq, piece).Has(carrier):
				f.outlook.queue(ref)
			}
		}
	}
}
