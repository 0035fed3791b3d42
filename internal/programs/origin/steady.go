package origin

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/network/node"
)

// A virtual machine that is frozen may lose that time, and its time service may then run its clock
// fast to make up for it. Viewers see neither, so the origin gives its clock another name.

const (
	// A time service trims a clock's rate by up to one part in trimDivisor. Any more is a correction.
	trimDivisor = 2000
	// renameEvery spares the trackers, since each new name draws a Hello from every viewer.
	renameEvery = time.Minute
)

// steadiness watches for signs that the origin's clock has not kept time.
type steadiness struct {
	wallLead func() (least, most time.Duration)

	lead    time.Duration // the wall clock's, as far as trimming explains it
	looked  mesh.Time
	ahead   time.Duration // the encoder's reckoning of the clock, when it last gave one
	doubted bool
	renamed mesh.Time
}

func newSteadiness(now mesh.Time) steadiness {
	least, _ := node.WallLead()
	return steadiness{wallLead: node.WallLead, lead: least, looked: now}
}

// told takes in how far ahead the encoder reckons the clock to be. A slow
// request only makes that less. One that is always wrong draws one new name.
func (s *steadiness) told(ahead time.Duration) {
	s.doubted = s.doubted || ahead > max(s.ahead, 0)+clock.LeastJump
	s.ahead = ahead
}

// wantsName reports, once, that the clock is to have another.
func (s *steadiness) wantsName(now mesh.Time) bool {
	least, most := s.wallLead()
	moved, trim := min(max(s.lead, least), most)-s.lead, (now-s.looked)/trimDivisor
	if s.looked = now; moved.Abs() > clock.LeastJump+trim {
		s.lead, s.doubted = s.lead+moved, true
	} else {
		s.lead += min(max(moved, -trim), trim)
	}
	if !s.doubted || now < s.renamed+renameEvery {
		return false
	}
	s.doubted, s.renamed = false, now
	return true
}
