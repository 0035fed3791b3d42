//go:build !plainudp

package udp

// The calls here never wait, so Go's scheduler is not told of them: that would wake its monitor thread, which costs
// more than the call. golang.org/x/net's batches do tell it, and allocate an address for each packet.

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readRuns is how many are read in a call. Each needs room for the longest.
	readRuns   = 8
	longestRun = 1 << 16
)

type system struct {
	raw   syscall.RawConn
	ipv4  bool // or it is an IPv6 socket, which may serve both
	noGSO bool

	incoming, outgoing call
	in                 []byte
}

// call is the arguments and results of recvmmsg or sendmmsg.
type call struct {
	headers  []header
	slots    []slot
	from, to int                   // the headers to pass
	try      func(fd uintptr) bool // false if the socket is not ready
	done     int
	errno    syscall.Errno
}

// header is struct mmsghdr.
type header struct {
	unix.Msghdr
	len uint32
}

// slot is what a header points to.
type slot struct {
	run     run // that is being sent
	data    unix.Iovec
	address [unix.SizeofSockaddrInet6]byte
	control struct {
		unix.Cmsghdr
		each [8]byte // the length of a run's packets
	}
}

func (c *call) prepare(trap uintptr, n int) {
	c.headers, c.slots, c.to = make([]header, n), make([]slot, n), n
	for i := range c.headers {
		s := &c.slots[i]
		c.headers[i].Msghdr = unix.Msghdr{Name: &s.address[0], Iov: &s.data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	}
	c.try = func(fd uintptr) bool {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&c.headers[c.from])), uintptr(c.to-c.from), unix.MSG_DONTWAIT, 0, 0)
		c.done, c.errno = max(int(n), 0), errno
		return errno != unix.EAGAIN
	}
}

func (s *Socket) prepare() (err error) {
	if s.raw, err = s.conn.SyscallConn(); err != nil {
		return err
	}
	s.outgoing.prepare(unix.SYS_SENDMMSG, batchRuns)
	s.incoming.prepare(unix.SYS_RECVMMSG, readRuns)
	s.in = make([]byte, readRuns*longestRun)
	for i := range s.incoming.slots {
		s.incoming.slots[i].data = unix.Iovec{Base: &s.in[i*longestRun], Len: longestRun}
	}
	return s.raw.Control(func(fd uintptr) {
		domain, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DOMAIN)
		_, unknown := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT)
		s.ipv4, s.noGSO = domain == unix.AF_INET, unknown != nil
		_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) // without it, each run is one packet
	})
}

func (s *Socket) read(take func([]byte, netip.AddrPort)) (bool, error) {
	c := &s.incoming
	for i := range c.headers {
		c.headers[i].Namelen = unix.SizeofSockaddrInet6
		c.headers[i].SetControllen(int(unsafe.Sizeof(c.slots[i].control)))
	}
	if err := s.raw.Read(c.try); err != nil {
		return false, err
	}
	for i := range c.done {
		h, slot := &c.headers[i], &c.slots[i]
		each, from := int(h.len), slot.from()
		if h.Controllen > 0 && slot.control.Level == unix.SOL_UDP && slot.control.Type == unix.UDP_GRO {
			each = int(binary.NativeEndian.Uint32(slot.control.each[:]))
		}
		if each > 0 && each <= MaxPacket {
			for packet := range slices.Chunk(s.in[i*longestRun:][:h.len], each) {
				take(packet, from)
			}
		}
	}
	return c.done == readRuns, nil
}

func (s *Socket) write() {
	c := &s.outgoing
	c.from, c.to = 0, 0
	for _, r := range s.runs {
		step := r.end - r.start
		if s.noGSO {
			step = r.each
		}
		for data := range slices.Chunk(s.out[r.start:r.end], step) {
			if c.to == len(c.headers) {
				s.send()
			}
			if r.to.Addr().Is4() || !s.ipv4 {
				s.add(data, r)
			}
		}
	}
	s.send()
}

// add puts a run, or one packet of it, in the next call.
func (s *Socket) add(data []byte, r run) {
	h, slot := &s.outgoing.headers[s.outgoing.to], &s.outgoing.slots[s.outgoing.to]
	s.outgoing.to++
	slot.run, slot.data.Base, h.Namelen, h.Controllen = r, &data[0], slot.setAddress(r.to, s.ipv4), 0
	if slot.data.SetLen(len(data)); len(data) > r.each {
		slot.control.Level, slot.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		slot.control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(slot.control.each[:], uint16(r.each))
		h.SetControllen(unix.CmsgSpace(2))
	}
}

// send makes the call, and goes on past any run that fails.
func (s *Socket) send() {
	c := &s.outgoing
	for c.from < c.to && s.raw.Write(c.try) == nil {
		// GSO fails on a path with a small MTU, and with EIO on a device that cannot do it at all.
		if c.errno != 0 && c.headers[c.from].Controllen > 0 && s.writeSingly(c.slots[c.from].run) && c.errno == unix.EIO {
			s.noGSO = true
		}
		c.from += max(c.done, 1)
	}
	c.from, c.to = 0, 0
}

// setAddress writes a struct sockaddr_in or sockaddr_in6, and returns its length.
func (s *slot) setAddress(a netip.AddrPort, ipv4 bool) uint32 {
	binary.BigEndian.PutUint16(s.address[2:], a.Port())
	if ipv4 {
		binary.NativeEndian.PutUint16(s.address[:], unix.AF_INET)
		*(*[4]byte)(s.address[4:]) = a.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(s.address[:], unix.AF_INET6)
	*(*[16]byte)(s.address[8:]) = a.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (s *slot) from() netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(s.address[8:])).Unmap()
	if binary.NativeEndian.Uint16(s.address[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(s.address[4:]))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(s.address[2:]))
}
