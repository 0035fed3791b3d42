package node

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm is a timerfd, which wakes the process once. One of Go's timers takes up to four wake-ups: two of its
// poller, which counts whole milliseconds, and two of its monitor thread. The calls are raw so as not to wake that either.
type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newSystemAlarm() Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil { // the process may open no more files
		return newGoAlarm()
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, _ := file.SyscallConn() // which fails only for a nil file
	return kernelAlarm{file, raw}
}

func (a kernelAlarm) Set(d time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // or it has been closed
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(onBeat(d)))}
		unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	})
}

func (a kernelAlarm) Wait() bool {
	return nil == a.raw.Read(func(fd uintptr) bool {
		var rings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno != unix.EAGAIN
	})
}

func (a kernelAlarm) Close() { a.file.Close() }
