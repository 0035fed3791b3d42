package demux

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"layermesh/internal/network/sourceclock"
	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

const (
	// mostArrivals bounds the pictures that have been read and not yet decoded. It is more than a decoder's queue can hold.
	mostArrivals = 1 << 18
	// A picture that is less late than leastOutage has only met with jitter.
	leastOutage = 250 * time.Millisecond
	// The clock has jumped if it goes on by over longestStep ticks, or back by more than a picture can be reordered.
	longestStep, reordering = 10 * timed.Second, timed.Second / 4
	// Up to mostReordered pictures are decoded between two that are shown in turn.
	mostReordered = 4
)

// Arrivals dates a feed's pictures. Each was made before it came, and as long before any later one came as their timestamps are apart.
// So a backlog keeps its age, wherever it has waited. A nil one does nothing, and any other is safe for concurrent use.
type Arrivals struct {
	mu       sync.Mutex
	pictures []arrival
	quickest []arrival     // those that came sooner after being made than any since
	step     time.Duration // the last that was no jump
	listed   time.Time     // if they come from a playlist
	digests  string        // of the latest segments
	names    sourceclock.Namer
	damaged  bool // since the last picture
	outage   time.Duration
	isListed bool
	namer    namer // unless they do
}

type arrival struct {
	number, at int64
	run        time.Duration // of the feed before it
	began      time.Time     // the latest at which that run can have begun
	clock      string
	shift      int64
	damaged    bool          // some of the feed was lost just before it
	outage     time.Duration // see [Arrivals.Outage]
}

// From says that the pictures which follow are a segment's.
func (a *Arrivals) From(s playlist.Segment) {
	if a != nil {
		a.listed, a.digests, a.isListed = s.Made, s.Clock, true
		a.damaged = a.damaged || s.Lost > 0
		a.names.Begin(s.Lost > 0)
	}
}

// Damage says that some of the pictures' bytes have been lost here.
func (a *Arrivals) Damage() {
	if a != nil {
		a.damaged = true
	}
}

// Lacks reports whether there were pictures between two that have been decoded in turn, as far as the feed shows. The later must not have been taken.
func (a *Arrivals) Lacks(from, to int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	between := 0
	for _, p := range a.pictures {
		after, before := timed.Since(from, p.at), timed.Since(p.at, to)
		if before < -reordering {
			break
		} else if after > 0 && before > 0 {
			between++
		}
		if p.damaged && after >= -reordering || between > mostReordered {
			return true
		}
	}
	return false
}

// Digest takes some of the bytes of the picture that was last noted.
func (a *Arrivals) Digest(data []byte) {
	if a != nil && !a.isListed {
		a.namer.add(data)
	}
}

// Note takes the time of a picture that has just been read, and what puts that on the timeline.
func (a *Arrivals) Note(own, shift int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.isListed {
		a.namer.picture(own, shift)
		a.digests = a.namer.name
	}
	at := own + shift
	next, n := arrival{at: at, clock: a.names.Name(a.digests, shift), shift: shift, damaged: a.damaged}, len(a.pictures)
	a.damaged = false
	if n > 0 {
		last := a.pictures[n-1]
		if step := timed.Since(last.at, at); step >= -2*reordering && step <= longestStep {
			a.step = last.until(at)
		}
		next.number, next.run = last.number+1, last.run+a.step
	}
	next.began = cmp.Or(a.listed, time.Now()).Add(-next.run)
	if n > 0 {
		next.outage = a.pictures[n-1].outage + a.outageBefore(next)
	}
	kept := sort.Search(len(a.quickest), func(i int) bool { return !a.quickest[i].began.Before(next.began) })
	a.quickest = append(a.quickest[max(kept-mostArrivals, 0):kept], next)
	a.pictures = append(a.pictures[max(n-mostArrivals, 0):], next)
}

// outageBefore returns how late the next picture is, if a stream's clock has jumped to it.
func (a *Arrivals) outageBefore(next arrival) time.Duration {
	last := a.pictures[len(a.pictures)-1]
	if late := next.began.Sub(last.began); !a.isListed && timed.Since(last.shift, next.shift) != 0 && late >= leastOutage {
		return late
	}
	return 0
}

// Outage returns for how long a stream has been away at the jumps of its clock, up to the picture that was last taken.
// A sender that begins again over UDP leaves no other sign of what it missed.
func (a *Arrivals) Outage() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.outage
}

func (p arrival) until(at int64) time.Duration {
	return time.Duration(timed.Since(p.at, at)) * time.Second / timed.Second
}

// Take returns what is known of the next picture to be shown, and how far into the feed that is.
func (a *Arrivals) Take(at int64) (m media.Moment, run time.Duration, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	near := func(p arrival) bool { return abs(timed.Since(p.at, at)) <= reordering }
	i := slices.IndexFunc(a.pictures, near)
	if i < 0 {
		return m, 0, false
	}
	for a.pictures, i = a.pictures[i:], 0; i+1 < len(a.pictures) && near(a.pictures[i+1]) && a.pictures[i].until(at) > 0; {
		i++
	}
	p := a.pictures[i]
	a.outage = max(a.outage, p.outage)
	quickest := a.quickest[sort.Search(len(a.quickest), func(i int) bool { return a.quickest[i].number >= p.number })]
	return media.Moment{Made: quickest.began.Add(p.run + p.until(at)), Clock: p.clock, Ticks: at - p.shift}, p.run + p.until(at), true
}

// Run returns how much of the feed has been read.
func (a *Arrivals) Run() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.pictures) == 0 {
		return 0
	}
	return a.pictures[len(a.pictures)-1].run
}

// Pass says that none of the pictures so far will be shown.
func (a *Arrivals) Pass() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pictures = a.pictures[max(len(a.pictures)-1, 0):]
}
