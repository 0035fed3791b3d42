package feed

import (
	"context"
	"log/slog"

	"layermesh/internal/video/media"
)

// backlogSeconds is how far behind live the encoder may fall. It is as late as
// the origin, at the usual delay, lets a segment be without moving the timetable.
const backlogSeconds = 2

// Remedy is what to do about an encoder that cannot keep up.
const Remedy = "lower --size or --fps, choose a faster --preset, or give it more cores"

// backlog holds the frames that wait for the encoder. A feed cannot be made to
// wait, so when the backlog is full a second of it is lost: better one jump
// than a delay that grows all night.
type backlog struct {
	frames chan media.Frame
	fps    int
	log    *slog.Logger
}

func newBacklog(fps int, log *slog.Logger) backlog {
	return backlog{make(chan media.Frame, backlogSeconds*fps), fps, log}
}

func (b backlog) add(f media.Frame) {
	if len(b.frames) == cap(b.frames) {
		b.log.Error("THE ENCODER HAS FALLEN BEHIND LIVE and is dropping a second of video; " + Remedy)
		for range b.fps {
			select {
			case <-b.frames:
			default:
			}
		}
	}
	b.frames <- f
}

// addOrWait is for a source that can wait.
func (b backlog) addOrWait(ctx context.Context, f media.Frame) {
	select {
	case b.frames <- f:
	case <-ctx.Done():
	}
}
