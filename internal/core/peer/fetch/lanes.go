package fetch

// A block on a lane is asked for only if it is late, and its lane is then told to leave it out.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/x"
	"layermesh/internal/core/peer/lanes"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

const (
	// A manifest takes up to manifestTrip to come. One that takes longer was held back, and so will its blocks have been.
	manifestTrip = 400 * time.Millisecond
	// A parent has nothing else to do if it has room for a lane, and under idleQueue to send.
	idleQueue = 150 * time.Millisecond
	// Until queuedLimit of the delay, a block of the base that is in its carrier's queue is asked only of such a parent.
	queuedLimit = 0.9
	// A parent with no room for a lane is taken to keep a request waiting fullWait longer than it says: more of its lanes' blocks will come meanwhile.
	fullWait = 400 * time.Millisecond
	// No request follows a lane's block, and its parent measures its uplink by fresh receipts. So one goes with the
	// first block after laneKeepalive, and sooner if it tells of a queue of laneQueue.
	laneKeepalive = 1400 * time.Millisecond
	laneQueue     = 100 * time.Millisecond
)

// travelled returns the part of the delay for which a segment has been in the mesh.
func (f *Fetcher) travelled(now mesh.Time, slot *serving.Slot) float64 {
	return min(f.Clock.Age(now, slot.Manifest), float64(now-slot.Came+manifestTrip)/float64(slot.Format.Delay))
}

// awaitLanes finds the blocks that lanes can be expected to bring.
func (f *Fetcher) awaitLanes(now mesh.Time) {
	if !f.Lanes.Active() {
		return
	}
	for slot := range f.Window.All() {
		age, travelled := f.Clock.Age(now, slot.Manifest), f.travelled(now-f.queue, slot)
		for piece := range (slot.Base() &^ slot.Have &^ f.Window.OffLanes(slot.Seq)).All() {
			if i := f.Lanes.Carrier(slot, piece); i != lanes.None && !f.Parents.At(i).Quiet(now) {
				f.awaitLane(i, slot, piece, age, travelled)
			}
		}
	}
}

func (f *Fetcher) awaitLane(i int, slot *serving.Slot, piece int, age, travelled float64) {
	q, ref := f.Parents.At(i), wire.Ref{Seq: slot.Seq, Piece: piece}
	begun := f.subscriptions[i].arriving(ref) >= 0
	held := begun || f.Window.Holders(slot.Seq, piece).Has(i)
	switch wait := f.Lanes.Awaits(slot, piece, age, travelled, begun); {
	case wait == lanes.OnTime:
		f.outlook.await(ref)
	case wait == lanes.Overdue && held && !q.Proven():
		if !q.Unreliable() {
			q.TimeOut()
		}
	case wait == lanes.Late && !(x.On("lastl") && age > x.F("lastq", 2) && (slot.Base()&^slot.Have).Len() == 1), held && age < queuedLimit && !(age > x.F("lastq", 2) && (slot.Base()&^slot.Have).Len() == 1):
		f.outlook.delay(ref)
	}
}

// helpers returns the parents that may be asked for a block. Only some may be for one that is late on its lane.
func (f *Fetcher) helpers(now mesh.Time, p pending, slot *serving.Slot, piece int) (set parents.Set) {
	if !p.late.Has(piece) {
		return ^set
	}
	for i, q := range f.Parents.All() {
		if f.subscriptions[i].ready < now+idleQueue && (f.Lanes.HasRoom(i) || q.IsOrigin()) {
			set |= parents.Only(i)
		}
	}
	return set &^ parents.Only(f.Lanes.Carrier(slot, piece))
}

// wait returns how long a request would queue at a parent.
func (f *Fetcher) wait(now mesh.Time, i int) time.Duration {
	wait := max(f.subscriptions[i].ready-now, 0)
	if f.Lanes.Takes() && !f.Lanes.HasRoom(i) && !f.Parents.At(i).IsOrigin() {
		wait += fullWait
	}
	return wait
}

// takeOff has a block's lane leave it out, since it is being had from another parent.
func (f *Fetcher) takeOff(other int, ref wire.Ref) {
	slot := f.Window.Slot(ref.Seq)
	if slot == nil || f.Window.OffLanes(ref.Seq).Has(ref.Piece) {
		return
	}
	i := f.Lanes.Carrier(slot, ref.Piece)
	if i == lanes.None || i == other {
		return
	}
	told := f.subscriptions[i].cancel(ref)
	if told {
		f.Window.TakeOffLane(ref.Seq, ref.Piece)
	}
}

// noteBlock tells the router of a block that has come, and any other parent that was to send it.
func (f *Fetcher) noteBlock(now mesh.Time, i int, slot *serving.Slot, piece int, unasked bool) {
	if !f.Lanes.Active() || !slot.Base().Has(piece) {
		return
	}
	ref := wire.Ref{Seq: slot.Seq, Piece: piece}
	f.Lanes.Came(slot, piece, i, f.travelled(now, slot))
	f.takeOff(i, ref)
	if !unasked {
		return
	}
	f.Downlink.Reserve(slot.Len(piece))
	for other := range f.requests.askedOf(ref).All() {
		told := f.subscriptions[other].cancel(ref)
		if told { // or else the parent would still count it as open
			f.requests.close(other, ref)
		}
	}
	if f.subscriptions[i].oweReceipt(now, f.queue) {
		f.news = true
	}
}

// oweReceipt follows a lane's block, and reports whether the parent is now to be told how that came. Lag is the viewer's own.
func (s *subscription) oweReceipt(now mesh.Time, lag time.Duration) bool {
	quiet := now - s.told
	s.owed = s.owed || quiet > laneKeepalive || quiet > urgentReceipt && s.receipt.Delay > laneQueue+lag
	return s.owed
}

// Needed returns the parents that are not to be given up while others would do: those with over one lane of the base, and those with one if another has none.
func (f *Fetcher) Needed() (set parents.Set) {
	most := 1
	for i, q := range f.Parents.All() {
		if q.Proven() && !q.Queued() && !q.IsOrigin() {
			most = min(most, f.Lanes.Held(i))
		}
	}
	for i := range f.Parents.All() {
		if f.Lanes.Held(i) > most {
			set |= parents.Only(i)
		}
	}
	return set
}
