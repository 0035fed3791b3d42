package feed

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
)

// scout finds a file's next pictures, when ffmpeg would give them up only after more sound than may wait: it holds back about five, and
// slides may be hours apart. A second ffmpeg is run just as the first, so it makes the same pictures with the same times, and its sound is thrown away.
type scout struct {
	start func()       // has an effect only once
	hurry bool         // no frame is due by the clock, so it can be waited for
	had   atomic.Int64 // pictures that are wanted no more
	found chan sighting
	next  sighting
}

type sighting struct {
	number   int // from 1
	ms       int64
	data     []byte
	slotRate float64
}

// newScout returns one that has not set out, and a function that ends it.
func (c Config) newScout(ctx context.Context) (s *scout, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	s = &scout{hurry: c.hurries(), found: make(chan sighting)}
	s.start = sync.OnceFunc(func() { running.Go(func() { s.run(ctx, c) }) })
	return s, func() { cancel(); running.Wait() }
}

func (s *scout) run(ctx context.Context, c Config) {
	defer close(s.found)
	ctx, stop := context.WithCancel(ctx)
	decoder, err := c.open(ctx)
	if err != nil {
		stop()
		return
	}
	defer decoder.Wait()
	defer stop()
	if decoder.Aside != nil {
		go io.Copy(io.Discard, decoder.Aside)
	}
	number, header := 0, new(pacer)
	readTracks(bufio.NewReader(decoder.Out), c.Size.PictureLen(), &queue{pacer: header}, func(track byte, ms int64, data []byte) error {
		if track == pictureTrack {
			if number++; number > int(s.had.Load()) {
				select {
				case s.found <- sighting{number, ms, data, header.slotRate}:
				case <-ctx.Done():
				}
			}
		}
		return ctx.Err()
	})
}

// after returns the picture that follows so many, if it has been found.
func (s *scout) after(had int) (sighting, bool) {
	s.had.Store(int64(had))
	for s.start(); s.next.number <= had; {
		var ok bool
		if s.hurry || had == 0 {
			s.next, ok = <-s.found
		} else {
			select {
			case s.next, ok = <-s.found:
			default:
			}
		}
		if !ok {
			return sighting{}, false
		}
	}
	return s.next, true
}

// lookAhead adds the next picture before ffmpeg has given it up, if the sound has gone past it.
func (q *queue) lookAhead() bool {
	p := q.pacer
	if p.scout == nil {
		return false
	}
	next, ok := p.scout.after(q.added)
	if at := next.ms * samplesPerMs; !ok || next.slotRate == 0 || q.begun && at < q.last || at+leastLeap > p.sound.end {
		return false
	}
	q.added, p.slotRate = q.added+1, cmp.Or(p.slotRate, next.slotRate)
	q.addPicture(p.slotOf(next.ms), next.data)
	return true
}
