package fetch

// Every block's first hop is from the origin. To hear of a block, fetch its manifest and ask for it would take
// two round trips more than to be sent it. So a child of the origin keeps a standing request there.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// It is for standingShare of what the viewer plays or of what it can send, whichever is less.
const standingShare = 0.5

// seeded is the viewer's side of being the origin's child.
type seeded struct {
	told   wire.Needs
	toldAt mesh.Time
	stood  mesh.Time // when it last replaced a standing request
	heldUp bool      // the latest slice was
}

// tell reports whether the origin should be sent a message, and if so takes it to be sent.
func (s *seeded) tell(now mesh.Time, m wire.Needs) bool {
	if len(m.Holdings)+len(s.told.Holdings) == 0 && math.Abs(m.Standing-s.told.Standing) <= m.Standing/4 {
		return false
	}
	if s.told.Standing > 0 {
		s.stood = now
	}
	s.told, s.toldAt = m, now
	return true
}

// time notes how late a slice from the origin was.
func (s *seeded) time(late time.Duration) { s.heldUp = late > leastFreeze }

// stands reports whether blocks may be on their way for a standing request.
func (s *seeded) stands(now mesh.Time) bool { return s.told.Standing > 0 || now-s.stood < time.Second }

// standing returns the bytes a second to ask for in that way. A download that sets the limit needs all of its room for blocks of the viewer's choice.
// A slice that is held up has met a queue, or else the origin's clock has lost time, which only a plain request can show.
func (s *seeded) standing(f *Fetcher, p *Policy) float64 {
	if s.heldUp || f.Downlink.Cramped(p.Aim) || xstand && (p.CatchingUp || p.Starved) {
		return 0
	}
	return standingShare * min(f.Window.Format().Rate(p.Aim), max(p.Upload, 0))
}

// present goes before a Subscribe. The origin may have forgotten what it was told, and is shown a relay's credential.
func (s *seeded) present(f *Fetcher, now mesh.Time, i int) {
	if !f.Parents.At(i).IsOrigin() {
		return
	}
	s.told.Standing, s.toldAt, s.stood = 0, 0, now
	if f.Credential != nil {
		f.Uplink.Piggyback(now, mesh.Origin, f.Credential.Append(f.Uplink.Buffer()))
	}
}
