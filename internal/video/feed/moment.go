package feed

import (
	"slices"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

const (
	// A stream that can be read mostAhead faster than it plays is not live.
	mostAhead = 5 * time.Second
	// A film is decoded from runUp before the part that is wanted, so that a key frame has come by then.
	runUp = 15 * time.Second
	// leastOutage is less than any sender takes to call again.
	leastOutage = 100 * time.Millisecond
)

// place gives a picture that has just been decoded its moment, and the timed data that is due by then. It reports whether it is wanted.
func (r *run) place(b *block) bool {
	b.damaged, r.placed = r.came.Lacks(r.placed, ticks(b.at)), ticks(b.at)
	m, run, found := r.came.Take(ticks(b.at))
	switch r.isRecording = r.isRecording || r.Finite || found && r.Pace == source.Pulled && r.came.Run()-time.Since(r.opened) > mostAhead; {
	case r.isRecording: // it is made only as it is played
		m = media.Moment{}
	case !found && r.Pace == source.Pushed: // only ffmpeg reads it
		m.Made = time.Now()
	case found && r.Pace != source.Playlist:
		m.Made = r.dated(m)
	}
	b.lost = r.newOutage(ticks(b.at))
	b.moment, b.events = m, r.cues.Take(ticks(b.at), ticks(b.at+captionSlack))
	r.reached = r.reached || !r.isCut.Load() || !found && r.Pace == source.Playlist || found && r.Into+run >= r.part.From-time.Millisecond
	return r.reached
}

// dated returns when a stream's picture was made. What comes at once as a stream is opened may be a short recording, which is no older than
// the opening. But if its clock has run on from the last opening, it is the backlog of a stall, and keeps its age.
func (r *run) dated(m media.Moment) time.Time {
	if r.oldest.IsZero() {
		r.oldest = r.opened
		if last := r.newest.Load(); last != nil && timed.Since(last.Ticks, m.Ticks) > 0 {
			ranOn := last.Made.Add(timeline.Duration(timed.Since(last.Ticks, m.Ticks)))
			r.oldest = slices.MinFunc([]time.Time{r.opened, ranOn}, time.Time.Compare)
		}
	}
	if m.Made.Before(r.oldest) {
		m.Made = r.oldest
	}
	r.newest.Store(&m)
	return m.Made
}

// newOutage returns for how long a live feed was away before the picture that has just been taken.
func (r *run) newOutage(at int64) (d time.Duration) {
	if outage := r.came.Outage() + r.line.Outage(at); !r.isRecording && outage > r.outage {
		d, r.outage = outage-r.outage, outage
	}
	return d
}

// cuts reports whether the part of a film that is wanted is found here. ffmpeg would seek with only its first decoder.
func (r *run) cuts(c *demux.Coding) bool {
	return r.Finite && r.part.From > 0 && (c.Format != "" || r.Pace == source.Playlist)
}

// skips reports whether a piece that has just been read need not be decoded.
func (r *run) skips(kind demux.Kind, c *demux.Coding) bool {
	if !r.cuts(c) {
		return false
	}
	early := r.Pace == source.Film && r.came.Run() < r.part.From-runUp
	if kind == demux.Picture {
		if r.isCut.Store(true); early {
			r.came.Pass()
		}
	}
	return early
}

// odometer counts how much of the source has gone by, whether or not it was had.
type odometer struct {
	into     time.Duration
	last     media.Moment  // of the latest frame
	reopened bool          // since then
	lost     time.Duration // meanwhile, as far as the source knows
}

func (o *odometer) skip(d time.Duration) { o.into += d }

func (o *odometer) reopen(lost time.Duration) { o.reopened, o.lost = true, o.lost+lost }

// count returns where the next frame begins. A live feed that has been opened again has lost some, unless its clock shows otherwise.
func (o *odometer) count(m media.Moment, length time.Duration) time.Duration {
	if o.reopened && !m.Made.IsZero() && !o.last.Made.IsZero() {
		step, exact := m.After(o.last)
		if o.lost = max(o.lost, step-length); !exact {
			o.lost = max(o.lost, leastOutage)
		}
	}
	from := o.into + o.lost
	*o = odometer{into: from + length, last: m}
	return from
}
