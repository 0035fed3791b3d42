package tally

import (
	"errors"
	"time"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/summary"
)

// Choice says what to sum up. The zero Choice is whichever match or showing is the latest.
type Choice struct {
	Match   uint32 // or the showing of that number, if the broadcast has no such match
	Showing uint32
}

// of returns that summary, given a way to make each kind.
func (ch Choice) of(c archive.Stock, match func(programme.Match) (summary.Summary, error), showing func(uint32) (summary.Summary, error)) (summary.Summary, error) {
	if ch.Showing != 0 {
		return showing(ch.Showing)
	}
	if _, listed := c.Whole().Find(ch.Match); !listed {
		sum, err := showing(ch.Match)
		if !errors.Is(err, summary.ErrNoShowing) && (ch.Match != 0 || sum.End.After(lastOnAir(c))) {
			return sum, err
		}
	}
	m, err := library.ChooseMatch(c.Catalogue, ch.Match)
	if all := airOf(0, c).Matches(); err == nil && m.ID == 0 && len(all) == 0 {
		err = errors.New("the broadcast has had no video yet")
	} else if err == nil && m.ID == 0 {
		m = all[0]
	}
	if err != nil {
		return summary.Summary{}, err
	}
	return match(m)
}

// lastOnAir returns when a broadcast last took a segment, or started a match.
func lastOnAir(c archive.Stock) time.Time {
	last := c.Last.Due - c.Format.Delay
	for _, m := range c.Matches {
		last = max(last, m.Start)
	}
	return time.Unix(0, int64(last))
}
