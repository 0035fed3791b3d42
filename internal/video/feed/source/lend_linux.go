package source

import (
	"encoding/binary"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// These are places in the request and the answer of sock_diag(7), counting from the start of the netlink header.
const (
	diagFamily, diagEnds, diagCookie, diagRequestLen = 16, 24, 64, 72
	diagUser, diagInode, diagAnswerLen               = 80, 84, 88
)

// checkCaller returns nil if the far end of a connection over IPv4 is this user's.
func checkCaller(c net.Conn) error {
	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer unix.Close(kernel)
	from, to, host := c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr), binary.NativeEndian
	b := make([]byte, diagAnswerLen)
	host.PutUint32(b, diagRequestLen)
	host.PutUint16(b[4:], unix.SOCK_DIAG_BY_FAMILY)
	host.PutUint16(b[6:], unix.NLM_F_REQUEST)
	b[diagFamily], b[diagFamily+1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(b[diagEnds:], uint16(from.Port))
	binary.BigEndian.PutUint16(b[diagEnds+2:], uint16(to.Port))
	copy(b[diagEnds+4:], from.IP.To4())
	copy(b[diagEnds+4+net.IPv6len:], to.IP.To4())
	host.PutUint64(b[diagCookie:], ^uint64(0)) // which is none
	if _, err := unix.Write(kernel, b[:diagRequestLen]); err != nil {
		return err
	} else if _, err := unix.Read(kernel, b); err != nil {
		return err
	}
	// A socket that has been closed has no inode, and is shown as root's.
	if host.Uint16(b[4:]) != unix.SOCK_DIAG_BY_FAMILY || host.Uint32(b[diagInode:]) == 0 || int(host.Uint32(b[diagUser:])) != os.Geteuid() {
		return errors.New("the kernel does not say that it is from the user who runs this encoder")
	}
	return nil
}
