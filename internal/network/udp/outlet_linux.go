//go:build !plainudp

package udp

// A packet counts against its socket's buffer until it has left the machine. So those that wait at one stalled interface, or for one
// neighbour's ARP, could stop all the rest. A socket that is full is therefore left to drain, and another on the same port sends in its place.

import (
	"errors"

	"golang.org/x/sys/unix"
)

// full returns a call's error, if another socket would not have it.
func full(errno unix.Errno) error {
	if errno == unix.EAGAIN {
		return unix.EAGAIN
	}
	return nil
}

// sending makes a call, on a new outlet if this one is full or has just been replaced. It reports whether either took it.
func (s *Socket) sending(call func(*file) error) bool {
	outlet := s.outlet.Load()
	return call(outlet) == nil || call(s.replace(outlet)) == nil
}

func (s *Socket) replace(old *file) *file {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if s.outlet.Load() == old {
		_ = s.port.Control(func(port uintptr) { // or it has been closed
			if outlet, err := openBeside(int(port)); err == nil { // or the packet is lost
				s.sendBy(&outlet)
			}
		})
	}
	return s.outlet.Load()
}

func (s *Socket) sendBy(outlet *file) {
	if old := s.outlet.Swap(outlet); old != &s.port {
		old.Close()
	}
}

// openBeside opens a socket at the same address as another, which goes on getting all that comes there.
func openBeside(port int) (file, error) {
	address, err1 := unix.Getsockname(port)
	domain, err2 := unix.GetsockoptInt(port, unix.SOL_SOCKET, unix.SO_DOMAIN)
	fd, err := unix.Socket(domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return file{}, err
	} else if domain == unix.AF_INET6 {
		err = unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_V6ONLY, 0)
	}
	toFirst := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err = errors.Join(err, err1, err2,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(port, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(fd, address),
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, toFirst),
	); err != nil {
		return file{}, errors.Join(err, unix.Close(fd))
	}
	return newFile(fd), nil
}
