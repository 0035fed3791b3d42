package peer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/timetable"
)

// Intake is whether a viewer's parents give it the base, for a driver that has others to offer.
type Intake uint8

// The intakes.
const (
	Fed      Intake = iota // they do, or nothing is being made
	Doubtful               // nothing comes, and the origin may be down
	Unfed                  // segments are being made, and do not come
	Refused                // it is queued
)

// Intake goes by what has come and been checked, and not by what parents advertise.
func (p *Peer) Intake(now mesh.Time) Intake {
	starved := !p.window.IsOpen() || p.timetable.Starved(now)
	switch feed := p.timetable.Feed(now); {
	case feed == timetable.Paused:
		return Fed
	case starved && feed == timetable.Unknown:
		return Doubtful
	case starved:
		return Unfed
	case p.aim() == 0:
		return Refused
	case p.playout.Reason().Sidelined(), p.playout.Started() && p.playout.Layers() == 0:
		return Unfed
	}
	return Fed
}
