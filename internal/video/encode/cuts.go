package encode

import (
	"log/slog"
	"time"

	"layermesh/internal/video/timed"
)

// Cuts tells of whatever lies between one segment that goes out and the next, by the source's clock.
// So it does not matter what lost it: a reconnection, a dead ffmpeg, a run-up or the source itself. Its zero value is ready.
type Cuts struct{ reached time.Duration }

// Mark takes each segment in turn, and returns its base.
func (c *Cuts) Mark(s Segment, log *slog.Logger) []byte {
	lost := s.From - c.reached
	if c.reached = s.To; lost < timed.LeastCut {
		return s.Layers[0]
	}
	return timed.Append(s.Layers[0], []timed.Event{timed.CutEvent(lost)}, log)
}
