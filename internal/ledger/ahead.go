package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/core/mesh"
)

// An encoder with a backlog sends the next segments ahead of the answer to the first. The leader logs each straight after the one before,
// so they share their round trips and their saves. Such a request can only continue a run: whatever else might be said of its segment is
// said when the encoder sends that in its turn. See journal/bugs/num-22.md.

const (
	// MostAhead is how many segments may be sent ahead of one.
	MostAhead = mostRequests/2 - 1
	// BatchTime is the longest that they are meant to take together. That is too short for a line to be judged slow.
	BatchTime = leastCrossing / 2
)

var errOutOfTurn = fmt.Errorf("%w: send it again once the segment before it has its answer", ErrBusy)

// Ahead returns how many segments to send ahead of the one after a receipt's, at a time on the broadcast's clock, if so many have just been taken in a while.
// All of that may have been spent on the line. A feed that is not behind sends none, since they would be early.
func (r Receipt) Ahead(t mesh.Time, taken int, took time.Duration) int {
	fit, behind := time.Duration(taken)*BatchTime/max(took, time.Millisecond), (t+r.Format.Delay-r.Due)/r.Format.Segment
	return int(max(min(fit-1, behind-1, MostAhead), 0))
}

// isAhead reports whether a request was sent ahead, and its segment has yet to be committed.
func (s *state) isAhead(r *request) bool {
	return r.Handover != nil && r.Handover.Ahead && s.placeOf(r.record.ID) < 0
}

// placeOf returns where a segment is among the recent ones, or -1.
func (s *state) placeOf(id string) int {
	return slices.IndexFunc(s.Recent, func(old record) bool { return old.ID == id })
}

// pending returns the entries that have yet to be applied.
func (b *book) pending() []page { return b.Pages[b.at-b.BaseIndex:] }

// onlySegmentsPending reports whether all of those are this leader's new segments.
func (b *book) onlySegmentsPending() bool {
	return !slices.ContainsFunc(b.pending(), func(p page) bool { return p.Term != b.Term || p.Entry == nil || p.Entry.Turn == nil })
}

// extend returns the entry of a segment that was sent ahead, once the log ends with the one before. The error is errWait or errOutOfTurn.
func (l *Ledger) extend(now mesh.Time, r *request) (*entry, error) {
	m, h := &l.member, r.Handover
	last := m.book.now.Turn
	for _, p := range m.book.pending() {
		if last = *p.Entry.Turn; p.Entry.Segment.ID == r.record.ID {
			return nil, errWait
		}
	}
	if now > r.came+leastCrossing {
		return nil, errOutOfTurn
	} else if last.Feed != feedName(h.Feed) || strconv.FormatInt(last.Index+1, 10) != h.Index {
		return nil, errWait
	}
	s := m.book.tip()
	f, err := l.agree(s.Format, h)
	if err != nil || h.Again || h.Leftover || !s.isUnderway() || !m.clock.set || l.strange(evidence{Receipt: h.Receipt}) {
		return nil, errOutOfTurn
	}
	next, p := l.hearFeed(now, f, r)
	if e, _ := l.place(now, &s, f, r, next, p); e != nil {
		return e, errWait
	}
	return nil, errOutOfTurn
}
