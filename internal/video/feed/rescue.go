package feed

import (
	"context"
	"slices"
	"sync"

	"layermesh/internal/video/media"
)

// rescue gives the timed data of frames that are dropped from the backlog to the next that is not, so that it stays in order.
type rescue struct {
	mu   sync.Mutex
	lost []media.Frame // with only their places and their events
}

// drop takes the oldest frame, if there is one, and returns how many that was.
func (r *rescue) drop(backlog <-chan media.Frame) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case f := <-backlog:
		if len(f.Events) > 0 {
			r.lost = append(r.lost, media.Frame{Into: f.Into, Events: f.Events})
		}
		return 1
	default:
		return 0
	}
}

// into returns the frames that a consumer is to have.
func (r *rescue) into(ctx context.Context, backlog <-chan media.Frame) <-chan media.Frame {
	frames := make(chan media.Frame)
	go func() {
		defer close(frames)
		for f := range backlog {
			send(ctx, frames, r.give(f))
		}
	}()
	return frames
}

func (r *rescue) give(f media.Frame) media.Frame {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := 0
	for n < len(r.lost) && r.lost[n].Into < f.Into {
		n++
	}
	for _, lost := range slices.Backward(r.lost[:n]) {
		f.Events = slices.Concat(lost.Events, f.Events)
	}
	r.lost = r.lost[n:]
	return f
}
