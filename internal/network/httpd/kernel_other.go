//go:build !linux

package httpd

import "net"

func (c *conn) usage() usage { return c.guess() }

// limitUnsent can only bound the whole buffer, so it leaves room for what is in flight.
func limitUnsent(socket *net.TCPConn, bytes int) { _ = socket.SetWriteBuffer(8 * bytes) }

func delayAcks(*net.TCPConn) {}
