package node

import (
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
)

// timeSource is where the process gets its time.
type timeSource struct {
	uptime   func() time.Duration
	newAlarm func() Alarm
	booted   mesh.Time
	began    time.Time
}

var source atomic.Pointer[timeSource]

func init() { useSource(uptime, newSystemAlarm) }

func useSource(uptime func() time.Duration, newAlarm func() Alarm) (was *timeSource) {
	return source.Swap(&timeSource{uptime, newAlarm, mesh.Time(time.Now().UnixNano()) - uptime(), time.Now()})
}

// UseGoClock has the whole process go by package time and not the kernel, until restore is called.
// It is for a test under testing/synctest, and seems a machine that started an hour ago.
func UseGoClock() (restore func()) {
	booted := time.Now().Add(-time.Hour)
	was := useSource(func() time.Duration { return time.Since(booted) }, newGoAlarm)
	return func() { source.Store(was) }
}

// Now returns the time: the wall clock as it stood when the program started,
// plus all the time since, asleep or awake. It never runs backwards.
func Now() mesh.Time {
	s := source.Load()
	return s.booted + s.uptime()
}

// Booted returns the time, by Now, from which the system counts. Now less that is a count which
// is the same for every program until the machine restarts, whatever is done to the wall clock.
func Booted() mesh.Time { return source.Load().booted }

// Slept returns a count that rises by the time for which the computer sleeps, or seems to.
// Go's own monotonic clock leaves that out, and no step of the wall clock moves it.
func Slept() time.Duration { return source.Load().uptime() - Awake() }

// Awake returns how long the program has run, less any sleep. It is cheaper to read than Now.
func Awake() time.Duration { return time.Since(source.Load().began) }

// ClockName tells the clock that Now reads from any other. Two programs have the same only if their Now is the same.
func ClockName() uint32 { return uint32(Booted()) ^ uint32(Booted()>>32) }
