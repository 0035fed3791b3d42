// Package output hands a viewer's video to a native player, through a pipe or
// at a local HLS address, or records it in a file.
package output

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
	"time"

	"layermesh/internal/video/media"
)

const (
	// lookEvery is how often a pipe is asked whether its player has emptied it.
	lookEvery = 10 * time.Millisecond
	// chunkEvery is the same between chunks. A player that reads at once should not notice them.
	chunkEvery = 2 * time.Millisecond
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
	ErrUnfinished = errors.New("the player stopped within the fragment, and will get no further chunk of it")
)

// Pipe writes one endless fragmented MP4 file.
type Pipe struct {
	// Turned, if set, is told the name of each further file in which a recording goes on.
	Turned func(name string)

	w         io.Writer
	sound     media.SoundFormat // of the last fragment
	recording bool              // it is a file on disk, for which no segment is too late
	named     bool              // so its player may come at any time
	begun     bool
	due, last time.Time  // when the fragment in hand is due, and the last that was written
	written   chan error // of a write that is still going on

	cut atomic.Pointer[media.Cut] // where the last fragment was left, if not at its end
}

type onDisk interface {
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
}

// NewPipe returns a pipe that writes to w.
func NewPipe(w io.Writer) *Pipe {
	p := &Pipe{w: w}
	_, p.named = w.(*File)
	if file, ok := w.(onDisk); ok {
		info, err := file.Stat()
		p.recording = err == nil && info.Mode().IsRegular()
	}
	widen(w)
	return p
}

// IsLive reports whether there is a player at the other end, and not a file.
func (p *Pipe) IsLive() bool { return !p.recording }

// Holds reports whether a fragment can be handed over at once. Any other should come in chunks.
func (p *Pipe) Holds(f media.Fragment) bool {
	return p.recording || len(f.Init)+len(f.Data) <= holds(p.w)
}

// Cut returns, once, where the last fragment was left, or nil if it was not. That is settled once the pipe is ready.
func (p *Pipe) Cut() *media.Cut {
	cut := p.cut.Swap(nil)
	if cut != nil {
		p.last = time.Time{} // the player will run dry
	}
	return cut
}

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
// Until then a chunk is written only once the last has been read, so a skip leaves the player no more than one. After a nil, all follow.
func (p *Pipe) Write(ctx context.Context, f media.Fragment) (err error) {
	chunks := split(f)
	if !p.begun {
		chunks[0] = append(f.Init[:len(f.Init):len(f.Init)], chunks[0]...)
	}
	var overdue <-chan time.Time
	step := math.MaxInt
	if !p.recording && !p.due.IsZero() {
		if chunks[0], err = p.offer(chunks[0], len(chunks) > 1); err != nil {
			return err
		}
		overdue, step = time.After(max(time.Until(p.due), 0)+toSettle), partLen
	}
	written := make(chan error, 1)
	p.last, p.begun, p.written = p.due, true, nil
	var sent atomic.Int64
	var reached atomic.Int64 // how far into the fragment the chunk in hand is played
	var played, skipped atomic.Bool
	go func() {
		var err error
		for i := 0; i < len(chunks) && err == nil; i++ {
			if i > 0 {
				cut := &f.Cuts[i-1]
				for !played.Load() && !skipped.Load() && !p.drained() {
					time.Sleep(chunkEvery)
				}
				if skipped.Load() {
					if i > 1 && p.recall(chunks[i-1]) {
						cut = &f.Cuts[i-2]
					}
					p.cut.Store(cut)
					err = ErrUnfinished
					break
				}
				reached.Store(int64(cut.After))
			}
			for rest, n := chunks[i], 0; len(rest) > 0 && err == nil; rest = rest[n:] {
				n, err = p.w.Write(rest[:min(step, len(rest))])
				sent.Add(int64(n))
			}
		}
		if err != nil && p.recording {
			err = errors.Join(err, p.unwrite(sent.Load()))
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
			// One that is ahead may rest: ffplay does, when it has run dry and then takes a second at once.
			if p.written = written; taken() == before && time.Duration(reached.Load()) < toSettle+stillFor {
				skipped.Store(true)
				return ErrUnfinished
			}
			played.Store(true)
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

// Turn reports whether it has given a recording a new file, as it does when the sound's format changes. Chromium would stop there.
// What has no name of its own, as /dev/stdout, or can have no file beside it, goes on as it is, which ffmpeg can read.
func (p *Pipe) Turn(sound media.SoundFormat) bool {
	changed := p.begun && sound != p.sound
	if p.sound = sound; !changed || !p.named {
		return false
	}
	file := p.w.(*File)
	if info, err := os.Lstat(file.Name()); err != nil || !info.Mode().IsRegular() || turn(file) != nil {
		return false
	}
	if p.begun = false; p.Turned != nil {
		p.Turned(file.Name())
	}
	return true
}

// unwrite takes the last bytes off a recording. Part of a fragment would be pictures that were never reported, and the end of a damaged file.
func (p *Pipe) unwrite(n int64) error {
	if n == 0 {
		return nil
	}
	info, err := p.w.(onDisk).Stat()
	if err != nil {
		return err
	}
	return p.w.(onDisk).Truncate(info.Size() - n)
}

// recall takes back the last chunk, and reports true, if the player has not begun it.
func (p *Pipe) recall(chunk []byte) bool {
	if unread, _ := look(p.w); unread != len(chunk) {
		return false
	}
	back := takeBack(p.w, capacity(p.w))
	if back > 0 && back < len(chunk) { // the player got in first
		p.w.Write(chunk[len(chunk)-back:]) // if that fails, so will the next
	}
	return back == len(chunk)
}

// drained reports whether the player has taken all that it was given, or has gone.
func (p *Pipe) drained() bool {
	unread, deserted := look(p.w)
	return unread == 0 || deserted
}

func split(f media.Fragment) (chunks [][]byte) {
	from := 0
	for _, cut := range f.Cuts {
		chunks, from = append(chunks, f.Data[from:cut.At]), cut.At
	}
	return append(chunks, f.Data[from:])
}

// offer gives an empty pipe the start of a fragment that it cannot hold, and returns the rest of the chunk once the player has begun to read.
// Half a chunk cannot be left out of a stream, so if the player has not begun in time, all of it is taken back.
func (p *Pipe) offer(data []byte, more bool) (rest []byte, err error) {
	room := capacity(p.w)
	if room == 0 || len(data) <= room && !more {
		return data, nil
	}
	room = min(room, len(data))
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
