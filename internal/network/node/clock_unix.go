//go:build linux || darwin

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime asks the kernel, because Go's own monotonic clock stops during sleep.
func uptime() time.Duration { return read(sleeplessClock) }

func uncorrected() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) }

func read(clock int32) time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(clock, &ts); err != nil {
		panic("node: the system has no monotonic clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
