package door

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A turn may be kept so early, and so late. If the door has been away, it may be kept so long after its return, up to longestAway.
	earliest    = 250 * time.Millisecond
	latest      = 5 * time.Second
	longestAway = 30 * time.Second
	// LongestWait is the furthest that a turn is booked. Whoever is left over is told that, and must then ask again.
	LongestWait = 30 * time.Minute
	// A source that holds fewTurns is heavy. Heavy sources together have every second turn while others
	// want them, and one holds no more than would fill heavyHold of their turns.
	fewTurns  = 4
	heavyHold = 20 * time.Second
	// The first looseFor of a queue is booked before the cost of its refusals has been measured. So its turns are further apart,
	// by one part in looseDivisor. Newcomers walk in by any gaps.
	looseFor     = 12 * time.Second
	looseDivisor = 5
	// Turns are overbooked by as many as were not kept, of the last showMemory, but no more than mostOverbooked times.
	showMemory     = 200
	mostOverbooked = 8
)

// entry is a source's call or turn.
type entry struct {
	source mesh.Source
	at     mesh.Time
	quoted bool // as in a turn
}

// rank is how firmly a turn is held.
type rank uint8

const (
	ordinary rank = iota
	heldOver      // it is from before a stall or a restart, or its visit was cut short
	putOff        // its holder has been, once
	firm          // twice, or it has been brought forward
)

// turn is one that a source holds.
type turn struct {
	at     mesh.Time
	rank   rank
	quoted bool // it was reserved, so its holder has a pass that names just this time
}

// queue is entries in order of time.
type queue []entry

func (q queue) due(by mesh.Time) bool { return len(q) > 0 && q[0].at <= by }

func (q *queue) pop() entry {
	e := (*q)[0]
	*q = (*q)[1:]
	return e
}

// lane is the turns of one class of source.
type lane struct {
	turns queue
	next  mesh.Time // the first that is free
}

// book holds the turns that have been given out.
type book struct {
	light, heavy lane
	late         lane          // turns that were put off
	favoured     lane          // and those that were brought forward, or put off twice
	slack        time.Duration // the gaps that have been left for that, since the queue was last on time
	missed       float64       // the part of recent turns that nobody kept
}

// add gives a source the first free turn from some time on, where a visit takes each.
func (b *book) add(now, from mesh.Time, key mesh.Source, s *source, each time.Duration) mesh.Time {
	l, at, step := b.place(now, from, s, each)
	if !b.hasRoom(now, at, s, each) {
		return min(at, now+LongestWait)
	}
	l.next = at + step
	return l.give(key, s, turn{at: at})
}

// place returns that turn, its lane, and for how long it would take the lane.
func (b *book) place(now, from mesh.Time, s *source, each time.Duration) (l *lane, at mesh.Time, step time.Duration) {
	step = time.Duration(float64(each) * max(1-b.missed, 1.0/mostOverbooked))
	l = &b.light
	at = max(l.next, from)
	if len(s.turns) >= fewTurns {
		l, at = &b.heavy, max(at, b.heavy.next)
	}
	if at < now+looseFor {
		step += step / looseDivisor
	}
	if l == &b.heavy || at < b.heavy.next {
		step *= 2
	}
	return l, at, step
}

// hasRoom reports whether a source may be given one more turn, at some time.
func (b *book) hasRoom(now, at mesh.Time, s *source, each time.Duration) bool {
	return at <= now+LongestWait && len(s.turns) <= max(int(heavyHold/(2*each)), fewTurns) && b.len() < mostKept
}

// laneAfter returns the one in which a turn of some rank goes if it is put off.
func (b *book) laneAfter(r rank) *lane {
	if r >= putOff {
		return &b.favoured
	}
	return &b.late
}

// runLate notes that a turn has been put off, though its holder has yet to ask for the next. That can be no sooner than some time.
func (b *book) runLate(r rank, from mesh.Time) {
	l := b.laneAfter(r)
	l.next = max(l.next, from)
}

// putOff gives a source a turn in the late lane, from some time on. So will those be given whose turns come meanwhile,
// until the queue has caught up. A gap is left at its end for that. These turns are loosely spaced, and any who are on time fill in.
func (b *book) putOff(now, from mesh.Time, key mesh.Source, s *source, each time.Duration) mesh.Time {
	from = max(now, from)
	at := b.late.give(key, s, turn{at: max(from, b.late.next), rank: putOff})
	b.late.next = at + each + each/looseDivisor
	if more := (at-from)*looseDivisor/(looseDivisor+1) - b.slack; more > 0 {
		b.leaveGap(more)
	}
	return at
}

// putOffAgain gives a turn ahead of the late lane, in which its holder has waited already. That lane's end makes room for it.
func (b *book) putOffAgain(now, from mesh.Time, key mesh.Source, s *source, each time.Duration) mesh.Time {
	at := b.favoured.give(key, s, turn{at: max(now, from, b.favoured.next), rank: firm})
	b.favoured.next = at + each + each/looseDivisor
	b.late.next = max(b.late.next+each, b.favoured.next)
	b.leaveGap(each)
	return at
}

func (b *book) leaveGap(gap time.Duration) { b.light.next, b.slack = b.light.next+gap, b.slack+gap }

func (b *book) len() int {
	return len(b.light.turns) + len(b.heavy.turns) + len(b.late.turns) + len(b.favoured.turns)
}

// give books a turn. It is nearly always the lane's last.
func (l *lane) give(key mesh.Source, s *source, t turn) mesh.Time {
	i, _ := slices.BinarySearchFunc(l.turns, t.at+1, func(e entry, at mesh.Time) int { return cmp.Compare(e.at, at) })
	l.turns = slices.Insert(l.turns, i, entry{key, t.at, t.quoted})
	s.turns = slices.Insert(s.turns, s.firstFrom(t.at+1), t)
	return t.at
}

func (b *book) lanes() [4]*lane { return [...]*lane{&b.light, &b.heavy, &b.late, &b.favoured} }

// past removes the turns up to some time, and yields each, kept or not.
func (b *book) past(by mesh.Time) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if len(b.late.turns)+len(b.favoured.turns) == 0 {
			b.slack = 0
		}
		for _, l := range b.lanes() {
			for l.turns.due(by) && yield(l.turns.pop()) {
			}
		}
	}
}

// settle notes and reports whether a turn that is past was missed. Its source may have been forgotten, if it was not.
func (b *book) settle(s *source, at mesh.Time) (missed bool) {
	b.missed -= b.missed / showMemory
	if s != nil {
		_, missed = s.take(s.indexOf(at))
	}
	if missed {
		b.missed += 1.0 / showMemory
	}
	if b.len() == 0 {
		b.missed = 0 // the next crowd is not this one
	}
	return missed
}
