//go:build !linux

package source

import "net"

// checkCaller admits everyone, since only Linux is asked whose a socket is.
func checkCaller(net.Conn) error { return nil }
