package origin

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketUser returns whose is the TCP socket on this machine that is connected from one address to another.
// It asks as sock_diag(7) says, since the table in /proc has a line for every viewer.
func socketUser(from, to netip.AddrPort) (int, error) {
	const (
		requestLen, idAt           = unix.SizeofNlMsghdr + 56, unix.SizeofNlMsghdr + 8
		stateAt, userAt, answerLen = unix.SizeofNlMsghdr + 1, unix.SizeofNlMsghdr + 64, unix.SizeofNlMsghdr + 72
	)
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)

	b, native := make([]byte, requestLen, 1024), binary.NativeEndian
	native.PutUint32(b, requestLen)
	native.PutUint16(b[4:], unix.SOCK_DIAG_BY_FAMILY)
	native.PutUint16(b[6:], unix.NLM_F_REQUEST)
	b[unix.SizeofNlMsghdr], b[unix.SizeofNlMsghdr+1] = unix.AF_INET6, unix.IPPROTO_TCP
	if from.Addr().Unmap().Is4() {
		b[unix.SizeofNlMsghdr] = unix.AF_INET
	}
	binary.BigEndian.PutUint16(b[idAt:], from.Port())
	binary.BigEndian.PutUint16(b[idAt+2:], to.Port())
	copy(b[idAt+4:], from.Addr().Unmap().AsSlice())
	copy(b[idAt+20:], to.Addr().Unmap().AsSlice())
	native.PutUint64(b[idAt+40:], ^uint64(0)) // any cookie
	if _, err := unix.Write(fd, b); err != nil {
		return 0, err
	}
	b = b[:cap(b)]
	n, _, err := unix.Recvfrom(fd, b, unix.MSG_DONTWAIT)
	// One that is closing may be said to be root's.
	if err != nil || n < answerLen || native.Uint16(b[4:]) != unix.SOCK_DIAG_BY_FAMILY || b[stateAt] != unix.BPF_TCP_ESTABLISHED {
		return 0, errors.Join(errors.New("the kernel knows no such connection"), err)
	}
	return int(native.Uint32(b[userAt:])), nil
}
