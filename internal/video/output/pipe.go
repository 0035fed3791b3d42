// Package output hands a viewer's video to a native player, through a pipe or
// at a local HLS address. Neither ever makes the viewer's peer wait.
package output

import (
	"context"
	"io"
	"time"

	"layermesh/internal/video/media"
)

const (
	// backlog is how many fragments may wait for a player. One that has been
	// paused for longer loses the oldest, and so comes back near to live.
	backlog = 8
	// A player has run dry if it has had nothing for drySegments: more than
	// jitter, and less than a skip.
	drySegments = 1.5
	// cushion is how long a fragment is held back from a player that has run dry.
	// It would start at once, and then run dry just before every later fragment,
	// since a decoder's threads swallow up to half a second of frames.
	cushion = 800 * time.Millisecond
)

// Pipe writes one endless fragmented MP4 file.
type Pipe struct {
	queue chan media.Fragment
}

// NewPipe returns a pipe, which does nothing until it is run.
func NewPipe() *Pipe { return &Pipe{make(chan media.Fragment, backlog)} }

// Add queues a fragment. Only one goroutine may call it.
func (p *Pipe) Add(f media.Fragment) {
	if len(p.queue) == backlog {
		select {
		case <-p.queue:
		default:
		}
	}
	p.queue <- f
}

// Run writes fragments until a write fails, or ctx is done and none is waiting.
func (p *Pipe) Run(ctx context.Context, w io.Writer) error {
	var last time.Time
	for first := true; ; first = false {
		var f media.Fragment
		select {
		case f = <-p.queue:
		case <-ctx.Done():
			select {
			case f = <-p.queue:
			default:
				return nil
			}
		}
		dry := time.Since(last).Seconds() > drySegments*f.Length.Seconds()
		if last = time.Now(); dry && ctx.Err() == nil {
			time.Sleep(cushion)
		}
		if first {
			if _, err := w.Write(f.Init); err != nil {
				return err
			}
		}
		if _, err := w.Write(f.Data); err != nil {
			return err
		}
	}
}
