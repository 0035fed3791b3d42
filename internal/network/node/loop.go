// Package node runs the protocol's machines on a real clock, with real
// randomness and a hard limit on upload.
package node

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
)

// longestNap bounds a wait for the next wake-up. Timers stand still while the
// computer sleeps, so this is how late the machines may learn that it has.
const longestNap = 250 * time.Millisecond

// Rand returns randomness for the machines of one loop, which no other run shares.
func Rand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Waker is the part of a [mesh.Machine] that keeps time.
type Waker interface {
	Wake(now mesh.Time)
	NextWake() mesh.Time
}

// Loop gives a few machines, and everything that talks to them, one call at a
// time. Code that runs inside [Loop.Do] or a wake-up is "on the loop".
//
// It has no queue: a caller waits its turn and does the work itself. So nothing
// piles up, a flood pushes back on its sender, and no hand-over adds delay that
// a machine would mistake for a queue in the network.
type Loop struct {
	mu      sync.Mutex
	wakers  []Waker
	timer   Timer
	alarm   mesh.Time // when timer rings
	entered mesh.Time
	stopped bool
	driven  bool // see [Loop.Beat]

	clock struct {
		sync.Mutex
		ahead time.Duration // of [Now]
		shown mesh.Time
		name  uint32
	}
}

// NewLoop returns a running loop.
func NewLoop() *Loop { return newLoop(newTimer) }

// NewQuietLoop is NewLoop for machines that are seldom woken. It uses Go's own timers, which a test can fake.
func NewQuietLoop() *Loop {
	return newLoop(func(ring func()) Timer { return ringOn(newGoAlarm(), ring) })
}

func newLoop(timer func(ring func()) Timer) *Loop {
	l := &Loop{alarm: mesh.Never}
	l.clock.name = ClockName()
	l.timer = timer(func() { l.Do(func(mesh.Time) { l.alarm = mesh.Never }) })
	return l
}

// Do runs f on the loop, and then any wake-ups that are due, unless the loop has stopped.
// It must not be called on the loop, and f must not block.
func (l *Loop) Do(f func(now mesh.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return
	}
	l.entered = l.Now()
	if f(l.entered); !l.driven {
		l.keepTime()
	}
}

// Beat is for a caller that wakes often enough to stand in for the timer. It runs the wake-ups that are due, and reports
// what again does. While that is true they run only here, so the caller must go on until Beat returns false.
func (l *Loop) Beat(again func(now mesh.Time) bool) (driven bool) {
	l.Do(func(now mesh.Time) {
		l.wake(now)
		driven = again(now)
		l.driven = driven
	})
	return driven
}

// keepTime runs the wake-ups that are due, and sets the timer for the next.
func (l *Loop) keepTime() {
	next := l.nextWake()
	if next > l.entered && next >= l.alarm {
		return // without reading the clock, which in a page is slow
	}
	now := l.Now()
	if next <= now {
		l.entered = now
		l.wake(now)
		next = l.nextWake()
	}
	if next < l.alarm {
		l.alarm = min(max(next, now), now+longestNap)
		l.timer.Set(l.alarm - l.Now())
	}
}

func (l *Loop) nextWake() mesh.Time {
	next := mesh.Never
	for _, w := range l.wakers {
		next = min(next, w.NextWake())
	}
	return next
}

// Now returns the time by the loop's clock, which is [Now] unless it has been set. It may be called from anywhere.
func (l *Loop) Now() mesh.Time {
	l.clock.Lock()
	defer l.clock.Unlock()
	l.clock.shown = max(l.clock.shown, Now()+l.clock.ahead)
	return l.clock.shown
}

// Entered returns the time that was given to the call that is on the loop. It saves reading the clock for each frame.
func (l *Loop) Entered() mesh.Time { return l.entered }

// ClockName returns the name of the loop's clock. It must be called on the loop.
func (l *Loop) ClockName() uint32 { return l.clock.name }

// SetClock has the loop keep another time, which is ahead of [Now] by so much: an origin's keeps its broadcast's.
// No machine can bear time that runs backwards, so a clock that is put back stands still until it has caught up,
// unless the loop has no machine yet. It must be called on the loop.
func (l *Loop) SetClock(ahead time.Duration, name uint32) {
	l.clock.Lock()
	defer l.clock.Unlock()
	if len(l.wakers) == 0 {
		l.clock.shown = 0
	}
	l.clock.ahead, l.clock.name, l.alarm = ahead, name, mesh.Never
}

// After runs f on the loop once d has passed. It may be called from anywhere.
func (l *Loop) After(d time.Duration, f func(now mesh.Time)) {
	time.AfterFunc(d, func() { l.Do(f) })
}

// Add has w woken whenever it asks to be. It must be called on the loop.
func (l *Loop) Add(w Waker) { l.wakers = append(l.wakers, w) }

// Remove undoes Add. It must be called on the loop.
func (l *Loop) Remove(w Waker) {
	// A copy, because wake may be going through the old list.
	l.wakers = slices.DeleteFunc(slices.Clone(l.wakers), func(v Waker) bool { return v == w })
}

// Stop ends the loop: once it returns, nothing more runs on it.
func (l *Loop) Stop() {
	l.Do(func(mesh.Time) {
		l.stopped, l.wakers = true, nil
		l.timer.Close()
	})
}

func (l *Loop) wake(now mesh.Time) {
	for _, w := range l.wakers {
		if w.NextWake() <= now {
			w.Wake(now)
		}
	}
}
