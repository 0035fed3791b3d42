package ledger

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/sourceclock"
)

// pace follows one feed, to guess which moment of the match each of its segments shows, in case its [Source] does not say. That is mostly the moment
// when it was ready. But a feed that has been held up gives its backlog all at once, and those are of earlier moments.
type pace struct {
	index  int64         // of its last segment
	ready  mesh.Time     // when that was
	late   time.Duration // and how long it had been held up
	making time.Duration // and how long before that its first picture was made
	usual  time.Duration // that, by its encoder's date, of the last segment that was not held up
	hasty  bool          // it came much sooner after the one before than it lasts
	rested mesh.Time     // when it will have got over the last time that it was held up
	steady mesh.Time     // when the feed was last keeping time
	owed   time.Duration // how far it is behind its own count of segments, whether it was held up or has lost some of its input
	square mesh.Time     // when it last owed next to nothing
}

// after returns the pace once there has been another segment.
func (p pace) after(f stream.Format, index int64, ready mesh.Time) pace {
	if p == (pace{}) {
		p = pace{index: index, ready: ready, steady: ready, square: ready}
		if index > 0 {
			p.making = f.Segment
		}
		return p
	} else if index >= 0 && index <= p.index {
		return p
	}
	next := pace{index: index, ready: ready, hasty: ready < p.ready+f.Segment/2, steady: ready, square: ready, rested: p.rested, usual: p.usual}
	slip := ready - p.ready - time.Duration(min(index-p.index, mostVoids))*f.Segment
	// One that keeps time again, or never makes the time up, has left that much out.
	if late := p.late + slip; index >= 0 && late > 0 && slip.Abs() > f.Segment/4 && ready < p.steady+f.Delay+f.Segment {
		next.late, next.steady = late, p.steady
	}
	if index >= 0 && ready < p.square+f.Delay+f.Segment { // or else it has lost that much for good
		next.owed = max(p.owed+slip-slew(f), 0)
	}
	if next.owed > f.Segment/2 {
		next.square = p.square
	}
	if p.late+slip > -f.Segment/2 { // or else it is a recording, which takes no time to make
		next.making = next.late + f.Segment
	}
	if next.late > behindBy(f) {
		next.rested = ready + f.Delay/2
	}
	return next
}

// longest returns how long its last segment may have taken to make, given how long that seems. A backlog's dates are too late until
// all of it has come. So they can keep a segment out of a match, but cannot show that the match is whole.
func (p pace) longest(making time.Duration) time.Duration {
	if p.usual == 0 {
		return making
	}
	return max(making, p.usual+p.late)
}

// Source says which moment of an encoder's input a segment shows. Its zero value says nothing.
type Source struct {
	Name     string        // of the input's clock, or several with commas between. Encoders that have one in common share that clock.
	Ticks    int64         // of its first picture, as in MPEG-TS
	Making   time.Duration `json:",omitzero"` // how long before it was ready that picture had been made, at the least
	Captured bool          `json:",omitzero"` // that is exact, since its encoder made or captured the picture
}

// furthestApart is how far two encoders of one source may be from each other. Beyond that, its clock has jumped, or is not the same.
const furthestApart = 5 * time.Second

// since returns how much later in the source one segment is than another, if that is known.
func (s Source) since(other Source) (time.Duration, bool) {
	d, shared := s.offset(other)
	return d, shared && d.Abs() <= furthestApart
}

// offset returns the difference of their timestamps, and whether those are by one clock.
func (s Source) offset(other Source) (time.Duration, bool) {
	return sourceclock.Between(other.Ticks, other.Name, s.Ticks, s.Name)
}

// covers reports whether the broadcast has already had the moment that another feed's segment shows.
func (s *state) covers(f stream.Format, h *Handover, other turn, p pace) bool {
	if f.Sliced {
		return s.coversFile(f, h.Extras, other)
	}
	return s.coversLayers(f, other, p)
}

func (s *state) coversLayers(f stream.Format, other turn, p pace) bool {
	ours, theirs, dated := s.Turn.ages(other, p)
	d, known := other.Source.since(s.Turn.Source)
	// Whatever a take-over repeats puts the broadcast further behind its feed. Once that has added up, the next leaves some out instead.
	lag := s.Last.Due + f.Segment - f.Delay - other.Handed
	if ours > theirs+f.Segment/2 { // that much is the lead of its input
		lag -= ours - theirs
	}
	if known { // which shows its lead, whatever the dates say
		lag = s.Last.Due - f.Delay - s.Turn.Handed + f.Segment - d
	}
	mayRepeat := !known || dated && d < f.Segment*9/10
	switch {
	case s.Turn.Feed != "" && other.Index != 0 && !p.hasty && mayRepeat && lag > max(Patience(f)*9/10, f.Segment*3/2):
		return true
	case known:
		return d <= f.Segment/10
	case dated:
		return other.Handed-theirs <= s.Turn.Handed-ours+f.Segment/10
	}
	// Two encoders are seldom in step. The standby takes over with the last segment that it had ready by the time
	// that the other's was expected, and not the first after. Under a segment is shown twice, and none of the delay is lost.
	reached := min(s.Turn.Handed-ours, s.Last.Due-f.Delay)
	if !p.hasty { // a whole file can be handed over in that time
		reached += f.Segment / 10
	}
	return s.Turn.Feed != "" && other.Handed-theirs <= reached
}

// ages returns how long before they were ready the feed's last segment and another feed's were made, by their encoders' dates if it can.
// Otherwise the doubt is settled so that nothing is left out. This feed was held up for all that it owes,
// and the other only if it has begun to make that up, or if both were.
func (last turn) ages(other turn, p pace) (ours, theirs time.Duration, dated bool) {
	ours, theirs = last.Source.Making, other.Source.Making
	if ours > 0 && theirs > 0 && (ours-theirs).Abs() <= furthestApart { // or they could not be joined without a long pause
		return ours, theirs, true
	}
	return last.Late, max(p.late, min(p.owed, last.Late)), false
}

// lagsAfter returns Lags once the feed's next segment is taken, at a time, and given a due time. It counts if it is late, and has made up
// none of that, and was on its way for most of the time since the last. So neither a backlog that drains nor a slow disk is blamed on the line.
func (last turn) lagsAfter(f stream.Format, taken, due mesh.Time, onItsWay time.Duration) int {
	if gap := taken - last.Taken; taken+f.Delay > due+behindBy(f) && gap >= step(f) && onItsWay > gap/2 {
		return last.Lags + 1
	}
	return 0
}

// behindBy is how much of the delay a feed may cost before it has fallen behind.
func behindBy(f stream.Format) time.Duration { return max(Patience(f)/2, leastGrace) }
