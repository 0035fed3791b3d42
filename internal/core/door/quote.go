package door

// A direct visit begins with a knock, whose address may be forged. So a knock is only quoted a wait, which books nothing.
// The answer bears a stamp, and a caller that returns it has proved its address. It may then reserve that turn, or come in.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// quoteBytes is what the answer to a knock takes.
	quoteBytes = 60
	// A quote holds a place until it is reserved, or all of a stampede would be quoted one turn. Those that
	// never are, as forged ones, fade in about quoteFade, and together hold no more than mostHeld.
	quoteFade = time.Second
	mostHeld  = 2 * time.Second
	// An old quote is good for a turn no more than mostStale before the queue's end.
	mostStale = 5 * time.Second
	// A queue that is inherited is taken to have grown no more than mostGrowth times as fast as it was served.
	// It is taken to have stopped mostHeld before the restart, since a queue that runs late loses less than one with a gap.
	mostGrowth = 5
	// A source that was quoted in the light lane may reserve there until it has manyTurns, since its viewers can be quoted all at once.
	manyTurns = 4 * fewTurns
	// A carrier's NAT inherits many turns. But a source may have hoarded quotes, so after mostInherited calls it shares
	// inheritedShare of the door with all such, as it would have done in the heavy lane.
	mostInherited  = 8 * household
	inheritedShare = 0.5
	// A restarted tracker takes resumedFor to gather its census and its founders.
	resumedFor = 20 * time.Second
	// Its first quotes come in a burst, and many are never reserved. The places that those hold would leave a gap, but for resumedOverlap.
	resumedOverlap = mostHeld / 4
)

// quotes is what a door remembers of those that it has given. Forged knocks can make neither figure grow for long.
type quotes struct {
	held    time.Duration // of the queue, by those who have yet to reserve
	at      mesh.Time     // when that was so
	invited mesh.Time     // until when the visits will take of those who were asked to walk in past a queue

	firstGiven, firstTurn mesh.Time     // of the first that was inherited
	resumed               time.Duration // the spacing of the old queue, if that is known
}

// Quote returns how long a source, which need not have proved its address, would have to wait. With no wait, it may [Door.Come] at once.
func (d *Door) Quote(now mesh.Time, from mesh.Source) time.Duration {
	d.forget(now)
	s := cmp.Or(d.sources[from], &source{})
	if d.invites(now, s) {
		return 0
	}
	d.counts.Quoted++
	d.pace.refusals += float64(quoteBytes) / refusalBytes
	_, at, step := d.book.place(now, d.firstFree(now), s, d.spacing(now))
	q := &d.quotes
	q.held = time.Duration(float64(q.held) * math.Exp(-float64(now-q.at)/float64(quoteFade)))
	wait := at + q.held - now
	q.held, q.at = min(q.held+step, mostHeld), now
	return min(max(wait, earliest), LongestWait)
}

// invites reports whether a source is to walk in. Half of the patience is left for those who are on their way already.
func (d *Door) invites(now mesh.Time, s *source) bool {
	patience := d.patienceFor(now, s)
	switch {
	case s.mayReturn(1), s.calls < household && len(s.turns) == 1 && s.turns[0].at <= now: // it may have called in vain
		return true
	case patience > gap:
		return d.busy-now < patience/2
	case max(d.busy, d.quotes.invited)-now >= gap:
		return false
	}
	d.quotes.invited = max(d.quotes.invited, d.busy, now) + d.pace.each()
	return true
}

// Reserve books the turn that a source was quoted, once it has proved its address.
func (d *Door) Reserve(now mesh.Time, from mesh.Source, quoted mesh.Time) {
	d.forget(now)
	s := d.note(now, from)
	s.direct = true
	each := d.spacing(now)
	l, free, step := d.book.place(now, d.firstFree(now), s, each)
	if !d.book.hasRoom(now, free, s, each) {
		return
	}
	d.counts.Booked++
	d.quotes.held = max(d.quotes.held-step, 0)
	end := free
	if len(s.turns) < manyTurns {
		end = max(d.book.light.next, d.firstFree(now))
	}
	l.give(from, s, turn{at: max(quoted, end-mostStale), quoted: true})
	l.next = free + step
}

