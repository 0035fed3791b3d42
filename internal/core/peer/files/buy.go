package files

// When to stop waiting for the mesh, and which ranges to buy then.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A range is bought when margin times what its bytes should take is left, beyond a round trip and slack.
	margin = 1.3
	slack  = 150 * time.Millisecond
	// Parents are asked for no more for drain before that, so that what they have yet to send is not bought too.
	drain = 100 * time.Millisecond
	// Nothing is waited for once no manifest has come for silence segments.
	silence = 1.5
	// The player may hear of a file before the mesh does, by up to manifestWait.
	manifestWait = 2 * time.Second
	// One that fetches for a site buys leadAhead sooner, and by leadAge, so that its mates can have the rest from it.
	leadAhead = 1500 * time.Millisecond
	leadAge   = 0.4
	// The aim for a segment has settled by settledAge.
	settledAge = 0.3
	// The mesh has time to spare once it has brought easyFiles in a row by easyAge.
	easyFiles = 3
	easyAge   = 0.8
)

// NextWake returns when [Shelf.Round] has something to do, unless the mesh brings more first.
func (s *Shelf) NextWake() mesh.Time { return s.wake }

// Viewer is where the viewer stands in the mesh.
type Viewer struct {
	Fed      bool    // it has parents and a place
	Shares   bool    // it has children to pass blocks on to
	Leads    bool    // it fetches for a site, whose other viewers would each buy what it lacks
	Upstream bool    // it is a child of the origin, whose blocks have no other way into the mesh
	Tide     float64 // what the mesh can give each viewer, in bytes a second
}

// Round buys what is due, and hands over what is whole. It should be called several times a second, and after any other call.
func (s *Shelf) Round(now mesh.Time, v Viewer) {
	s.wake = mesh.Never
	for _, w := range slices.Clone(s.wants) {
		if !slices.Contains(s.wants, w) { // an earlier one has closed the shelf
			continue
		}
		if w.file == nil && !s.useless {
			w.meet(s.find(w.name))
		}
		switch {
		case w.file != nil && s.tailDiffers(w): // the player will need all the time that it has
			s.differ(w)
		case w.file != nil:
			s.missed = ""
			s.complete(now, w, v)
		case !v.Fed || s.useless:
			s.finish(w, Result{Verdict: NotCarried})
		// A player that is far behind, or in an advert, would lose a wait with each file, and so its buffer.
		case s.missed != "" || s.come(now, min(w.asked+manifestWait, s.lastMoment(w, s.usualSize()))):
			s.missed, s.pressed = w.name, now
			s.finish(w, Result{Verdict: NotCarried})
		}
	}
}

// come reports whether a time has, and otherwise has the viewer woken then.
func (s *Shelf) come(now, at mesh.Time) bool {
	if now < at {
		s.wake = min(s.wake, at)
	}
	return now >= at
}

func (s *Shelf) usualSize() int {
	f := s.Window.Format()
	return int(f.Rate(stream.MaxLayers) * f.Segment.Seconds())
}

// lastMoment returns until when a want can wait for the mesh, if so many bytes are to come from the CDN.
func (s *Shelf) lastMoment(w *want, bytes int) mesh.Time {
	for _, earlier := range s.wants[:slices.Index(s.wants, w)] {
		for _, r := range earlier.open {
			bytes += r.To - r.From
		}
	}
	s.speed.assume(s.Window.Format())
	needed := slack + s.speed.trip + time.Duration(margin*float64(s.speed.time(bytes)))
	return min(w.deadline-needed, s.heardAt+time.Duration(silence*float64(s.Window.Format().Segment)))
}

// complete takes a want whose manifest has come one step on.
func (s *Shelf) complete(now mesh.Time, w *want, v Viewer) {
	inFlight := s.gather(w.file)
	waits := v.Fed && inFlight && s.trust > 0 && s.Clock.Known()
	if waits && !w.begun() && w.review() {
		s.buy(now, w, s.early(w, v), w.have)
	}
	missing := w.missing(s.trust > 0)
	front, back := w.Cover(missing, splitWorth)
	shut, coming := w.blocks(), w.have
	if waits && s.expects(now, w, missing) {
		at := min(s.lastMoment(w, w.size(front|back)), s.Clock.PlayTime(w.Due)-time.Millisecond)
		if v.Leads {
			at = min(at-leadAhead, s.Clock.PlayTime(w.Due)-time.Duration((1-leadAge)*float64(w.Format.Delay)))
		}
		if !s.come(now, at-drain) {
			shut, coming = w.tailBlocks()&^w.edge(), w.have|w.Upto(s.aim(w))
		}
		if !s.come(now, at) {
			front, back = 0, s.ahead(w)
		}
	}
	s.buy(now, w, front, coming)
	s.buy(now, w, back, coming)
	if inFlight {
		s.Window.SetElsewhere(w.Seq, shut|w.bought)
	}
	s.notePressure(now, w, missing)
	if missing == 0 && len(w.open) == 0 {
		s.handOver(w)
	}
}

