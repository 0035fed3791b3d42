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

// obeyed is an order as the log has it.
type obeyed struct {
	Order
	At mesh.Time
}

// obey returns the entry for an order, with errWait, or else the answer to it.
// A disk that is in doubt obeys too: only a new segment ends the doubt, and between matches only an order lets one in.
func (l *Ledger) obey(now mesh.Time, order Order) (*entry, error) {
	s, o := &l.member.book.now, &obeyed{order, l.member.clock.time(now)}
	if slices.Contains(s.Orders, o.ID) {
		return nil, nil
	} else if s.lost() {
		return nil, ErrLost
	}
	next, err := s.after(o)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &entry{Order: o, Bulletin: s.bulletin(stream.Programme).replaced(o.At, next.Bill().Encode())}, errWait
}

func (s *state) after(o *obeyed) (programme.Programme, error) {
	f := s.Format
	return s.Programme.Obey(o.Order.Order, programme.Air{Now: o.At, Last: s.Last.Seq, Began: f.Began - f.Delay, Until: s.Last.Due + f.Segment})
}

// applyProgramme takes in what an entry means to the programme, before the rest of the state does.
func (s *state) applyProgramme(e *entry) {
	if o := e.Order; o != nil {
		s.Programme, _ = s.after(o) // the leader has tried it on this very state
		s.Orders = slices.Concat(s.Orders[max(len(s.Orders)+1-keptOrders, 0):], []uint64{o.ID})
	}
	if e.Turn != nil {
		s.Programme = s.Programme.Fed(e.Segment.Seq)
	}
	if e.Turn != nil && !slices.Equal(e.Format.Ladder, s.Format.Ladder) {
		s.Recent = nil // signed again with the new ladder, they would not be the same bytes
	}
}

// isAtRest reports whether one match has left the screens, and the next has had no segment. That may then bring another ladder.
func (s *state) isAtRest() bool { return s.Programme.Between() && s.At > s.Last.Due+s.Format.Segment }
