//go:build unix

package ffmpeg

import "golang.org/x/sys/unix"

func isReady(fd uintptr) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return n != 0
		}
	}
}
