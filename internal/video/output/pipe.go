// Package output hands a viewer's video to a native player, through a pipe or
// at a local HLS address, or records it in a file.
package output

import (
	"context"
	"io"
	"io/fs"
	"time"

	"layermesh/internal/video/media"
)

const (
	// lookEvery is how often a pipe is asked whether its player has emptied it.
	lookEvery = 10 * time.Millisecond
	// A player has run dry if it has had nothing for drySegments: more than jitter, and less than a skip.
	drySegments = 1.5
	// timerSlack allows for a sleep that ends late.
	timerSlack = 30 * time.Millisecond
	// lastWrite is how long, at the end, a reader has to take what is being written.
	lastWrite = 2 * time.Second
)

// Pipe writes one endless fragmented MP4 file.
type Pipe struct {
	w         io.Writer
	recording bool // it is a file on disk, for which no segment is too late
	named     bool // so its player may come at any time
	begun     bool
	due, last time.Time // when the fragment in hand is due, and the last that was written
}

// NewPipe returns a pipe that writes to w.
func NewPipe(w io.Writer) *Pipe {
	p := &Pipe{w: w}
	_, p.named = w.(*File)
	if file, ok := w.(interface{ Stat() (fs.FileInfo, error) }); ok {
		info, err := file.Stat()
		p.recording = err == nil && info.Mode().IsRegular()
	}
	widen(w)
	return p
}

// IsLive reports whether there is a player at the other end, and not a file.
func (p *Pipe) IsLive() bool { return !p.recording }

// Ready waits for the player to have taken all that it was given, and reports whether it did so
// within a time, which may have run out already. What is written behind unread video is shown late.
func (p *Pipe) Ready(within time.Duration) bool {
	for until := time.Now().Add(within); !p.recording; time.Sleep(lookEvery) {
		waiting, deserted := look(p.w)
		ready := !waiting
		if deserted { // a write tells of a player that has gone, but would only grow old for one yet to come
			ready = p.begun || !p.named
		}
		if late := time.Now().After(until); ready || late {
			return !late
		}
	}
	return true
}

// Cushion holds a fragment back from a player that has run dry, for the time left until it is due.
// The player would start at once, and then run dry just before every later fragment, since its
// decoder swallows a few frames. Those fragments come early by about as much, and are not held.
func (p *Pipe) Cushion(f media.Fragment, left time.Duration) {
	p.due = time.Now().Add(left)
	if dry := p.due.Sub(p.last).Seconds() > drySegments*f.Length.Seconds(); dry && !p.recording {
		time.Sleep(left - timerSlack)
	}
}

// Write returns nil only once the whole fragment is written. It gives up soon after ctx is done.
func (p *Pipe) Write(ctx context.Context, f media.Fragment) error {
	data := f.Data
	if p.last = p.due; !p.begun {
		data, p.begun = append(f.Init[:len(f.Init):len(f.Init)], data...), true
	}
	written := make(chan error, 1)
	go func() {
		_, err := p.w.Write(data)
		written <- err
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-written:
		return err
	case <-time.After(lastWrite):
		return ctx.Err()
	}
}
