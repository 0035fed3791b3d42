package explain

import (
	"cmp"
	"time"

	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/programme"
)

// startsWithin is ample for a match's first picture to come, once the operator has started it. After that, it is off air.
const startsWithin = 30 * time.Second

// byProgramme returns what a viewer is told if the signed programme explains why it has no picture.
func (f Facts) byProgramme() (m Message, explains bool) {
	on := f.Showing
	title, waits := cmp.Or(on.Title, "The broadcast"), f.Reason == status.Paused || f.Reason == status.Resuming
	switch {
	case on.State == programme.Live:
		return Message{Label: "Starting", Heading: title + " is starting", Advice: Resuming.Advice, proved: true}, waits && on.Now-on.Start < startsWithin
	case on.State == programme.Scheduled:
		m = Message{Label: "Coming up", Heading: title, Advice: "Keep this open, and it will play when it starts.", proved: true}
	case on.State == programme.Ended:
		m = Message{Label: "Ended", Heading: title + " has ended", Advice: "Keep this open, and whatever is on next will play.", proved: true}
	}
	// The servers may be switched off between matches. That is no fault until one should have started.
	early := on.Next.ID == 0 || on.Now < on.Next.Planned
	return m, on.Waiting() && (waits || f.Reason == status.Starting || f.Reason == status.NoSignal && early)
}
