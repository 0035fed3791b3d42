package door

// Turns are kept by source, and a source may be many viewers. One that comes by UDP shows which turn is its own. A socket cannot.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// A pass gives a time that is up to passSlack before that of the turn which it was told.
const passSlack = 350 * time.Millisecond

// source is what is remembered of one, for as long as it has calls or turns.
type source struct {
	calls   int
	unasked int       // refusals among those, for which it may ask
	putOff  []rank    // of the turn that each of those had, if any
	returns int       // 1 if it has kept or missed a turn among its calls, and may call again
	direct  bool      // it has returned a stamp, so it has UDP
	spurned bool      // a socket of its own has been refused for that
	repeats int       // answers that it may yet be given again
	refused mesh.Time // when the first of a run of those that it has not asked for was
	sooner  mesh.Time // until when it is told its first turn, since that was brought forward
	kept    mesh.Time // until when it has only just used a turn
	moved   mesh.Time // and has only just been told one that was put off
	turns   []turn    // in order
}

// isShared reports whether it seems to be several viewers.
func (s *source) isShared() bool { return s.calls > household || len(s.turns) > 1 }

// mayReturn reports whether it may come in on the strength of a turn that is past, after so many more calls.
func (s *source) mayReturn(more int) bool {
	return s.returns > 0 && len(s.turns) == 0 && s.calls+more <= household
}

// postpone has it [Door.Ask] for a turn in place of one that it has used up.
func (s *source) postpone(t turn) {
	s.putOff = append(s.putOff, t.rank)
	s.unasked, s.returns, s.repeats = s.unasked+1, 0, mostRepeats
}

// firstFrom returns the index of its first turn from some time on, or else how many it has.
func (s *source) firstFrom(at mesh.Time) int {
	i, _ := slices.BinarySearchFunc(s.turns, at, func(t turn, at mesh.Time) int { return cmp.Compare(t.at, at) })
	return i
}

// indexOf returns that of a turn at just some time, or -1.
func (s *source) indexOf(at mesh.Time) int {
	if i := s.firstFrom(at); i < len(s.turns) && s.turns[i].at == at {
		return i
	}
	return -1
}

// named returns the index of the turn that a pass is for, or -1.
func (s *source) named(p Pass) int {
	from := s.firstFrom(p.Turn)
	i := slices.IndexFunc(s.turns[from:s.firstFrom(p.Turn+passSlack)], func(t turn) bool { return t.at == p.Turn || !t.quoted })
	if i < 0 {
		return -1
	}
	return from + i
}

// anyones returns the index of a turn that has come, and that a call may use without showing a pass for it, or -1.
func (s *source) anyones(now mesh.Time) int {
	due := s.turns[:s.firstFrom(now+earliest+1)]
	return slices.IndexFunc(due, func(t turn) bool { return !t.quoted || len(s.turns) == 1 })
}

// take removes the i'th turn, unless that is -1.
func (s *source) take(i int) (t turn, ok bool) {
	if i < 0 {
		return t, false
	}
	t = s.turns[i]
	copy(s.turns[1:], s.turns[:i]) // it is among the first
	s.turns = s.turns[1:]
	return t, true
}
