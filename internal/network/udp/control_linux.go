//go:build !plainudp

package udp

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readControl returns the length of a run's packets, the address that it came to and when, by the wall clock, as far as the kernel has told them.
func readControl(b []byte) (each int, near netip.Addr, at time.Time) {
	for len(b) >= unix.SizeofCmsghdr {
		h, data, rest, _ := unix.ParseOneSocketControlMessage(b) // which leaves no rest if it fails
		switch b = rest; {
		case h.Level == unix.SOL_UDP && h.Type == unix.UDP_GRO:
			each = int(binary.NativeEndian.Uint32(data))
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPNS:
			at = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		case h.Level == unix.SOL_IP && h.Type == unix.IP_PKTINFO:
			near = netip.AddrFrom4([4]byte(data[4:]))
		case h.Level == unix.SOL_IPV6 && h.Type == unix.IPV6_PKTINFO:
			near = netip.AddrFrom16([16]byte(data)).Unmap()
		}
	}
	return each, near, at
}

func appendSource(b []byte, near netip.Addr) []byte {
	if near.Is4() {
		return appendControl(b, unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: near.As4()})
	} else if near.Is6() {
		return appendControl(b, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: near.As16()})
	}
	return b
}

// appendControl adds a control message to a buffer that is aligned, and has room for it.
func appendControl[T any](b []byte, level, kind int32, value T) []byte {
	size := int(unsafe.Sizeof(value))
	message := b[len(b) : len(b)+unix.CmsgSpace(size)]
	h := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	h.Level, h.Type, *(*T)(unsafe.Pointer(&message[unix.CmsgLen(0)])) = level, kind, value
	h.SetLen(unix.CmsgLen(size))
	return b[:len(b)+len(message)]
}
