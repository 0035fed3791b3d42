package demux

import (
	"sync"
	"time"

	"layermesh/internal/video/timeline"
)

// clocks puts the pictures and the main sound of one stream, or of one playlist, on a timeline.
type clocks struct {
	line     *timeline.Line
	pictures *timeline.Track // unless they make the line
	sound    *timeline.Track
	seam     timeline.Seam // of the segment in hand
}

// leading returns those of a stream whose pictures make a line. If that is nil, it has one to itself.
func leading(line *timeline.Line) *clocks {
	if line == nil {
		line = timeline.New()
	}
	return &clocks{line: line, sound: line.Muxed()}
}

// other returns the place of one more track of sound.
func (c *clocks) other() *timeline.Track {
	t := c.line.Muxed()
	if c.pictures != nil {
		t = c.line.Apart()
	}
	t.Begin(c.seam)
	return t
}

// picture returns the shift of the next. Before it waits for another list, it calls flush.
func (c *clocks) picture(decoded, shown int64, isKey bool, flush func()) int64 {
	if c.pictures != nil {
		return c.pictures.Shift(decoded, 0, flush)
	}
	defer c.sound.Look()
	return c.line.Picture(decoded, shown, isKey)
}

// Stamps is for a source that gives one picture, or one packet of sound, at a time. Its zero value is ready, and it is safe
// for concurrent use.
type Stamps struct {
	mu     sync.Mutex
	clocks *clocks
}

// Put has the data of one wrapped with its time on the timeline, and put.
func (s *Stamps) Put(kind Kind, at time.Duration, coding *Coding, data []byte, wrap func(at time.Duration) []byte, to Sink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clocks == nil {
		s.clocks = leading(to.Line)
	}
	ticks := timeline.Ticks(at)
	put := func(shift int64) { to.Put(kind, coding, wrap(timeline.Duration(ticks+shift))) }
	if kind == Sound {
		s.clocks.sound.Note(ticks, 0, func() {})
		s.clocks.sound.Put(put)
		return
	}
	shift := s.clocks.picture(ticks, ticks, false, nil)
	to.Came.Note(ticks, shift)
	to.Came.Digest(data)
	put(shift)
}

// End puts whatever has been held back.
func (s *Stamps) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clocks != nil {
		s.clocks.sound.Settle()
	}
}
