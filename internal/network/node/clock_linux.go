package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime asks the kernel, because Go's own monotonic clock stops during sleep.
// The call never waits, so the scheduler is not told of it, which would wake another thread.
func uptime() time.Duration {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("node: the system has no monotonic clock: " + errno.Error())
	}
	return time.Duration(ts.Nano())
}
