package encode

import (
	"log/slog"
	"time"

	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

// Cuts tells of whatever lies between one segment that goes out and the next, by the source's clock.
// So it does not matter what lost it: a reconnection, a dead ffmpeg, a run-up or the source itself. Its zero value is ready.
type Cuts struct{ reached time.Duration }

// Mark takes each segment in turn, and returns its base.
func (c *Cuts) Mark(s Segment, log *slog.Logger) []byte {
	var events []timed.Event
	if lost := s.From - c.reached; lost >= timed.LeastCut {
		events = append(events, timed.CutEvent(lost))
	}
	c.reached = s.To
	// By these, an export knows a pause that lost nothing. Any other source's clock may have stood still while the match went on.
	if s.Moment.Made.IsZero() {
		events = append(events, timed.PlaceEvent(timeline.Ticks(s.From)))
	} else if s.Moment.Clock != "" {
		events = append(events, timed.PlaceEvent(s.Moment.Ticks))
	}
	return timed.Append(s.Layers[0], events, log)
}
