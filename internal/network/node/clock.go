package node

import (
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
)

var (
	booted = mesh.Time(time.Now().UnixNano()) - uptime()
	moved  atomic.Int64
	began  = time.Now()
)

// Now returns the time: the wall clock as it stood when the program started,
// plus all the time since, asleep or awake. It never runs backwards by itself.
func Now() mesh.Time { return Booted() + uptime() }

// Booted returns the time, by Now, from which the system counts. It holds for every
// program until the machine restarts, whatever is done to the wall clock.
func Booted() mesh.Time { return booted + mesh.Time(moved.Load()) }

// Slept returns a count that rises by the time for which the computer sleeps, or seems to.
// Go's own monotonic clock leaves that out, and no step of the wall clock moves it.
func Slept() time.Duration { return uptime() - time.Since(began) }

// ClockName tells the clock that Now reads from any other. Two programs have the same only if their Now is the same.
func ClockName() uint32 { return uint32(Booted()) ^ uint32(Booted()>>32) }

// WallLead returns bounds on how far the wall clock is ahead of a count that nothing
// corrects. That changes when a time service steps the clock, or runs it fast or slow.
func WallLead() (least, most time.Duration) {
	before, wall := uncorrected(), time.Duration(time.Now().UnixNano())
	return wall - uncorrected(), wall - before
}

// MoveClock moves Now for the whole program, so that an origin can keep to its
// broadcast's time. It must not be moved back while any [Loop] is running.
func MoveClock(by time.Duration) { moved.Add(int64(by)) }
