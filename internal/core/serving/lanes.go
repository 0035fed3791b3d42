package serving

import (
	"math"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// mostChanges bounds what is remembered of a child that keeps changing its mind.
const mostChanges = 16

// lanes is what a parent has granted one child. Several segments are under way at once, so it takes a history to say which are carried.
type lanes struct {
	turn      uint8
	held      stream.Stripes
	before    stream.Stripes // that it held before the changes
	changes   []change       // oldest first
	reach     wire.ByStripe
	cancelled []wire.Ref // the latest blocks that it has had from elsewhere
}

// HasLanes reports whether the child has been granted any.
func (c *Child) HasLanes() bool { return c.lanes.held != 0 }

// Reach returns how many viewers the child says that it reaches with a stripe.
func (c *Child) Reach(stripe int) int { return int(c.lanes.reach[stripe]) }

// least returns the stripe that reaches fewest, of those that are held. There must be one.
func (l *lanes) least() (stripe int) {
	fewest := uint8(math.MaxUint8)
	for k := range l.held.All() {
		if l.reach[k] <= fewest {
			stripe, fewest = k, l.reach[k]
		}
	}
	return stripe
}

// change begins or ends some lanes, from a segment on.
type change struct {
	from    uint32
	stripes stream.Stripes
	begins  bool
}

func (c change) apply(to stream.Stripes) stream.Stripes {
	if c.begins {
		return to | c.stripes
	}
	return to &^ c.stripes
}

// change makes one.
func (l *lanes) change(c change) {
	l.held = c.apply(l.held)
	l.changes = append(l.changes, c)
	l.forget(0)
}

// forget lets go of the changes that hold for every segment from one on.
func (l *lanes) forget(oldest uint32) {
	for len(l.changes) > mostChanges || len(l.changes) > 0 && l.changes[0].from <= oldest {
		l.before = l.changes[0].apply(l.before)
		l.changes = slices.Delete(l.changes, 0, 1)
	}
}

func (l *lanes) cancel(ref wire.Ref) {
	if len(l.cancelled) == wire.MaxWants/2 {
		l.cancelled = slices.Delete(l.cancelled, 0, 1)
	}
	l.cancelled = append(l.cancelled, ref)
}

// carries reports whether a block is to be sent unasked.
func (l *lanes) carries(slot *Slot, piece int) bool {
	stripes := l.before
	for _, c := range l.changes {
		if c.from <= slot.Seq {
			stripes = c.apply(stripes)
		}
	}
	return stripes != 0 && slot.Base().Has(piece) && stripes.Has(slot.StripeOf(piece)) && !slot.Backlog && !slices.Contains(l.cancelled, wire.Ref{Seq: slot.Seq, Piece: piece})
}
