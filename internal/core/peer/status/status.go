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
	ClockUnsure                // no moment is sure to be neither late nor too early
	NoSignal                   // it cannot find out whether the broadcast goes on
	Paused                     // it has fresh word that nothing is being made

	// Reasons is how many there are.
	Reasons
)

var reasons = [...]struct {
	state      mesh.State
	name, text string
}{
	Starting:     {mesh.Joining, "starting", ""},
	Resuming:     {mesh.Joining, "resuming", "The broadcast is coming through again, and the picture will follow in a few seconds."},
	Playing:      {mesh.Playing, "playing", ""},
	BaseOnly:     {mesh.BaseOnly, "base_only", ""},
	NoRoom:       {mesh.Queued, "no_room", "The viewers within your reach have no upload to spare. Those who share their upload get in sooner."},
	NotReceiving: {mesh.Queued, "not_receiving", "The broadcast is on, but too little of it is reaching you."},
	SlowUplink:   {mesh.Queued, "slow_uplink", "Your connection is too busy sending to ask for the video."},
	ClockUnsure:  {mesh.Queued, "clock_unsure", "The broadcaster's answers take too long to tell exactly when to play."},
	NoSignal:     {mesh.Queued, "no_signal", "There is no word from the broadcaster: either it is down, or your connection is."},
	Paused:       {mesh.OffAir, "paused", ""},
}

// State returns what the viewer is told.
func (r Reason) State() mesh.State { return reasons[r].state }

// String returns the name that logs and programs use.
func (r Reason) String() string { return reasons[r].name }

// Text returns a sentence for a person, or "" if the state says it all.
func (r Reason) Text() string { return reasons[r].text }

// Sidelined reports whether the mesh has failed or refused the viewer, which then needs
// a safe start again. In any other wait it keeps its place.
func (r Reason) Sidelined() bool { return r == NoRoom || r == NotReceiving || r == SlowUplink }

// Interrupted reports whether the viewer waits for something other than the mesh.
func (r Reason) Interrupted() bool { return r == ClockUnsure || r == NoSignal || r == Paused }

// Faltering returns what a viewer that stands at r is told while it skips too much to be said to play.
func (r Reason) Faltering() Reason {
	if r == Playing || r == BaseOnly {
		return NotReceiving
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
	case stalled, dark && f.Failing, dark && f.LeftOut && (r.Interrupted() || r == Resuming):
		return NotReceiving
	case r == NoSignal && f.Starved:
		return NoSignal // word alone is no promise of a picture
	case r.Interrupted():
		return Resuming
	}
	return r
}
