package httpd

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	headersIPv4, headersIPv6 = 20 + 20, 40 + 20
	// The kernel's flag for timestamps, and what they add to each packet.
	optionTimestamps, timestampsLen = 1, 12
	// synOptionsLen is what a SYN-ACK has besides.
	synOptionsLen = 8
)

func (c *conn) usage() usage {
	if c.socket == nil {
		return c.guess()
	}
	var info unix.TCPInfo
	size, errno := uint32(unix.SizeofTCPInfo), unix.EBADF
	control(c.socket, func(fd int) { // see [unblocked]
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		return c.guess()
	}
	headers := headersIPv6
	if c.socket.RemoteAddr().(*net.TCPAddr).IP.To4() != nil {
		headers = headersIPv4
	}
	if info.Options&optionTimestamps != 0 {
		headers += timestampsLen
	}
	u := usage{
		sent:    int(info.Bytes_sent) + (int(info.Segs_out)+1)*headers + synOptionsLen, // the SYN-ACK was the listener's
		headers: headers,
		acked:   int64(info.Bytes_acked),
		ended:   info.State != unix.BPF_TCP_ESTABLISHED,
		silent:  time.Duration(info.Last_data_recv) * time.Millisecond,
	}
	if info.State != unix.BPF_TCP_CLOSE { // after a reset, nothing more leaves
		u.unsent, u.pending = int(info.Notsent_bytes), info.Notsent_bytes+info.Unacked > 0
	}
	return u
}

// limitUnsent bounds what waits in the kernel, and leaves alone what is in flight.
func limitUnsent(socket *net.TCPConn, bytes int) {
	control(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// delayAcks lets acknowledgements ride with replies from the start, which the kernel
// otherwise does only once a connection is older than most visits get.
func delayAcks(socket *net.TCPConn) {
	control(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// control does nothing if the socket is closed.
func control(socket *net.TCPConn, f func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

func (c *conn) read(b []byte) (n int, err error) {
	if c.socket == nil {
		return c.Conn.Read(b)
	}
	var errno unix.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = unblocked(unix.SYS_READ, fd, b)
		return errno != unix.EAGAIN
	})
	if err == nil && n <= 0 {
		return c.socket.Read(b) // which names the error as package net does
	}
	return max(n, 0), err
}

func (c *conn) write(b []byte) (written int, err error) {
	if c.socket == nil {
		return c.Conn.Write(b)
	}
	err = c.raw.Write(func(fd uintptr) bool {
		for written < len(b) {
			n, errno := unblocked(unix.SYS_WRITE, fd, b[written:])
			if errno != 0 {
				return errno != unix.EAGAIN
			}
			written += n
		}
		return true
	})
	if err == nil && written < len(b) {
		n, err := c.socket.Write(b[written:]) // likewise
		return written + n, err
	}
	return written, err
}

// offer writes what the socket will take at once.
func (c *conn) offer(b []byte) (n int) {
	if c.socket == nil {
		return 0
	}
	_ = c.raw.Control(func(fd uintptr) { n, _ = unblocked(unix.SYS_WRITE, fd, b) }) // a write that waits will name any error
	return max(n, 0)
}

// unblocked reads or writes a socket without telling Go's scheduler, which need not know since the call never
// waits. Telling it wakes its monitor thread, and that took an eighth of a relay's processor time.
func unblocked(call, fd uintptr, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	return int(n), errno
}