// Resume takes the length of the queue that the door had before a restart, and its [Door.Spacing], if its host has kept those.
// A new door has measured nothing, and its first visits are dear. So it books at the old rate for a while.
func (d *Door) Resume(now mesh.Time, wait, spacing time.Duration) {
	if wait > 0 && spacing > 0 {
		d.book.light.next, d.quotes.resumed = max(d.book.light.next, now+min(wait-resumedOverlap, LongestWait)), spacing
	}
}

// Booking is a turn that its holder cannot prove.
type Booking struct {
	Source mesh.Source
	At     mesh.Time
}

// Bookings returns all such that have yet to come. They were given by [Door.Ask], and a socket shows no pass.
func (d *Door) Bookings(now mesh.Time) (all []Booking) {
	for _, l := range d.book.lanes() {
		for _, e := range l.turns {
			if !e.quoted && e.at >= now {
				all = append(all, Booking{e.source, e.at})
			}
		}
	}
	return all
}

// Restore takes those of the door before a restart. Their places in the queue are for [Door.Resume] to keep.
func (d *Door) Restore(now mesh.Time, all []Booking) {
	d.back = now + latest
	slices.SortFunc(all, func(a, b Booking) int { return cmp.Compare(a.At, b.At) })
	for _, b := range all {
		if b.At < now-longestAway || b.At > now+LongestWait || d.book.len() >= mostKept {
			continue
		}
		s := cmp.Or(d.sources[b.Source], new(source))
		d.sources[b.Source] = s
		d.book.light.give(b.Source, s, turn{at: b.At})
	}
}

// estimateQueue works out where the old queue ends, from one of its quotes.
func (d *Door) estimateQueue(given, turn mesh.Time) {
	q := &d.quotes
	if q.firstGiven == 0 {
		q.firstGiven, q.firstTurn = given, turn
	}
	// The old queue grew at least as fast as time went by, and by as much more as these turns are further apart than their quotes.
	growth := 1.0
	if turn-q.firstTurn > mostHeld && given > q.firstGiven {
		growth = min(max(float64(turn-q.firstTurn-mostHeld/2)/float64(given-q.firstGiven), 1), mostGrowth)
	}
	d.book.light.next = max(d.book.light.next, turn+min(time.Duration(growth*float64(d.opened-given-mostHeld)), LongestWait))
}

// Pass is what a caller was told, as its stamp proves. It is zero for one that was to walk in.
type Pass struct{ Given, Turn mesh.Time }

// Come is [Door.Call] for one that has been quoted this time. It reports whether the visit may begin.
// If its turn has been put off, it may [Door.Ask] for the new one.
func (d *Door) Come(now mesh.Time, from mesh.Source, p Pass) bool {
	d.forget(now)
	s := d.note(now, from)
	patience := mostBehind
	s.direct = true
	if s.calls > household { // one stamp serves any number of calls
		patience = d.patienceFor(now, s)
	} else if now < d.book.late.next {
		patience = earliest
	}
	t, held := d.usePass(now, s, p, patience)
	if !d.letIn(now, s, t, held, patience) {
		d.counts.Refused++
		s.repeats = mostRepeats // in a stampede, the turn that was booked may be later than the one that was quoted
		return false
	}
	return true
}

// usePass uses up the turn that a pass is for. One that is not in the book stands all the same, within a share of the door.
func (d *Door) usePass(now mesh.Time, s *source, p Pass, patience time.Duration) (t turn, held bool) {
	told, i := p != Pass{}, -1
	if told {
		i = s.named(p)
	}
	if i < 0 && !s.isShared() {
		i = s.anyones(now)
	}
	t, held = d.useTurn(now, s, i)
	switch {
	case held || !told:
	case p.Given < d.opened:
		held = d.inherits(now, s, p)
	case d.busy-now >= patience && d.excuses(now, Direct, doubtShare):
		t, held = turn{}, true
		d.book.leaveGap(d.pace.each())
	}
	return t, held
}

// inherits takes a pass from before a restart. Its turn stands, and so will those of all who were quoted later, whom newcomers must follow.
func (d *Door) inherits(now mesh.Time, s *source, p Pass) bool {
	if s.calls > mostInherited && !d.excuses(now, Direct, inheritedShare) {
		return false
	}
	if d.quotes.resumed == 0 && p.Turn-p.Given > d.patience {
		d.estimateQueue(p.Given, p.Turn)
	}
	s.returns = 1
	return true
}
