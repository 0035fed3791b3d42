package output

import (
	"io"
	"os"
	"strconv"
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

// capacity returns how much w holds, or 0 if it is not a pipe.
func capacity(w io.Writer) (n int) {
	control(w, func(fd int) { n, _ = unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0) })
	return max(n, 0)
}

// holds is capacity for a socket too. The system counts its own upkeep in that buffer, at up to half.
func holds(w io.Writer) (n int) {
	control(w, func(fd int) { n, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF) })
	return max(n/2, capacity(w))
}

// takeBack empties a pipe of a given capacity, if it may, and returns how much that held. No other reader can come between the bytes of one read.
func takeBack(w io.Writer, capacity int) (n int) {
	control(w, func(fd int) {
		if end, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			n, _ = unix.Read(end, make([]byte, capacity))
			unix.Close(end)
		}
	})
	return max(n, 0)
}

// look reports, if w is a pipe or a socket, how much it has that is unread, and whether it has no reader.
func look(w io.Writer) (unread int, deserted bool) {
	control(w, func(fd int) {
		var stat unix.Stat_t
		unix.Fstat(fd, &stat)
		var n int
		switch stat.Mode & unix.S_IFMT {
		case unix.S_IFIFO:
			n, _ = unix.IoctlGetInt(fd, unix.TIOCINQ)
		case unix.S_IFSOCK: // which is what Node and some shells give a child for a pipe
			n, _ = unix.IoctlGetInt(fd, unix.TIOCOUTQ)
		default:
			return
		}
		state := []unix.PollFd{{Fd: int32(fd)}}
		unix.Poll(state, 0)
		unread, deserted = n, state[0].Revents&unix.POLLERR != 0
	})
	return unread, deserted
}

// writeOnly stops this program being a reader of a named pipe, which hides the coming and going of its player.
func writeOnly(file *os.File) *os.File {
	if info, err := file.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return file
	}
	again, err := os.OpenFile(file.Name(), os.O_WRONLY, 0)
	if err != nil {
		return file
	}
	file.Close()
	return again
}

// claim locks a file on disk until it is closed, and reports false if another has.
func claim(file *os.File) bool {
	var failure error
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		control(file, func(fd int) { failure = unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	}
	return failure != unix.EWOULDBLOCK
}

func control(w io.Writer, do func(fd int)) {
	if file, ok := w.(syscall.Conn); ok {
		if raw, err := file.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}
