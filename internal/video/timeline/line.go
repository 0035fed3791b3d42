// Package timeline maps each of a feed's tracks onto one clock, before any decoder sees it.
//
// That clock is the pictures' own, with its jumps taken out and its gaps left in. So whatever
// is missing from it was lost. The pictures make a [Line], and every other track follows that as a [Track].
// Times are in ticks of 90 kHz. A shift is what must be added to a track's own time to give the line's.
package timeline

import (
	"slices"
	"sync"
	"time"

	"layermesh/internal/video/timed"
)

const (
	second = timed.Second
	// leastLeap is more than any picture is reordered by. A clock that goes back by more has jumped.
	leastLeap = second / 2
	// One that goes on by up to mostGap has lost that much. In a playlist with no discontinuity, that holds up to mostListedGap.
	mostGap, mostListedGap = 10 * second, 300 * second
	// Packagers begin a clock at up to freshClock: ffmpeg at 1.4 s, and Apple's at 10 s. So after a discontinuity, that is no sign of a gap.
	freshClock = 11 * second
	// A leap forward that is undone within strayFor was a mistake.
	strayFor = second / 3
	// usualStep stands in for the length of a picture until that has been seen.
	usualStep = second / 25
	// mostStretches is more than one track is ever read ahead of another.
	mostStretches = 1024
	// A clock is known again if it was that of one of the last mostReturns stretches, which is more than a break has adverts.
	mostReturns = 32
)

// Ticks returns a length of time in those.
func Ticks(d time.Duration) int64 { return d.Microseconds() * (second / 10_000) / 100 }

// Duration undoes [Ticks].
func Duration(ticks int64) time.Duration {
	return time.Duration(ticks*100/(second/10_000)) * time.Microsecond
}

func abs(n int64) int64 { return max(n, -n) }

// beside returns a time in whichever turn of a transport stream's clock is nearest to another.
func beside(near, at int64) int64 { return near + timed.Since(near, at) }

// Seam is what a playlist says of the segment that is about to be read.
type Seam struct {
	Length int64
	Lost   int64 // before it
	Tagged bool  // its timestamps need not follow on (RFC 8216, 4.3.2.3)
	Period int64 // its discontinuity sequence number
	Live   bool
	Moved  bool      // it is the first from another server, which may have another clock
	Dated  bool      // Lost is exact, and after a move may be negative
	Made   time.Time // when it was listed, if its list grows evenly
}

func (s Seam) isDatedMove() bool { return s.Moved && s.Dated }

// passed returns what still holds once its segment has had a time.
func (s Seam) passed() Seam { return Seam{Length: s.Length, Period: s.Period, Live: s.Live} }

// stretch is a run of pictures with one shift.
type stretch struct {
	number   int
	shift    int64
	from, to int64 // when its first picture is shown, and its last ends
	period   int64
	guessed  bool // it began at a move with no dates
}

// Line is the timeline of one opening of a source. It is safe for concurrent use.
type Line struct {
	mu        sync.Mutex
	more      *sync.Cond // of the pictures has been read
	stretches []stretch
	anchored  bool
	now       int64 // when the latest picture is decoded
	step      int64
	heard     int64 // how far the sound that comes with the pictures has got
	stray     stray
	returned  int // the number of the last stretch that ended a break; no earlier clock is waited for
	seam      Seam
	outages   outages
	period    int64 // of the latest picture
	listed    bool  // the pictures come from a playlist
	blind     bool  // their last segment had no times
	ended     bool
	estranged bool // they have moved to another packager, which the other tracks may not have
}

// stray is a leap forward that may yet be undone.
type stray struct{ from, to, until int64 }

// New returns one that has no pictures yet.
func New() *Line {
	l := &Line{step: usualStep, stray: stray{until: -timed.Wrap}}
	l.more = sync.NewCond(&l.mu)
	return l
}

func (l *Line) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	l.more.Broadcast()
}

// End says that no more pictures will come, so no track waits for any.
func (l *Line) End() { l.change(func() { l.ended = true }) }

// Begin comes before each segment of the pictures, and the function that it returns after.
func (l *Line) Begin(s Seam) (end func()) {
	var before int64
	var stretches int
	l.change(func() {
		if l.blind { // so the last was as good as lost
			s.Lost, s.Tagged = s.Lost+l.seam.Lost+l.seam.Length, s.Tagged || l.seam.Tagged
		}
		l.seam, l.listed, before, stretches = s, true, l.now, l.count()
	})
	return func() {
		l.change(func() {
			l.blind = l.now == before
			l.outages.note(s.Made, before, l.now, l.count() != stretches && !s.Dated)
		})
	}
}

// count returns how many stretches there have been.
func (l *Line) count() int {
	if len(l.stretches) == 0 {
		return 0
	}
	return l.last().number + 1
}

