package output

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// pipeLen is the most that Linux allows by default. A fragment that fits is written whole and at
// once, so a player that pauses in the middle of one holds up no report.
const pipeLen = 1 << 20

// widen makes a pipe hold more, if it may. One that stays narrow still works.
func widen(w io.Writer) {
	control(w, func(fd int) { unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, pipeLen) })
}

// unread reports whether w is a pipe with something in it for a reader who is still there.
func unread(w io.Writer) (waiting bool) {
	control(w, func(fd int) {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0); err != nil {
			return
		}
		n, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
		state := []unix.PollFd{{Fd: int32(fd)}}
		unix.Poll(state, 0)
		waiting = err == nil && n != 0 && state[0].Revents&unix.POLLERR == 0
	})
	return waiting
}

func control(w io.Writer, do func(fd int)) {
	if file, ok := w.(syscall.Conn); ok {
		if raw, err := file.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}
