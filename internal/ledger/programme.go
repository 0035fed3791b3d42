package ledger

import (
	"errors"
	"fmt"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// The programme is in the log with the segments. So each segment is in exactly one match, at every
// member, and none is signed after a match has been ended, whoever leads by then.

// ErrOffAir refuses a segment between matches. The encoder drops it, and goes on.
var ErrOffAir = errors.New("no match is live, so this video is not going out; start one on the dashboard, or with `layermesh match start`")

// keptOrders is how many of the last orders are recognised if they are repeated.
const keptOrders = mostRequests

// Order is a change of the programme. Its ID is drawn at random, and is the same in a repeat.
type Order struct {
	ID uint64
	programme.Order
}

// obey returns the entry for an order, with errWait, or else the answer to it.
// A disk that is in doubt obeys too: only a new segment ends the doubt, and between matches only an order lets one in.
func (l *Ledger) obey(now mesh.Time, o *Order) (*entry, error) {
	s, t := &l.member.book.now, l.member.clock.time(now)
	if slices.Contains(s.Orders, o.ID) {
		return nil, nil
	} else if s.lost() {
		return nil, ErrLost
	}
	next, err := s.Programme.Obey(o.Order, programme.Air{Now: t, Last: s.Last.Seq, Began: s.Format.Began - s.Format.Delay, Until: s.Last.Due + s.Format.Segment})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &entry{Order: o.ID, Programme: &next, Bulletin: s.bulletin(stream.Programme).replaced(t, next.Bill().Encode())}, errWait
}

// applyProgramme takes in what an entry means to the programme.
func (s *state) applyProgramme(e *entry) {
	if e.Programme != nil {
		s.Programme, s.Orders = *e.Programme, slices.Concat(s.Orders[max(len(s.Orders)+1-keptOrders, 0):], []uint64{e.Order})
	}
	if e.Turn != nil {
		s.Programme = s.Programme.Fed(e.Segment.Seq)
	}
}
