//go:build !plainudp

package udp

// The calls here never wait, so Go's scheduler is not told of them: that would wake its monitor thread, which costs
// more than the call. golang.org/x/net's batches do tell it, and allocate an address for each packet.
//
// Nor is the socket left in Go's poller, which would wake as each packet left, and as each came while the reader rested.
// The poller is given a bell instead: an epoll of the socket alone, which rings once each time that it is armed.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readRuns is how many are read in a call. Each needs room for the longest.
	readRuns   = 8
	longestRun = 1 << 16
)

type system struct {
	port, bell file
	ipv4       bool // or it is an IPv6 socket, which may serve both
	noGSO      atomic.Bool
	outlet     atomic.Pointer[file] // for sending: the port, until its buffer has been full
	replacing  sync.Mutex           // that

	incoming call
	in       []byte
	listen   func(bell uintptr) bool
	armed    bool
	drained  time.Time // when a read last left nothing
}

type systemBatch struct{ outgoing call }

func (b *systemBatch) prepare() { b.outgoing.prepare(unix.SYS_SENDMMSG, batchRuns) }

// file is a descriptor that may be closed while it is in use.
type file struct {
	syscall.RawConn
	closer io.Closer
	calls  *sync.RWMutex // package os does not wait for those on a blocking descriptor, and they keep its port bound
}

func (f *file) Control(call func(fd uintptr)) error {
	f.calls.RLock()
	defer f.calls.RUnlock()
	return f.RawConn.Control(call)
}

func (f *file) Close() error {
	f.calls.Lock()
	defer f.calls.Unlock()
	return f.closer.Close()
}

func newFile(fd int) file {
	f := os.NewFile(uintptr(fd), "udp") // which joins the poller only if it is non-blocking
	raw, _ := f.SyscallConn()           // which fails only for a nil file
	return file{raw, f, new(sync.RWMutex)}
}

// call is the arguments and results of recvmmsg or sendmmsg.
type call struct {
	headers  []header
	slots    []slot
	from, to int // the headers to pass
	try      func(fd uintptr)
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
		_    [0]unix.Cmsghdr // for its alignment
		data [96]byte        // the length of a run's packets, the near address, and a stamp
	}
}

func (c *call) prepare(trap uintptr, n int) {
	c.headers, c.slots, c.to = make([]header, n), make([]slot, n), n
	for i := range c.headers {
		s := &c.slots[i]
		c.headers[i].Msghdr = unix.Msghdr{Name: &s.address[0], Iov: &s.data, Iovlen: 1, Control: &s.control.data[0]}
	}
	c.try = func(fd uintptr) {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&c.headers[c.from])), uintptr(c.to-c.from), unix.MSG_DONTWAIT, 0, 0)
		c.done, c.errno = max(int(n), 0), errno
	}
}

// adopt takes a socket over from package net.
func (s *Socket) adopt(conn *net.UDPConn) error {
	defer conn.Close()
	s.way = s
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	var fd int
	raw, _ := conn.SyscallConn() // neither fails while it is open
	if _ = raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return errors.Join(err, unix.Close(bell))
	}
	err = errors.Join(unix.SetNonblock(fd, false), unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if s.port, s.bell = newFile(fd), newFile(bell); err != nil {
		return errors.Join(err, s.close())
	}
	domain, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	_, unknown := unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.ipv4 = domain == unix.AF_INET
	s.noGSO.Store(unknown != nil)
	_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, each run is one packet
	if s.outlet.Store(&s.port); s.ipv4 {
		_ = unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_PKTINFO, 1) // without it, the system chooses each source
	} else {
		_ = unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}

	s.listen = func(bell uintptr) bool { return s.hasRung(bell, fd) }
	s.incoming.prepare(unix.SYS_RECVMMSG, readRuns)
	s.in = make([]byte, readRuns*longestRun)
	for i := range s.incoming.slots {
		s.incoming.slots[i].data = unix.Iovec{Base: &s.in[i*longestRun], Len: longestRun}
	}
	return nil
}

// hasRung arms the bell if need be.
func (s *Socket) hasRung(bell uintptr, socket int) bool {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	if !s.armed {
		s.armed = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, socket, &event) == nil
	} else if n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, bell, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0); n == 1 {
		s.armed = false
	}
	return !s.armed
}

