// Package programme says what is on a channel: its matches, past, live and to come.
//
// The ledger keeps the whole [Programme], and changes it by an [Order]. Viewers are sent only its
// [Programme.Bill], as the body of the [stream.Programme] bulletin. The page links this package, so it must stay small.
package programme

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// State is where a match stands.
type State uint8

// The states, in the order that a match goes through them.
const (
	Scheduled State = iota + 1
	Live
	Ended
)

// String returns the state's name, or "" for the zero State.
func (s State) String() string { return [...]string{"", "scheduled", "live", "ended"}[s] }

// Match is one item of the programme. Its times are on the broadcast's clock, in whole milliseconds from the Unix epoch.
type Match struct {
	ID    uint32 // from 1, and never used again
	Title string // as the operator typed it; empty for what was on air before there was a programme
	State State

	Planned mesh.Time // when it is or was to start; 0 if it was never scheduled
	Start   mesh.Time // when the operator started it
	// Lag is how much longer than a segment its first picture took to come through the encoder. Viewers are not told.
	Lag time.Duration `json:",omitzero"`
	// End is when its last picture leaves viewers' screens, which is about a delay after the operator ended it.
	End mesh.Time
	// First and Last are the numbers of its first and last segments, or 0 while it has had none.
	// While it is live, End and Last say how far it has got. [Match.Public] leaves those out.
	First, Last uint32

	// Viewers are told none of the rest.

	Changed mesh.Time `json:",omitzero"` // by an order, last
	// Stop is when the operator ended it, or 0 if that is not known. It is then Closing, until the pictures from before that have come.
	Stop    mesh.Time `json:",omitzero"`
	Closing bool      `json:",omitzero"`
	// Short is how much of the time before its Stop no video came for.
	Short time.Duration `json:",omitzero"`
	// Restored says that some of it may have been in a part of the log that was lost.
	Restored bool `json:",omitzero"`
	// Found says that it is known only by its segments, so it may have had a title.
	Found bool `json:",omitzero"`
	// Unplanned says that it is what went out before there was a programme.
	Unplanned bool `json:",omitzero"`
}

// Sealed reports whether one unbroken log has seen the match from its start to its last picture. Nothing else proves that it has no more.
func (m Match) Sealed() bool { return m.Stop != 0 && !m.Closing && !m.Restored }

// Public returns the match as it is listed: with no End or Last until it has ended.
func (m Match) Public() Match {
	if m.State == Live {
		m.End, m.Last = 0, 0
	}
	return m
}

// Begins returns when the match started, or else when it is to.
func (m Match) Begins() mesh.Time { return cmp.Or(m.Start, m.Planned) }

// Has reports whether a segment is the match's.
func (m Match) Has(seq uint32) bool {
	return m.First > 0 && seq >= m.First && (m.State == Live || seq <= m.Last)
}

// Programme is a channel's matches. Its zero value is that of a channel that has never had one, and broadcasts whatever it is fed.
// Copies share the slice, so it is replaced, and never changed.
type Programme struct {
	// Matches has those that have ended, oldest first, then any that is live, then those that are scheduled, soonest first.
	Matches []Match
	// Count is the last ID that was given.
	Count uint32
	// Held keeps the live match, or a channel that has had none, off air, since it may have been ended in a part of the log that was lost. Viewers are not told.
	Held bool `json:",omitzero"`
	// Changed is when the last order was given, or if that is not known, a time by which it had been. Viewers are not told.
	Changed mesh.Time `json:",omitzero"`
}

// OnAir reports whether video is to go out.
func (p Programme) OnAir() bool { return !p.Held && (p.Count == 0 || p.first(Live) >= 0) }

// Find returns the match that has an ID.
func (p Programme) Find(id uint32) (Match, bool) {
	return p.at(slices.IndexFunc(p.Matches, func(m Match) bool { return m.ID == id }))
}

// Live returns the match that is live.
func (p Programme) Live() (Match, bool) { return p.at(p.first(Live)) }

