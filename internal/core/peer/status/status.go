// Package status is what a viewer is told, and why. [Reason.Next] holds every change.
package status

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/timetable"
)

// Reason is where a viewer stands. Each belongs to one [mesh.State].
type Reason uint8

// The reasons. A new viewer is Starting.
const (
	Starting     Reason = iota // it is on its way to a first picture
	Resuming                   // the stream is back, and it is on its way to the next
	Playing                    // as many layers as it can sustain
	BaseOnly                   // there is room for the base alone
	NoRoom                     // it is not admitted
	NotReceiving               // the broadcast goes on, but too little reaches it
	SlowUplink                 // its requests do not get out
	ClockUnsure                // it cannot bound the time closely enough to play
	NoSignal                   // it cannot find out whether the broadcast goes on
	Paused                     // it holds the origin's promise that nothing is due
	InLine                     // more are arriving than can be let in, and it has been told when to come

	// Reasons is how many there are.
	Reasons
)

var reasons = [...]struct {
	state mesh.State
	name  string
}{
	Starting:     {mesh.Joining, "starting"},
	Resuming:     {mesh.Joining, "resuming"},
	Playing:      {mesh.Playing, "playing"},
	BaseOnly:     {mesh.BaseOnly, "base_only"},
	NoRoom:       {mesh.Queued, "no_room"},
	NotReceiving: {mesh.Queued, "not_receiving"},
	SlowUplink:   {mesh.Queued, "slow_uplink"},
	ClockUnsure:  {mesh.Queued, "clock_unsure"},
	NoSignal:     {mesh.Queued, "no_signal"},
	Paused:       {mesh.OffAir, "paused"},
	InLine:       {mesh.Queued, "in_line"},
}

// State returns what the viewer is told.
func (r Reason) State() mesh.State { return reasons[r].state }

// String returns the name that logs and programs use.
func (r Reason) String() string { return reasons[r].name }

// Sidelined reports whether the mesh has failed or refused the viewer, which then needs
// a safe start again. In any other wait it keeps its place.
func (r Reason) Sidelined() bool { return r == NoRoom || r == NotReceiving || r == SlowUplink }

// Interrupted reports whether the viewer waits for something other than the mesh.
func (r Reason) Interrupted() bool { return r == ClockUnsure || r == NoSignal || r == Paused }

// Faltering returns what a viewer that stands at r is told while it skips too much to be said to play.
func (r Reason) Faltering() Reason {
	if r == Playing || r == BaseOnly || r == Resuming {
		return NotReceiving
	}
	return r
}

// Lined returns what a viewer that stands at r is told while it waits for its turn at a tracker.
func (r Reason) Lined() Reason {
	if r == Starting || r == NoSignal || r == NotReceiving {
		return InLine
	}
	return r
}

// Event is what has just happened in playout.
type Event uint8

// The events.
const (
	Waited  Event = iota // the next segment is not due yet
	Played               // it was, with at least the base
	Skipped              // it was, without
	Stalled              // it would be, but is not known to have been made
)

// Facts is all that a change can depend on.
type Facts struct {
	Event    Event
	Feed     timetable.Feed
	Awaited  bool // word of the feed, since no deadline has passed without it
	Starved  bool // no manifest has come lately
	Vague    bool // the clock
	Admitted bool
	BaseOnly bool // it plays the base alone, of several layers, and aims for no more
	Choked   bool // its uplink
	Failing  bool // it has sat through as many skips as it may without being told
	LeftOut  bool // an interruption is over, and the stream should have reached it by now
}

// Next returns where a viewer that stood at r now stands.
func (r Reason) Next(f Facts) Reason {
	stalled, dark := f.Event == Stalled, f.Event == Stalled || f.Event == Skipped
	switch {
	case f.Event == Played && f.BaseOnly:
		return BaseOnly
	case f.Event == Played:
		return Playing
	case f.Feed == timetable.Paused && (stalled || r == Paused):
		return Paused
	case f.Vague:
		return ClockUnsure
	case f.Feed == timetable.Unknown && (stalled && !(f.Awaited && r.Sidelined()) || r == Paused):
		return NoSignal
	case !f.Admitted && (dark || r.Interrupted()):
		return NoRoom
	case dark && f.Choked:
		return SlowUplink
	case r == NoRoom && !stalled && !f.Starved:
		return NoRoom // it is trying again, and only a picture shows that there is room
	case stalled, dark && f.Failing, dark && f.LeftOut && (r.Interrupted() || r == Resuming):
		return NotReceiving
	case r == NoSignal && f.Starved:
		return NoSignal // word alone is no promise of a picture
	case r.Interrupted():
		return Resuming
	}
	return r
}
