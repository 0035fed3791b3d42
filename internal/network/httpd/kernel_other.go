//go:build !linux

package httpd

import "net"

func (c *conn) usage() usage { return c.guess() }

// limitUnsent can only bound the whole buffer, so it leaves room for what is in flight.
func limitUnsent(socket *net.TCPConn, bytes int) { _ = socket.SetWriteBuffer(8 * bytes) }

func delayAcks(*net.TCPConn) {}

func (c *conn) read(b []byte) (int, error)  { return c.Conn.Read(b) }
func (c *conn) write(b []byte) (int, error) { return c.Conn.Write(b) }

func (*conn) offer([]byte) int { return 0 }
