package ffmpeg

import (
	"os"

	"golang.org/x/sys/unix"
)

// pipeLen is the most that Linux allows by default. Through the usual 64 kB,
// each picture takes dozens of turns, and each turn may wait for a core.
const pipeLen = 1 << 20

// widen makes a pipe hold more, if it may. One that stays narrow still works.
func widen(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeLen) })
	}
}

// Unread returns how much of a process's input is still in the pipe.
func Unread(pipe any) (n int) {
	if file, ok := pipe.(*os.File); ok {
		if raw, err := file.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) })
		}
	}
	return n
}
