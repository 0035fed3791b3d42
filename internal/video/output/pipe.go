// Package output hands a viewer's video to a native player, through a pipe or
// at a local HLS address, or records it in a file.
package output

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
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
	// Patience is how long after a segment is due its player may still be given it: half of what counts as late.
	Patience = 50 * time.Millisecond
	// A player that began a fragment in time may take the rest only as it plays it. It has stopped if, from toSettle after that is due,
	// it takes none for stillFor. Together they are half of what makes a report late.
	toSettle, stillFor = 100 * time.Millisecond, 400 * time.Millisecond
	// partLen is how much is written at a time, so that a player can be seen to read.
	partLen = 16 << 10
)

// A fragment that does not fit in the pipe depends on its player to read it.
var (
	ErrWithdrawn  = errors.New("the player took none of the fragment in time, and will get none")
	ErrUnfinished = errors.New("the player stopped within the fragment, and will get the rest if it goes on")
)

// Pipe writes one endless fragmented MP4 file.
type Pipe struct {
	w         io.Writer
	recording bool // it is a file on disk, for which no segment is too late
	named     bool // so its player may come at any time
	begun     bool
	due, last time.Time  // when the fragment in hand is due, and the last that was written
	written   chan error // of a write that is still going on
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
		unread, deserted := look(p.w)
		ready := unread == 0
		if deserted { // a write tells of a player that has gone, but would only grow old for one yet to come
			ready = p.begun || !p.named
		}
		ready = ready && (p.written == nil || len(p.written) > 0) // if that failed, so will the next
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

// Write returns nil once the whole fragment is written, or if the player is still reading it soon after the
// time that Cushion was given. No player holds it up for longer. It gives up soon after ctx is done.
func (p *Pipe) Write(ctx context.Context, f media.Fragment) (err error) {
	data := f.Data
	if !p.begun {
		data = append(f.Init[:len(f.Init):len(f.Init)], data...)
	}
	var overdue <-chan time.Time
	step := len(data)
	if !p.recording && !p.due.IsZero() {
		if data, err = p.offer(data); err != nil {
			return err
		}
		overdue, step = time.After(max(time.Until(p.due), 0)+toSettle), partLen
	}
	written := make(chan error, 1)
	p.last, p.begun, p.written = p.due, true, nil
	var sent atomic.Int64
	go func() {
		var err error
		for rest, n := data, 0; len(rest) > 0 && err == nil; rest = rest[n:] {
			n, err = p.w.Write(rest[:min(step, len(rest))])
			sent.Add(int64(n))
		}
		written <- err
	}()
	taken := func() int64 {
		unread, _ := look(p.w)
		return sent.Load() - int64(unread)
	}
	var before int64
	for judged := (<-chan time.Time)(nil); ctx.Err() == nil; {
		select {
		case err := <-written:
			return err
		case <-overdue:
			before, judged = taken(), time.After(stillFor)
		case <-judged:
			if len(written) > 0 { // it was this program that stood still
				return <-written
			}
			if p.written = written; taken() == before {
				return ErrUnfinished
			}
			return nil
		case <-ctx.Done():
		}
	}
	select {
	case err := <-written:
		return err
	case <-time.After(lastWrite):
		return ctx.Err()
	}
}

// offer fills an empty pipe with the start of what it cannot hold, and returns the rest once the player has begun to read.
// Half a fragment cannot be left out of a stream, so if the player has not begun in time, all of it is taken back.
func (p *Pipe) offer(data []byte) (rest []byte, err error) {
	room := capacity(p.w)
	if room == 0 || len(data) <= room {
		return data, nil
	}
	if _, err := p.w.Write(data[:room]); err != nil {
		return nil, err
	}
	for ; time.Since(p.due) < Patience; time.Sleep(lookEvery) {
		if unread, deserted := look(p.w); unread < room || deserted {
			return data[room:], nil
		}
	}
	back := takeBack(p.w, room)
	if back == room {
		return nil, ErrWithdrawn
	}
	return data[room-back:], nil // the player got in first
}
