package watch

import (
	"bytes"
	"context"
	"io"
	"time"
)

const (
	// spooled is how many lines may wait for their reader: some nine hours of them.
	spooled = 1 << 16
	// lastLines is how long, at the end, a reader has to take them.
	lastLines = 2 * time.Second
)

// Spool holds a report for a reader that has stopped, such as a terminal after
// Ctrl-S, so that the video goes on meanwhile.
type Spool struct {
	stop  <-chan struct{}
	lines chan []byte
	done  chan struct{}
	err   error // set before done is closed
}

// NewSpool returns a spool that writes to w. Once it is full it makes its writer wait, until ctx is done.
func NewSpool(ctx context.Context, w io.Writer) *Spool {
	s := &Spool{stop: ctx.Done(), lines: make(chan []byte, spooled), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for line := range s.lines {
			if _, s.err = w.Write(line); s.err != nil {
				return
			}
		}
	}()
	return s
}

// Write returns the error of an earlier one, if any has failed.
func (s *Spool) Write(line []byte) (int, error) {
	select {
	case <-s.done:
		return 0, s.err
	default:
	}
	line = bytes.Clone(line)
	select {
	case s.lines <- line: // even at the end, if there is room
		return len(line), nil
	default:
	}
	select {
	case s.lines <- line:
		return len(line), nil
	case <-s.done:
		return 0, s.err
	case <-s.stop:
		return 0, context.Canceled
	}
}

// Close waits a little for what is left to be written.
func (s *Spool) Close() {
	close(s.lines)
	select {
	case <-s.done:
	case <-time.After(lastLines):
	}
}
