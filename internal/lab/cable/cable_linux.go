package cable

import (
	"bytes"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Lay makes two interfaces that last as long as the test. What is sent from either arrives at the other after the delay.
func Lay(t testing.TB, a, b string, delay time.Duration) {
	one, other := tunnel(t, a), tunnel(t, b)
	go carry(one, other, delay)
	go carry(other, one, delay)
}

// tunnel makes an interface whose packets are read and written as a file.
func tunnel(t testing.TB, name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		request, _ := unix.NewIfreq(name)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		t.Fatalf("making %s: %v", name, err)
	}
	f := os.NewFile(uintptr(fd), name)
	t.Cleanup(func() { f.Close() })
	return f
}

func carry(from, to *os.File, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	wire := make(chan packet, 10_000)
	defer close(wire)
	go func() {
		for p := range wire {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for buf := make([]byte, 1500); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		wire <- packet{time.Now().Add(delay), bytes.Clone(buf[:n])}
	}
}
