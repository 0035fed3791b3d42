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
	// Parents are asked for no more for drain before that, so that what they have yet to send is not bought too.
	// Nothing is waited for once no manifest has come for silence segments.
	silence = 1.5
	// The player may hear of a file before the mesh does, by up to manifestWait.
	manifestWait = 2 * time.Second
	// The aim for a segment has settled by settledAge.
	settledAge = 0.3
)

// NextWake returns when [Shelf.Round] has something to do, unless the mesh brings more first.
func (s *Shelf) NextWake() mesh.Time { return s.wake }

// Round buys what is due, and hands over what is whole. It should be called several times a second, and after any other call.
// Fed says that the viewer has parents and a place.
func (s *Shelf) Round(now mesh.Time, v Viewer) {
	fed := v.Fed
	s.wake = mesh.Never
	for _, w := range slices.Clone(s.wants) {
		if w.file == nil && !s.useless {
			w.meet(s.find(w.name))
		}
		if w.file != nil {
			s.complete(now, w, v)
		} else if !fed || s.useless || s.come(now, min(w.asked+manifestWait, s.lastMoment(w, s.usualSize()))) {
			mesh.Count("nc", 1) //DBG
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
	fed := v.Fed
	inFlight := s.gather(w.file)
	if inFlight { w.aim = s.Window.Aim(w.Seq) } //DBG
	missing := (w.blocks()&^w.have | w.end()) &^ w.bought
	if !s.proven {
		missing = w.blocks() &^ w.bought
	}
	if missing == 0 {
		if len(w.open) == 0 {
			mesh.Count("all", float64(w.size(w.blocks()))) //DBG
			mesh.Count("n", 1) //DBG
			mesh.Count("aim", float64(w.aim)) //DBG
			s.finish(w, Result{Blocks: slices.Clone(w.Pieces[1:]), FromMesh: w.size(w.blocks() &^ w.bought)})
		}
		return
	}
	if fed && inFlight && s.proven && s.Clock.Known() && !w.drawn {
		w.drawn = true
		s.askAge = s.Clock.Age(w.asked, w.Manifest)
		left := w.Upto(s.Window.Aim(w.Seq))
		if s.whole = v.Whole && s.Seeds() && s.askAge < kWholeAge && v.Upload > 0; s.whole {
 left = 0
}
		if rest := (missing&^left).Hull(); rest != 0 && s.Window.Aim(w.Seq) > 0 && (kEarly == 2 || kEarly == 1 && v.Upload > 0) {
			mesh.Count("seed", float64(w.size(rest))) //DBG
			s.buy(now, w, rest)
 w.shut |= rest
			if missing &^= rest; missing == 0 {
				s.dbg(now, w, 0, 0, true)
				return
			}
		}
	}
	front, back := w.split(missing)
	if fed && inFlight && s.proven && s.Clock.Known() && s.expects(now, w, missing) {
		at := min(s.lastMoment(w, w.size(front|back)), s.Clock.PlayTime(w.Due)-time.Millisecond)
		if s.come(now, at-drain) {
			w.shut = w.blocks()
		} else {
			w.shut = w.bought|w.end()
		}
		if !s.come(now, at) {
			return
		}
	}
	s.short = fed && inFlight && (missing&^w.end()&w.Upto(s.Window.Aim(w.Seq))).Len() > kShortBy
	if inFlight {
		w.shut = w.blocks()
	}
	s.dbg(now, w, missing, front|back, fed && inFlight && s.proven) //DBG
	s.buy(now, w, front)
	s.buy(now, w, back)
}

// expects reports whether the mesh is still being asked for any of some blocks, or may yet be.
func (s *Shelf) expects(now mesh.Time, w *want, missing stream.Set) bool {
	missing &^= w.end()
	return missing&w.Upto(s.Window.Aim(w.Seq)) != 0 || missing != 0 && s.Clock.Age(now, w.Manifest) < settledAge
}

func (s *Shelf) buy(now mesh.Time, w *want, blocks stream.Set) {
	if blocks != 0 {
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
	trip time.Duration
	rate float64 // bytes a second, after that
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

var (
	kSeed, kSeedAge, kIdle = mesh.Knob("KSEED", 0), mesh.Knob("SEEDAGE", 0.3), mesh.Knob("IDLE", 0)
	kShortBy = int(mesh.Knob("SHORTBY", 99))
	margin = mesh.Knob("MARGIN", 1.3)
	slack = time.Duration(mesh.Knob("SLACK", 100))*time.Millisecond
	drain = time.Duration(mesh.Knob("DRAIN", 120))*time.Millisecond
)

// Viewer is where the viewer stands in the mesh.
type Viewer struct {
	Fed, Whole bool
	Upload, Idle float64
}

func (s *Shelf) Short() bool { return s.short }

func (s *Shelf) dbg(now mesh.Time, w *want, missing, bought stream.Set, fed bool) {
	c := func(k string, b stream.Set) { mesh.Count(k, float64(w.size(b))) }
	if !fed {
		c("unfed", bought)
		return
	}
	aim := w.Upto(s.Window.Aim(w.Seq))
	c("end", w.end()&bought)
	c("beyond", missing&^aim&^w.end())
	c("late", missing&aim&^w.end())
	c("held", bought&^missing)
	mesh.Count("age", s.Clock.Age(now, w.Manifest))
	if missing&aim&^w.end() != 0 {
		mesh.Count("short", 1)
	}
}

var kEarly = mesh.Knob("EARLY", 0)
func (s *Shelf) Seeds() bool { return kSeed > 0 && s.askAge != 0 && s.askAge < kSeedAge }
var KSeed = kSeed

var kAhead, kAheadS = int(mesh.Knob("AHEAD", 99)), int(mesh.Knob("AHEADS", 99))
func (s *Shelf) Limit(shares bool) {
	for _, f := range s.files {
		if slot := s.Window.Slot(f.Seq); slot != nil {
			n := kAhead
			if shares { n = kAheadS }
			far := f.blocks() &^ slot.Have &^ f.shut
			for ; n > 0 && far != 0; n-- { far &= far-1 }
			s.Window.SetElsewhere(f.Seq, f.shut|far)
		}
	}
}
var kWholeAge = mesh.Knob("WHOLEAGE", 9)
