package demux

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

const (
	// mostArrivals bounds the pictures that have been read and not yet decoded. It is minutes of them.
	mostArrivals = 1 << 14
	// Pictures that are over longestStep apart, in ticks, may lie either side of a jump. One is shown within reordering of being decoded.
	longestStep, reordering = timed.Second, timed.Second / 4
)

// Arrivals dates a feed's pictures. Each was made before it came, and as long before any later one came as their timestamps are apart.
// So a backlog keeps its age, wherever it has waited. A nil one does nothing, and any other is safe for concurrent use.
type Arrivals struct {
	mu       sync.Mutex
	pictures []arrival
	listed   time.Time // if they come from a playlist
	clock    string
}

type arrival struct {
	at    int64
	run   time.Duration // of the feed before it
	began time.Time     // the latest at which that run can have begun
	clock string
}

// From says that the pictures which follow are a segment's.
func (a *Arrivals) From(s playlist.Segment) {
	if a != nil {
		a.listed, a.clock = s.Made, s.Clock
	}
}

// Note takes the time of a picture that has just been read.
func (a *Arrivals) Note(at int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	next, n := arrival{at: at, clock: a.clock}, len(a.pictures)
	if n > 0 {
		last := a.pictures[n-1]
		if next.run = last.run; abs(timed.Since(last.at, at)) <= longestStep {
			next.run += last.until(at)
		}
	}
	next.began = cmp.Or(a.listed, time.Now()).Add(-next.run)
	for i := n - 1; i >= 0 && a.pictures[i].began.After(next.began); i-- {
		a.pictures[i].began = next.began
	}
	a.pictures = append(a.pictures[max(n-mostArrivals, 0):], next)
}

func (p arrival) until(at int64) time.Duration {
	return time.Duration(timed.Since(p.at, at)) * time.Second / timed.Second
}

// Take returns what is known of the next picture to be shown, and how much of the feed has been read beyond it.
func (a *Arrivals) Take(at int64) (m media.Moment, ahead time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	near := func(p arrival) bool { return abs(timed.Since(p.at, at)) <= reordering }
	i := slices.IndexFunc(a.pictures, near)
	if i < 0 {
		return m, 0
	}
	for a.pictures, i = a.pictures[i:], 0; i+1 < len(a.pictures) && near(a.pictures[i+1]) && a.pictures[i].until(at) > 0; {
		i++
	}
	p := a.pictures[i]
	return media.Moment{Made: p.began.Add(p.run + p.until(at)), Clock: p.clock, Ticks: at}, a.pictures[len(a.pictures)-1].run - p.run
}
