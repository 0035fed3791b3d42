package rig

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// session has the process die with us, since Ctrl-C will not reach it.
func session(gid uint32) *syscall.SysProcAttr {
	attr := &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if gid != 0 {
		attr.Credential = &syscall.Credential{Gid: gid}
	}
	return attr
}

func killSession(pid int) { syscall.Kill(-pid, syscall.SIGKILL) }

// Tunnel makes an interface in our own namespace, whose packets are read and written as a file. It lasts as long as the test.
func Tunnel(t T, name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		request, _ := unix.NewIfreq(name)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		t.Fatal("making ", name, ": ", err)
	}
	f := os.NewFile(uintptr(fd), name)
	t.Cleanup(func() { f.Close() })
	return f
}

// Cable makes two tunnels. What is sent from either arrives at the other after the delay, as with netem, which not every kernel has.
func Cable(t T, a, b string, delay time.Duration) {
	one, other, constant := Tunnel(t, a), Tunnel(t, b), func() time.Duration { return delay }
	go Carry(one, other, constant)
	go Carry(other, one, constant)
}
