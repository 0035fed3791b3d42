package peer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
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
	Late                   // a base is not whole at lateIntake of the delay
)

// lateIntake leaves half of the delay in which to find the base elsewhere.
const lateIntake = 0.5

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
	case p.playout.Reason().Sidelined():
		return Unfed
	case !p.playout.Started():
		return Fed
	}
	late := false
	for slot := range p.window.All() {
		late = late || p.window.Contains(slot.Seq) && p.clock.Age(now, slot.Manifest) > lateIntake && slot.Playable(slot.Have) == 0
	}
	switch {
	case p.playout.Layers() == 0 && (late || p.playout.Reason() != status.Resuming): // after a pause, no picture is due for a whole delay
		return Unfed
	case late:
		return Late
	}
	return Fed
}