// Picture takes the times of the next, and returns its shift.
func (l *Line) Picture(decoded, shown int64, isKey bool) (shift int64) {
	l.change(func() {
		delay := timed.Since(decoded, shown)
		at := l.place(decoded, delay, isKey)
		s := l.last()
		s.to, l.now, shift = max(s.to, at+delay+l.step), at, at-decoded
		l.seam, l.period, l.blind = l.seam.passed(), l.seam.Period, false
	})
	return shift
}

func (l *Line) last() *stretch { return &l.stretches[len(l.stretches)-1] }

// anchor has the line begin in the first turn of the clock, by whichever track comes first.
func (l *Line) anchor(at int64) int64 {
	if !l.anchored {
		l.anchored, l.now = true, at&(timed.Wrap-1)
	}
	return beside(l.now, at)
}

// place returns when a picture is decoded on the line, given how much later than that it is shown.
func (l *Line) place(decoded, delay int64, isKey bool) int64 {
	if len(l.stretches) == 0 {
		return l.open(decoded, l.anchor(decoded), delay)
	}
	s, expected := l.last(), l.now+l.step
	at := beside(l.now, decoded+s.shift)
	switch step := at - l.now; {
	case step < -leastLeap && l.now <= l.stray.until && abs(at-l.stray.from) <= leastLeap+strayFor:
		s.to, l.heard = l.stray.to, min(l.heard, at)
	case l.hasJumped(decoded, at-expected):
		if l.isReturn(decoded) {
			l.returned = s.number + 1
		}
		return l.open(decoded, l.resume(expected, delay, isKey), delay)
	case step > leastLeap:
		l.stray = stray{expected, s.to, at + strayFor}
	case step > 0 && !l.seam.Tagged:
		l.step = step
	}
	return at
}

// hasJumped reports whether a picture that is so much later than was expected is by another clock.
func (l *Line) hasJumped(decoded, gap int64) bool {
	if l.seam.Dated {
		return abs(gap) > l.step/2 && abs(gap-l.seam.Lost) > mostOverlap
	}
	least, most := -leastLeap-l.step, l.seam.Lost+mostGap+max(l.heard-l.now, 0)
	if l.seam.Tagged {
		least = -l.step / 2
	} else if l.listed {
		most += l.unaccounted()
	}
	if l.seam.Period != l.period && timed.Since(0, decoded) >= 0 && timed.Since(0, decoded) <= freshClock {
		most = l.seam.Lost + leastLeap
	}
	return gap < least || gap > most || gap > l.seam.Lost+leastLeap && l.isReturn(decoded)
}

// unaccounted returns how much more a playlist may have lost with no word. A live one cannot have lost more than the time that has gone by.
func (l *Line) unaccounted() int64 {
	if l.seam.Made.IsZero() || l.outages.began.IsZero() {
		return mostListedGap
	}
	return min(max(Ticks(l.seam.Made.Sub(l.outages.began))-l.now-l.seam.Length, 0), mostListedGap)
}

// isReturn reports whether a time is by an earlier clock, which has run on through an advert, or has waited for its end.
func (l *Line) isReturn(decoded int64) bool {
	earlier := l.stretches[max(len(l.stretches)-1-mostReturns, 0) : len(l.stretches)-1]
	return slices.ContainsFunc(earlier, func(s stretch) bool {
		at := beside(l.now, decoded+s.shift)
		return s.number >= l.returned && (abs(at-l.now-l.seam.Lost) <= leastLeap || abs(at-s.to) <= leastLeap)
	})
}

// resume returns when the first picture after a jump is decoded. It is shown as the last ends, however far each is reordered.
// Only a key frame, or one at a discontinuity, is sure to be the first of its own to be shown.
func (l *Line) resume(expected, delay int64, isKey bool) int64 {
	at := l.last().to - delay
	if !isKey && !l.seam.Tagged {
		at = max(at, expected)
	}
	if l.heard > at+mostGap/2 { // the pictures had stopped
		at = l.heard
	}
	return at + l.seam.Lost
}

// open begins a stretch.
func (l *Line) open(decoded, at, delay int64) int64 {
	s := stretch{shift: at - decoded, from: at + delay, to: at + delay, period: l.seam.Period, guessed: l.seam.Moved && !l.seam.Dated}
	if len(l.stretches) > 0 {
		l.estranged = l.estranged || l.seam.isDatedMove()
		s.number = l.last().number + 1
	}
	l.stretches = append(l.stretches[max(len(l.stretches)+1-mostStretches, 0):], s)
	return at
}

// at returns the stretch that has a time, or else the nearest. There must be one.
func (l *Line) at(at int64) stretch {
	for _, s := range slices.Backward(l.stretches) {
		if s.from <= at {
			return s
		}
	}
	return l.stretches[0]
}

// Source returns the pictures' own time for one that is shown on the line, and the number of the clock that it is by.
func (l *Line) Source(at int64) (own int64, clock int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.stretches) == 0 {
		return at, 0
	}
	s := l.at(beside(l.now, at) + l.step/2) // a decoder rounds its times
	return at - s.shift, s.number
}

// Unwrap returns the time on the line for one that has been cut to the 33 bits of a transport stream.
func (l *Line) Unwrap(at int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.anchor(at)
}
