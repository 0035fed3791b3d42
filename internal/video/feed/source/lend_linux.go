package source

import (
	"errors"
	"net"
	"os"

	"github.com/prometheus/procfs"
)

// checkCaller returns nil if the far end of a connection over IPv4 is this user's.
func checkCaller(c net.Conn) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	from, to := c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr)
	for range 2 { // the kernel gives the table a page at a time, and can skip a line if another goes meanwhile
		sockets, err := proc.NetTCP()
		if err != nil {
			return err
		}
		for _, s := range sockets {
			// One that has been closed has no inode, and is shown as root's.
			if s.LocalAddr.Equal(from.IP) && int(s.LocalPort) == from.Port && s.RemAddr.Equal(to.IP) && int(s.RemPort) == to.Port && s.Inode != 0 && int(s.UID) == os.Geteuid() {
				return nil
			}
		}
	}
	return errors.New("it is not from the user who runs this encoder")
}
