//go:build !plainudp

package udp

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestPacketsArriveWithoutGSO(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	s.noGSO.Store(true)
	checkBatches(t, s)
}

// The kernel refuses GSO on a socket that sends no checksums.
func TestPacketsArriveWhenGSOIsRefused(t *testing.T) {
	s := listen(t, "127.0.0.1:0")
	s.port.Control(func(fd uintptr) {
		if err := unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
			t.Fatal(err)
		}
	})
	checkBatches(t, s)
}
