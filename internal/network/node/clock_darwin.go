package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime asks the kernel, because Go's own monotonic clock stops during sleep.
func uptime() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts); err != nil {
		panic("node: the system has no monotonic clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