func (s *Socket) close() error {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	s.sendBy(&s.port)
	return errors.Join(s.bell.Close(), s.port.Close())
}

func (s *Socket) stamp() (on bool) {
	if s.way == way(s) {
		_ = s.port.Control(func(fd uintptr) { on = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil }) // or it has been closed
	}
	return on
}

func (s *Socket) read(take func([]byte, Path), wait bool) (bool, error) {
	c := &s.incoming
	for i := range c.headers {
		c.headers[i].Namelen = unix.SizeofSockaddrInet6
		c.headers[i].SetControllen(int(unsafe.Sizeof(c.slots[i].control)))
	}
	if wait && c.done < readRuns {
		if err := s.bell.Read(s.listen); err != nil {
			return false, err
		}
	}
	if err := s.port.Control(c.try); err != nil {
		return false, err
	}
	now := time.Now()
	for i := range c.done {
		h, slot := &c.headers[i], &c.slots[i]
		each, near, at := readControl(slot.control.data[:h.Controllen])
		if s.waited = now.Sub(at); s.waited < 0 || at.IsZero() || s.waited > now.Sub(s.drained)+time.Millisecond { // the wall clock has been stepped
			s.waited = 0
		}
		each, from := cmp.Or(each, int(h.len)), Path{slot.from(), near}
		if each > 0 && each <= MaxPacket {
			for packet := range slices.Chunk(s.in[i*longestRun:][:h.len], each) {
				take(packet, from)
			}
		}
	}
	if s.full = c.done == readRuns; !s.full {
		s.drained = now
	}
	return s.full, nil
}

func (s *Socket) writeBatch(b *Batch) {
	c := &b.outgoing
	c.from, c.to = 0, 0
	for _, r := range b.runs {
		step := r.end - r.start
		if b.socket.noGSO.Load() {
			step = r.each
		}
		for data := range slices.Chunk(b.out[r.start:r.end], step) {
			if c.to == len(c.headers) {
				b.send()
			}
			if r.to.Far.Addr().Is4() || !b.socket.ipv4 {
				b.add(data, r)
			}
		}
	}
	b.send()
}

// add puts a run, or one packet of it, in the next call.
func (b *Batch) add(data []byte, r run) {
	h, slot := &b.outgoing.headers[b.outgoing.to], &b.outgoing.slots[b.outgoing.to]
	b.outgoing.to++
	slot.run = r
	slot.fill(&h.Msghdr, data, r.each, r.to, b.socket.ipv4)
}

// fill has a header name some packets of one length, and their path.
func (s *slot) fill(h *unix.Msghdr, data []byte, each int, to Path, ipv4 bool) {
	s.data.Base, h.Namelen = unsafe.SliceData(data), s.setAddress(to.Far, ipv4)
	s.data.SetLen(len(data))
	control := appendSource(s.control.data[:0], to.Near)
	if len(data) > each {
		control = appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(each))
	}
	h.SetControllen(len(control))
}

// send makes the call, and goes on past any run that fails.
func (b *Batch) send() {
	c, s := &b.outgoing, b.socket
	for c.from < c.to && s.sending(func(f *file) error { return cmp.Or(f.Control(c.try), full(c.errno)) }) {
		// GSO fails on a path with a small MTU, and with EIO on a device that cannot do it at all.
		if slot := &c.slots[c.from]; c.errno != 0 && int(slot.data.Len) > slot.run.each && b.writeSingly(slot.run) && c.errno == unix.EIO {
			s.noGSO.Store(true)
		}
		c.from += max(c.done, 1)
	}
	c.from, c.to = 0, 0
}

func (s *Socket) writeOne(packet []byte, to Path) (left bool) {
	if s.ipv4 && !to.Far.Addr().Is4() {
		return false
	}
	var c call
	c.prepare(unix.SYS_SENDMMSG, 1)
	c.slots[0].fill(&c.headers[0].Msghdr, packet, len(packet), to, s.ipv4)
	return s.sending(func(f *file) error { return cmp.Or(f.Control(c.try), full(c.errno)) }) && c.errno == 0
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
