package summary

// How the clerk counts a stream that is carried as it is. showings.go adds that up.

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// mostSamples bounds those that wait for a disk that is stuck.
	mostSamples = 600
	// A viewer who changes rendition is in two swarms for a moment, so an audience counts only if it lasts for steadySamples.
	steadySamples = 4
)

// Sample is what such a stream's swarms have done since the last.
type Sample struct {
	At       mesh.Time
	Audience int
	News     []Rendition
	// Back is when this member started or returned, if not all viewers have reported since, and otherwise 0.
	Back mesh.Time
	// Restored says that the folder has been lost or restored, and that nobody has attended to the stream since.
	Restored bool
}

// asIsMinute is the samples of one minute.
type asIsMinute struct {
	Renditions  []Rendition
	Peak        int
	First, Last mesh.Time            // when a file was signed, or 0
	Counted     [slots]time.Duration // how much of each slot is wholly known
	Restored    bool                 `json:",omitzero"` // as in [Sample], just after the origin had started
	// Author is drawn by each run of a member. A report may fall in different minutes at two, so one's whole minutes must always win.
	Author uint16
}

func (m *asIsMinute) weight() float64 {
	var counted time.Duration
	for _, d := range m.Counted {
		counted += d
	}
	return (counted + time.Duration(m.Author)).Seconds()
}

// showing is how far a clerk has got with the present one.
type showing struct {
	author        uint16
	began, looked mesh.Time
	signed        span    // its first file and its latest
	audiences     []int   // of the last few samples
	open          minutes // this member's own, until they are saved and over

	// These are what the latest is added up from, so that the disk is not read for each sample.
	extent extent
	read   minutes // nil if they are to be read again
}

// Show takes a sample. It never waits.
func (c *Clerk) Show(s Sample) {
	select {
	case c.samples <- s:
	default: // the next then shows that some time was not counted
	}
}

// Showing returns the latest, or the zero one. It never waits.
func (c *Clerk) Showing() Showing { return *cmp.Or(c.latest.Load(), new(Showing)) }

// changed takes in that another member's count of a sheet has been taken.
func (w *showing) changed(s sheet) {
	if s.minute < w.extent.last-1 {
		w.read = nil
	}
}

// fileSamples counts those that are waiting. The caller holds the lock.
func (c *Clerk) fileSamples() {
	w := &c.showing
	if len(c.samples) == 0 {
		return
	}
	if w.open == nil {
		w.open, w.author = minutes{}, uint16(rand.Uint32())
		c.recallShowing()
	}
	for range len(c.samples) {
		c.fileSample(<-c.samples)
	}
	c.latest.Store(new(c.addLatest()))
}

// recallShowing goes on from the latest that the shelf has.
func (c *Clerk) recallShowing() {
	w := &c.showing
	w.read = nil
	if latest := c.addLatest(); w.extent.Match == showingsBook {
		w.signed = span{mesh.Time(latest.Start.UnixNano()), mesh.Time(latest.End.UnixNano())}
	}
}

func (c *Clerk) fileSample(s Sample) {
	w := &c.showing
	since := span{w.looked, s.At}
	w.began, w.looked = cmp.Or(w.began, s.At), s.At
	w.audiences = append(w.audiences[max(len(w.audiences)+1-steadySamples, 0):], s.Audience)
	signed := slices.ContainsFunc(s.News, Rendition.isSigned)
	if s.At-w.signed.to > showingGap && signed { // another member may have counted its start
		c.recallShowing()
	}
	if s.At-w.signed.to > showingGap {
		if clear(w.open); !signed {
			return
		}
		w.signed.from = s.At
	}
	m := c.sampled(s.At)
	m.Peak, m.Renditions = max(m.Peak, slices.Min(w.audiences)), addAll(m.Renditions, s.News)
	if signed {
		m.First, m.Last, w.signed.to = cmp.Or(m.First, s.At), s.At, s.At
		m.Restored = m.Restored || s.Restored && w.signed.from == s.At && s.At-w.began < time.Minute
	}
	if since.to-since.from <= lookedWithin && s.Back <= w.signed.from {
		c.cover(since.within(span{w.signed.from, s.At}))
	}
	// The minutes of a break are saved only if the showing goes on after it.
	if s.At-w.signed.to <= quietFor+2*slotLength {
		for at, m := range w.open {
			c.shelf.improve(sheet{book{c.broadcast, showingsBook}, at}, m)
		}
		maps.DeleteFunc(w.open, func(at int64, _ *minute) bool { return at < int64(s.At/time.Minute) })
	}
}

// sampled returns this member's own count of the minute of a time.
func (c *Clerk) sampled(at mesh.Time) *asIsMinute {
	w, n := &c.showing, int64(at/time.Minute)
	if w.open[n] == nil {
		m := c.shelf.resume(sheet{book{c.broadcast, showingsBook}, n})
		m.AsIs = cmp.Or(m.AsIs, &asIsMinute{Author: w.author})
		w.open[n] = m
	}
	return w.open[n].AsIs
}

// cover notes that a span is wholly known.
func (c *Clerk) cover(known span) {
	for at := known.from.Truncate(slotLength); at < known.to; at += slotLength {
		part, counted := known.within(span{at, at + slotLength}), &c.sampled(at).Counted[at%time.Minute/slotLength]
		*counted = min(*counted+max(part.to-part.from, 0), slotLength)
	}
}

// addLatest adds up the latest showing. It reads all of its minutes only as each new one begins.
func (c *Clerk) addLatest() Showing {
	w := &c.showing
	now := int64(w.looked / time.Minute)
	if w.read == nil || w.open[now] != nil && w.extent.last != now && w.looked-w.signed.to <= quietFor {
		w.extent, _ = c.shelf.findShowing(c.broadcast, 0) // a summary tells of any error
		w.read = minutes{}
	}
	if w.extent.number == 0 {
		return Showing{}
	}
	for at := w.extent.first; at <= w.extent.last; at++ {
		if w.read[at] != nil && at < w.extent.last-1 {
			continue
		} else if m := c.shelf.get(sheet{w.extent.book, at}); m != nil {
			w.read[at] = m
		}
	}
	s, _ := w.extent.add(w.read, w.looked)
	return s
}
