package door

// A knock cannot say which of a port's streams it is for, so it is quoted the end of the one queue. A reservation does say. Each stream
// has a clock, which shows where its queue would end if it had an equal part of the door to itself. One whose clock is well before its
// quote is waiting for another stream's crowd, and is given that earlier turn. See journal/channels.md.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// LeastGain is the least by which a turn is brought forward. Two quotes for one place in the queue differ by less.
const LeastGain = mostHeld + time.Second

// clock is one stream's.
type clock struct {
	stream uint64
	next   mesh.Time
}

// Favour comes before [Door.Reserve], at a port that has several streams. It reports whether it has booked an
// earlier turn in place of that, which [Door.Ask] then gives.
func (d *Door) Favour(now mesh.Time, from mesh.Source, quoted mesh.Time, stream uint64) bool {
	d.forget(now)
	own, each := d.clockOf(now, stream), d.pace.each()
	at := own.next
	gains := at+LeastGain <= quoted && d.book.len() < mostKept
	// An office has its turns brought forward too, within a share. Beyond that it may be a flood, which must not move the clock.
	known := cmp.Or(d.sources[from], &source{})
	if gains && (len(known.turns) >= fewTurns || known.calls > household) && !d.excuses(now, Direct, doubtShare) {
		return false
	}
	own.next = max(at, min(at+each*time.Duration(max(len(d.clocks), 2)), quoted))
	if !gains {
		return false
	}
	s := d.note(now, from)
	s.repeats, s.sooner = mostRepeats, now+mostHeld
	d.counts.Booked++
	d.book.favoured.give(from, s, turn{at: at, rank: firm}) // so it is not put off when the others' queue runs late
	d.book.leaveGap(each)
	if d.book.late.next > now { // those who have been put off will not be again, so their turns must leave room too
		d.book.late.next += each
	}
	return true
}

// AskFor is [Door.Ask] at a port that has several streams, for a call that has been let in far enough to name its own.
func (d *Door) AskFor(now mesh.Time, from mesh.Source, stream uint64) (wait time.Duration, ok bool) {
	d.forget(now)
	s := d.sources[from]
	if s == nil || s.unasked == 0 || len(s.putOff) > 0 {
		return d.Ask(now, from)
	}
	_, quoted, _ := d.book.place(now, d.firstFree(now), s, d.pace.each())
	if !d.Favour(now, from, quoted, stream) {
		return d.Ask(now, from)
	}
	s.unasked--
	return max(s.turns[0].at-now, 0), true
}

// clockOf returns a stream's, and forgets those that have no queue.
func (d *Door) clockOf(now mesh.Time, stream uint64) *clock {
	d.clocks = slices.DeleteFunc(d.clocks, func(c clock) bool { return c.next < now })
	i := slices.IndexFunc(d.clocks, func(c clock) bool { return c.stream == stream })
	if i < 0 {
		i, d.clocks = len(d.clocks), append(d.clocks, clock{stream, now})
	}
	return &d.clocks[i]
}
