package dashboard

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/programme"
)

// shownEnded is how many past matches the page lists.
const shownEnded = 5

// Listing is a programme as the operator is given it.
type Listing struct {
	Now     time.Time `json:"now"` // by the broadcast's clock
	OnAir   bool      `json:"on_air"`
	Matches []Match   `json:"matches"`
}

// Match is a [programme.Match].
type Match struct {
	ID      uint32    `json:"id"`
	Title   string    `json:"title"`
	State   string    `json:"state"`
	Planned time.Time `json:"planned,omitzero"`
	Start   time.Time `json:"start,omitzero"`
	End     time.Time `json:"end,omitzero"`
	First   uint32    `json:"first,omitzero"`
	Last    uint32    `json:"last,omitzero"`
	Closing bool      `json:"closing,omitzero"`
	// Restored says that it cannot be sealed, since some of it may have been lost with a disk.
	Restored bool `json:"restored,omitzero"`
}

// List returns a programme with at most so many of its past matches.
func List(p programme.Programme, now mesh.Time, ended int) Listing {
	date := func(t mesh.Time) (d time.Time) {
		if t != 0 {
			d = time.UnixMilli(t.Milliseconds()).UTC()
		}
		return d
	}
	l := Listing{Now: date(now), OnAir: p.OnAir(), Matches: []Match{}}
	for i, m := range p.Matches {
		if m = m.Public(); m.Closing { // it may yet have more
			m.Last = 0
		}
		if later := i + ended; later >= len(p.Matches) || p.Matches[later].State != programme.Ended {
			l.Matches = append(l.Matches, Match{m.ID, m.Title, m.State.String(), date(m.Planned), date(m.Start), date(m.End), m.First, m.Last, m.Closing, m.Restored})
		}
	}
	return l
}

// listing returns what the page shows of the programme, or nil if there is none that it could change.
func (s Snapshot) listing() *Listing {
	if s.Programme == nil {
		return nil
	}
	return new(List(*s.Programme, s.At, shownEnded))
}

// overdue returns the match that should have started by now, or none.
func (s Snapshot) overdue() (m programme.Match) {
	if s.Programme != nil {
		if next, _ := s.Programme.Next(); next.Planned <= s.At {
			return next
		}
	}
	return m
}

// closing reports whether a match that has been ended is still taking the video from before that.
func (s Snapshot) closing() bool {
	if s.Programme == nil {
		return false
	}
	open, _ := s.Programme.Open()
	return open.Closing
}

func judgeProgramme(f facts) Finding {
	if f.Closing {
		return finding(NoMatch, Idle, "Match ending", "The match has ended, and is still taking the video from before its end.").so("Leave the encoder running.")
	}
	if f.Overdue.ID != 0 {
		return finding(MatchDue, Warn, "Match due", "It is time for “%s”, and viewers are waiting for it.", f.Overdue.Title).so("Start it, or change its time.")
	}
	return finding(NoMatch, Idle, "Between matches", "No match is live, so no video is going out.").so("Start one when its picture is ready.")
}
