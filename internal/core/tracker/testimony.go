package tracker

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// A viewer is heard no oftener than testifyEvery, so that it cannot make the members talk more.
const testifyEvery = 2 * time.Second

// Testimony is the experience of a viewer on the panel, with nothing that says whose it is.
type Testimony struct {
	wire.Experience
	Until   mesh.Time
	Viewers float64 // for whom it stands
}

// hear takes a seated viewer's experience, and says whether that was new. No two of them may cover the same time.
func (c *census) hear(now mesh.Time, m wire.Return) bool {
	s, e := c.seats.find(m.Addr), m.Experience
	if s == nil || e.Number == 0 || e.Number == s.told.Number || s.told.Number != 0 && now < s.toldAt+testifyEvery {
		return false
	}
	if s.told.Number != 0 {
		e.Span = max(min(e.Span, now-e.Age-(s.toldAt-s.told.Age)+testifyEvery), 0)
	}
	s.told, s.toldAt = e, now
	c.testify(now, s, now-e.Age, 1)
	return true
}

// lose accounts for a viewer who has gone. On average it watched for half a period after its last report, as it had been doing.
func (c *census) lose(now mesh.Time, s *seat) {
	if s.layers > 0 && s.told.Span >= testifyEvery && s.told.Span < goneAfter && s.rank >= c.cutoff {
		c.testify(now, s, s.toldAt-s.told.Age+s.told.Span, (reportEvery/2).Seconds()/s.told.Span.Seconds())
	}
}

func (c *census) testify(now mesh.Time, s *seat, until mesh.Time, weight float64) {
	if floor := c.floor(now); c.heard != nil && s.rank >= floor {
		c.heard(Testimony{s.told, until, weight / share(floor)})
	}
}

// Listen has a member's tracker tell of each testimony. The function must not block, or call back.
func (t *Tracker) Listen(heard func(Testimony)) { t.census.heard = heard }