// handOver ends a want that has all of its blocks.
func (s *Shelf) handOver(w *want) {
	if s.settle(w) {
		s.finish(w, Result{Blocks: slices.Clone(w.Pieces[1:]), FromMesh: w.fromMesh()})
	} else {
		s.differ(w)
	}
}

// tailDiffers reports whether what the mesh has brought so far shows that a want's tail is not as signed.
func (s *Shelf) tailDiffers(w *want) bool {
	if len(w.within) > 0 {
		s.gather(w.file)
	}
	return w.edgeDiffers()
}

// differ ends a want whose bytes from the CDN are not as signed, and then every other.
func (s *Shelf) differ(w *want) {
	s.finish(w, Result{Verdict: Differs})
	s.Close()
}

// notePressure notes if a file is late, or has had to be bought. One that is bought only to vouch for more says nothing, unless it is the first.
func (s *Shelf) notePressure(now mesh.Time, w *want, missing stream.Set) {
	if s.trust == 0 && s.pressed != 0 {
		w.vouch()
	}
	late := missing&^w.end() != 0 && s.Clock.Age(now, w.Manifest) > easyAge
	if !w.vouches && (late || w.bought&^w.end() != 0) {
		s.pressed = now
	}
}

// AtEase reports whether the mesh has lately had time to spare, some of which may be spent on saving CPU.
func (s *Shelf) AtEase(now mesh.Time) bool {
	return s.pressed != 0 && now-s.pressed > easyFiles*s.Window.Format().Segment
}

// ahead returns what to buy before a wait begins. The CDN is then asked as soon as it would have been with no mesh, while the player
// has the most in hand. So if that stands still during the wait, the mesh must fail too for the player to notice.
func (s *Shelf) ahead(w *want) stream.Set {
	if w.begun() {
		return 0
	}
	return (w.missing(true)&^w.Upto(s.aim(w)) | w.end()).Hull()
}

// aim returns how many slices of a file in flight the mesh may bring.
func (s *Shelf) aim(w *want) int { return cmp.Or(s.Window.Aim(w.Seq), stream.Slices) }

// expects reports whether the mesh is still being asked for any of some blocks, or may yet be.
func (s *Shelf) expects(now mesh.Time, w *want, missing stream.Set) bool {
	missing &^= w.end()
	return missing&w.Upto(s.Window.Aim(w.Seq)) != 0 || missing != 0 && s.Clock.Age(now, w.Manifest) < settledAge
}

// buy asks the CDN for a run of blocks. If they are only for the tail, it leaves out what it can of one that the mesh has brought or will bring.
func (s *Shelf) buy(now mesh.Time, w *want, blocks, coming stream.Set) {
	switch {
	case blocks == 0:
	case blocks == w.tailBlocks() && !w.trimmed && w.edge()&coming != 0 && s.trust > 0:
		s.Driver.GetRange(w.askForTail(now))
	default:
		s.Driver.GetRange(w.ask(now, blocks))
	}
}

const (
	// Each answer counts for one part in sampleDivisor.
	sampleDivisor = 4
	// Until an answer is quicker, a round trip is taken to be firstTrip.
	firstTrip = 100 * time.Millisecond
	// Until there is any, the CDN is taken to send firstSpeed times the stream's rate.
	firstSpeed = 2
)

// speed is how soon the CDN answers.
type speed struct {
	trip     time.Duration
	rate     float64 // bytes a second, after that
	measured bool
}

// assume stands in for a first answer. A player would not have chosen the rendition if its download did not carry it.
func (s *speed) assume(f stream.Format) {
	if !s.measured {
		s.rate = max(firstSpeed*f.Rate(stream.MaxLayers), 1)
	}
}

// measure takes in an answer. One that is mostly a round trip says little of the rate, and any other says little of the trip.
func (s *speed) measure(took time.Duration, bytes int) {
	s.trip = min(cmp.Or(s.trip, firstTrip), took)
	sample := float64(bytes) / max(took-s.trip, took/2, time.Millisecond).Seconds()
	if expected := s.time(bytes); !s.measured {
		s.rate, s.measured = sample, true
	} else if expected < s.trip {
		s.trip += (max(took-expected, took/2) - s.trip) / sampleDivisor
	} else {
		s.rate = min(s.rate+(sample-s.rate)/sampleDivisor, 2*sample)
	}
}

func (s *speed) time(bytes int) time.Duration {
	return time.Duration(float64(bytes) / max(s.rate, 1) * float64(time.Second))
}
