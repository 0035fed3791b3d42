package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The timetable follows the encoder's clock but not its moods: players show a
// segment when it is due, so uneven due times would be an uneven picture.

// mostVoids bounds the signatures that one entry calls for. A longer outage is a pause.
const mostVoids = 600

// slew is how far the step between two due times may differ from a segment's
// length. At 0.2% it outruns any crystal's drift, and nobody can see it.
func slew(f stream.Format) time.Duration {
	return max((f.Segment / 500).Truncate(time.Millisecond), time.Millisecond)
}

// step is the least time between two due times.
func step(f stream.Format) time.Duration { return f.Segment - slew(f) }

// Patience is how late a segment may be and still keep its place, at the cost
// of its own time in the mesh. Any later, and the feed has dropped and returned.
func Patience(f stream.Format) time.Duration { return f.Delay / 4 }

// horizon is the latest due time that may be signed now. It bounds what every
// viewer must hold, and the numbers that a lost disk can have used.
func horizon(f stream.Format, now mesh.Time) mesh.Time {
	return (now + f.Delay + f.Segment).Truncate(time.Millisecond)
}

// LeastKept is how many segments stay on disk, however few are asked for.
func LeastKept(f stream.Format) int { return 2*f.Window() + 2 }

// began returns the latest that a broadcast can have begun, given a place in it and what its format says.
func began(f stream.Format, m stream.Mark) mesh.Time {
	latest := m.Due - min(time.Duration(m.Seq-1), stream.MaxAge/step(f))*step(f)
	return min(cmp.Or(f.Began, latest), latest)
}

// ceiling returns the highest number that can be due at a time. It is reckoned from the broadcast's
// start, and not from a later place, so it is the same whoever is the witness, and still holds after a jump.
func ceiling(f stream.Format, due mesh.Time) uint32 {
	return uint32(min(1+(due-f.Began)/step(f), stream.MaxSeq+1))
}

// WithLadder returns a format that has a ladder: its own, or else the one that is assumed of a feed that names none.
func WithLadder(f stream.Format) stream.Format {
	if len(f.Ladder) == 0 && f.Sliced {
		f.Ladder = stream.SlicedLadder(4000)
	} else if len(f.Ladder) == 0 {
		f.Ladder = []int{400, 500, 700, 1000, 1400}
	}
	return f
}

// agree returns the format that a broadcast has once it takes a segment, or says why it cannot take it.
// One with no ladder takes that of its first segment. Unless the settings fix it, the rates above the base may then change, as may those of all slices.
func (l *Ledger) agree(f stream.Format, h *Handover) (stream.Format, error) {
	if len(f.Ladder) == 0 || len(l.cfg.Format.Ladder) == 0 && (f.Sliced || f.MayBecome(h.Ladder)) {
		f.Ladder = h.Ladder
	}
	f = WithLadder(f)
	err := cmp.Or(f.Validate(), f.Fits(h.Layers[:len(h.Layers)-min(max(h.Annexed, 0), len(h.Layers))]), f.Allows(h.Coding))
	switch {
	case len(h.Ladder) > 0 && !slices.Equal(h.Ladder, f.Ladder):
		err = fmt.Errorf("its ladder is %v kbit/s, but this broadcast's is %v; encode to that, or begin another broadcast", h.Ladder, f.Ladder)
	case h.Length != 0 && h.Length != f.Segment:
		err = fmt.Errorf("it lasts %d ms, but this broadcast's last %d; restart the encoder", h.Length.Milliseconds(), f.Segment.Milliseconds())
	case len(h.Extras) > stream.MaxExtrasLen:
		err = fmt.Errorf("it has %d bytes of extras; the most is %d", len(h.Extras), stream.MaxExtrasLen)
	}
	if err != nil {
		return f, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return f, nil
}

// slot is the place that a new segment is to have.
type slot struct {
	stream.Mark
	broke bool // it does not follow on from the place before
}

// follow finds a new segment its slot. Natural is when it would be due if nothing had gone before it.
// Up to skipped places before it, whose video the encoder has dropped, are numbered too if they are overdue.
func (s *state) follow(f stream.Format, now, natural mesh.Time, skipped int) (slot, error) {
	prev, patience := s.Last, Patience(f)
	if skipped > 0 || s.Programme.Opens() {
		patience = f.Segment / 2 // it is not late, but follows some that were left out
		voids := min(time.Duration(skipped), (now-prev.Due)/f.Segment, (natural-prev.Due-f.Segment/2)/f.Segment)
		if voids > 0 && voids <= mostVoids && s.Floor <= prev.Due+f.Segment {
			prev = stream.Mark{Seq: prev.Seq + uint32(voids), Due: prev.Due + voids*f.Segment}
		}
	}
	live := max(now.Truncate(time.Millisecond)+time.Millisecond, s.Floor)
	next := slot{Mark: stream.Mark{Seq: prev.Seq + 1, Due: natural}}
	switch even := prev.Due + f.Segment; {
	case prev.Seq > 0 && natural <= even+patience && live <= even+slew(f):
		next.Due = min(max(natural, even-slew(f), live), even+slew(f))
	case natural < live:
		return next, ErrOverdue
	default:
		next.broke = true
	}
	if err := crowds(f, next.Due, natural); err != nil {
		return next, err
	} else if ahead := next.Due - horizon(f, now); ahead > 0 {
		return next, fmt.Errorf("%w by %v", ErrEarly, ahead)
	}
	return next, nil
}

// jump finds a slot for the first segment of a disk that is in doubt, and was opened at a time. By how much
// that is behind, nobody can say, so the slot is past all that can have been signed or promised by then.
func (s *state) jump(opened, natural mesh.Time) (slot, error) {
	f := s.Format
	if natural < max(s.Floor, s.Last.Due, horizon(f, opened))+step(f) {
		return slot{}, fmt.Errorf("%w: its place may have been taken before the disk was lost", ErrOverdue)
	}
	return slot{stream.Mark{Seq: max(s.Last.Seq+1, ceiling(f, natural)), Due: natural}, true}, nil
}

// fill completes the record of a new segment, in a slot and a format.
func (s *state) fill(r *record, at slot, f stream.Format, h *Handover, index int64) {
	at.broke = at.broke || h.Coding.Group.Place > 0 && (index != s.Turn.Index+1 || s.Programme.Opens()) // its group began in video that was dropped, or in another match
	at.broke = at.broke || s.Turn.Sound != "" && s.Turn.Sound != h.Sound
	before := Receipt{Mark: s.Last, Format: stream.Format{Clock: s.Format.Clock}, Breaks: s.Breaks, Run: s.Run}
	last := before.heading()
	if s.Doubt {
		last = stream.Heading{Seq: at.Seq - 1, Breaks: at.Seq - 1} // there cannot have been more, so these counts rise too
	} else if voids := before.voids(f, at.Seq); len(voids) > 0 {
		r.After, last = &before, voids[len(voids)-1]
	}
	r.place(stream.Heading{Seq: at.Seq, Due: at.Due, Format: f}.After(last, stream.Contents{Long: h.Long, Breaks: at.broke, Coding: h.Coding}))
}
