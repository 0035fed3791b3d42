package node

import (
	"time"

	"layermesh/internal/core/mesh"
)

var (
	booted = mesh.Time(time.Now().UnixNano()) - uptime()
	began  = time.Now()
)

// Now returns the time: the wall clock as it stood when the program started,
// plus all the time since, asleep or awake. It never runs backwards.
func Now() mesh.Time { return Booted() + uptime() }

// Booted returns the time, by Now, from which the system counts. Now less that is a count which
// is the same for every program until the machine restarts, whatever is done to the wall clock.
func Booted() mesh.Time { return booted }

// Slept returns a count that rises by the time for which the computer sleeps, or seems to.
// Go's own monotonic clock leaves that out, and no step of the wall clock moves it.
func Slept() time.Duration { return uptime() - time.Since(began) }

// ClockName tells the clock that Now reads from any other. Two programs have the same only if their Now is the same.
func ClockName() uint32 { return uint32(Booted()) ^ uint32(Booted()>>32) }
