package tracker

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// A viewer is heard no oftener than testifyEvery, so that it cannot make the members talk more.
const testifyEvery = 2 * time.Second

// Viewers keep their reports for a disk that has failed, but only for longestHold, since they may leave.
// A whole minute then has no file, which shows if the origin is stopped before the disk is mended.
const longestHold = 2 * time.Minute

// A viewer on the panel has missed a report after FreshFor, and is taken to have left after GoneAfter.
const FreshFor, GoneAfter = freshFor, goneAfter

// Testimony is the experience of a viewer on the panel, without its address.
type Testimony struct {
	wire.Experience
	Until   mesh.Time
	Viewers float64 // for whom it stands
	// ID is the same at every member that hears the report.
	ID uint64
	// Guessed says that the report never came, and that this is what its viewer is credited with instead.
	Guessed bool
	// Lapsed says that its viewer's ticket had expired, though the site had not declined it.
	Lapsed bool
}

// hear takes a seated viewer's experience, and says whether that was new. No two of them may cover the same time.
func (c *census) hear(now mesh.Time, m wire.Return) bool {
	s, e := c.seats.find(m.Addr), m.Experience
	if s == nil {
		return false
	}
	e.Age += e.Sent.HeldUp(now)
	m.Previous.Age += m.Previous.Sent.HeldUp(now)
	// The last may have gone to a tracker that could not pass it on, or that crashed before it was saved.
	recovered := s.awaits(now-testifyEvery, m.Previous)
	if recovered {
		c.take(now, s, m.Previous)
		s.told.Age, s.toldAt = s.told.Age-testifyEvery, now-testifyEvery // so that it does not hold up the next
	}
	if !s.awaits(now, e) {
		return recovered
	}
	c.take(now, s, e)
	return true
}

// awaits reports whether an experience is new, and may be heard now. An earlier one was held up, so its age is wrong.
func (s *seat) awaits(now mesh.Time, e wire.Experience) bool {
	return e.Number != 0 && (s.told.Number == 0 || int8(e.Number-s.told.Number) > 0 && now >= s.toldAt+testifyEvery)
}

func (c *census) take(now mesh.Time, s *seat, e wire.Experience) {
	if s.told.Number != 0 {
		e.Span = max(min(e.Span, now-e.Age-(s.toldAt-s.told.Age)+testifyEvery), 0)
	}
	s.told, s.toldAt = e, now
	s.heard = [2]mesh.Time{now, s.heard[0]}
	c.testify(now, s, Testimony{Until: now - e.Age, Viewers: 1, ID: s.id(e.Number)})
}

// lose accounts for a viewer who has gone. On average it watched for half a period after its last report, as it had been doing.
func (c *census) lose(now mesh.Time, s *seat) {
	if s.layers > 0 && s.told.Span >= testifyEvery && s.told.Span < goneAfter && s.rank >= c.cutoff {
		c.testify(now, s, Testimony{
			Until: s.toldAt - s.told.Age + s.told.Span, Viewers: (reportEvery / 2).Seconds() / s.told.Span.Seconds(),
			ID: s.id(max(s.told.Number+1, 1)), Guessed: true,
		})
	}
}

func (s *seat) id(number byte) uint64 { return s.alias<<8 | uint64(number) }

func (c *census) testify(now mesh.Time, s *seat, t Testimony) {
	if floor := c.floor(now); c.heard != nil && s.rank >= floor {
		t.Experience, t.Viewers, t.Lapsed = s.told, t.Viewers/share(floor), s.lapse == wire.Expired
		c.heard(t)
	}
}

// Listen has a member's tracker tell of each testimony. The function must not block, or call back.
func (t *Tracker) Listen(heard func(Testimony)) { t.census.heard = heard }

// AwaitSaving has it leave a report with its viewer until the one before is saved, since an answer makes the viewer forget that one.
// The function returns the time by which all testimonies are on the disk. It must not block, or call back.
func (t *Tracker) AwaitSaving(saved func() mesh.Time) { t.census.saved = saved }

// holdBack changes the reply to a Hello, if its viewer is to keep its reports.
func (t *Tracker) holdBack(now mesh.Time, from mesh.Addr, e wire.Experience) {
	if t.census == nil || t.census.saved == nil {
		return
	}
	s, saved := t.census.seats.find(from), t.census.saved()
	if s == nil || e.Number == 0 {
		return
	}
	before := s.heard[0]
	if s.told.Number == e.Number {
		before = s.heard[1]
	}
	if before == 0 || before < saved || now-max(saved, t.census.began) > longestHold {
		return
	}
	if t.reply.Unheard = true; now-before < testifyEvery { // it has only just come, and will soon be saved
		t.reply.ComeBack = min(t.reply.ComeBack, testifyEvery)
	}
}
