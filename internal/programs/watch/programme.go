package watch

import (
	"time"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/when"
)

// ProgrammeLine is what the signed programme says is on.
type ProgrammeLine struct {
	MatchLine
	Next *MatchLine `json:"next,omitempty"` // the soonest that is scheduled, which may be the same one
}

// MatchLine is one match.
type MatchLine struct {
	ID      uint32 `json:"id"`
	Title   string `json:"title"`
	State   string `json:"state"`    // scheduled, live or ended
	StartMs int64  `json:"start_ms"` // when it started or is to, on the origin's clock
}

func programmeLine(on programme.Showing) *ProgrammeLine {
	if on.ID == 0 {
		return nil
	}
	line := &ProgrammeLine{MatchLine: matchLine(on.Match)}
	if on.Next.ID != 0 {
		line.Next = new(matchLine(on.Next))
	}
	return line
}

func matchLine(m programme.Match) MatchLine {
	return MatchLine{m.ID, m.Title, m.State.String(), m.Begins().Milliseconds()}
}

// announce returns what a person is told of the programme, beyond why there is no picture.
func announce(on programme.Showing) string {
	switch {
	case on.State == programme.Live && on.Title != "":
		return "On now: " + on.Title
	case on.Waiting() && on.Next.ID != 0:
		return "Next, on " + time.Unix(0, int64(on.Next.Planned)).Format("Monday 2 January at 15:04 MST") + ": " + on.Next.Title
	}
	return ""
}

// countdown returns the part of the figures that says how long there is to wait, or "".
func countdown(on programme.Showing) string {
	switch left := on.Next.Planned - on.Now; {
	case !on.Waiting() || on.Next.ID == 0:
		return ""
	case left > 0:
		return "  starts in " + when.Span(left)
	}
	return "  starts soon"
}

// statusTicker ticks every statusEvery, and also as a match leaves the screen. The next may follow with no pause, and must not have its title.
type statusTicker struct {
	*time.Ticker
	hurried bool
}

func (t *statusTicker) follow(on programme.Showing) {
	left := on.End - on.Now
	ending := on.State == programme.Live && left > 0 && left < statusEvery
	if ending {
		t.Reset(left)
	} else if t.hurried {
		t.Reset(statusEvery)
	}
	t.hurried = ending
}