// Open returns the match that the next segment may be of: the oldest that is closing, or else the live one.
func (p Programme) Open() (Match, bool) { return p.at(p.open()) }

func (p Programme) open() int {
	return slices.IndexFunc(p.Matches, func(m Match) bool { return m.Closing || m.State == Live })
}

// Opens reports whether the next segment that is taken will be the first of a match.
func (p Programme) Opens() bool {
	m, _ := p.Open()
	return p.Count > 0 && m.First == 0
}

// Next returns the scheduled match that is soonest.
func (p Programme) Next() (Match, bool) { return p.at(p.first(Scheduled)) }

// Latest returns the match that ended last.
func (p Programme) Latest() (Match, bool) { return p.at(p.ended() - 1) }

func (p Programme) first(s State) int {
	return slices.IndexFunc(p.Matches, func(m Match) bool { return m.State == s })
}

// ended returns how many matches have.
func (p Programme) ended() (n int) {
	for n < len(p.Matches) && p.Matches[n].State == Ended {
		n++
	}
	return n
}

func (p Programme) at(i int) (Match, bool) {
	if i < 0 || i >= len(p.Matches) {
		return Match{}, false
	}
	return p.Matches[i], true
}

// mostBilled bounds the matches that have ended in a [Programme.Bill].
const mostBilled = 8

// Bill returns the part that viewers need: the matches since the last with video, any that were still on screen when the latest was started, the one that is live, and the next.
// A match that is closing is still live in it, since its last segment is not yet known.
func (p Programme) Bill() Programme {
	p = p.liveAt(func(m Match) bool { return m.Closing })
	end := len(p.Matches)
	if next := p.first(Scheduled); next >= 0 {
		end = next + 1
	}
	first := max(p.ended()-1, 0)
	aired := first
	for i, m := range p.Matches[:p.ended()] {
		if m.Last > 0 {
			aired = i
		}
	}
	for latest, _ := p.Latest(); first > max(p.ended()-mostBilled, 0) && (p.Matches[first-1].End > latest.Start || first > aired); {
		first--
	}
	return Programme{Matches: p.Matches[first:end], Count: p.Count}
}

// Seen returns the programme as it stands on viewers' screens at a time: a match is live there until its last picture has been shown.
func (p Programme) Seen(now mesh.Time) Programme {
	return p.liveAt(func(m Match) bool { return m.State == Ended && now < m.End })
}

// liveAt returns the programme as if the first match that passes were still live, and none had been started since.
func (p Programme) liveAt(passes func(Match) bool) Programme {
	if i := slices.IndexFunc(p.Matches, passes); i >= 0 {
		scheduled := slices.DeleteFunc(slices.Clone(p.Matches), func(m Match) bool { return m.State != Scheduled })
		p.Matches = slices.Concat(p.Matches[:i+1], scheduled)
		p.Matches[i].State = Live
	}
	return p
}

// Between reports whether there is a programme, and no live match has had video.
func (p Programme) Between() bool {
	live, _ := p.Live()
	return p.Count > 0 && live.First == 0
}

// afterglow is for how long viewers are told that a match has ended, even if another is scheduled.
const afterglow = 10 * time.Minute

// Showing is what a viewer is told is on. It has no Match if the programme has nothing to say.
type Showing struct {
	Match       // the one that is live, or has lately ended, or else the next, or else the last
	Next  Match // the soonest that is scheduled, which may be that one
	Now   mesh.Time
}

// Showing returns what is on a viewer's screen at a time. One that has played all that there is need not wait to hear of the end.
func (p Programme) Showing(now mesh.Time, playedAll bool) Showing {
	if !playedAll {
		p = p.Seen(now)
	}
	live, _ := p.Live()
	next, scheduled := p.Next()
	latest, _ := p.Latest()
	if scheduled && now >= latest.End+afterglow {
		latest = Match{}
	}
	return Showing{cmp.Or(live, latest, next), next, now}
}

// Waiting reports whether there is nothing to watch until the operator starts a match.
func (s Showing) Waiting() bool { return s.State == Scheduled || s.State == Ended }
