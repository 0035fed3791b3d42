package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// window is how much may be written before any is read: what Linux lets a socket's buffer grow to.
const window = 4 << 20

// conn is one end of a TCP connection. Unlike [net.Pipe] it has a buffer, without which two ends that write at once would wait for ever.
type conn struct {
	network *network
	at      netip.AddrPort
	far     *conn
	changed *sync.Cond // shared with the far end. Its lock guards the rest.

	in              bytes.Buffer
	closed          bool
	readBy, writeBy deadline
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d deadline) passed() bool { return !d.at.IsZero() && !time.Now().Before(d.at) }

func (n *network) newConnection(from, to netip.AddrPort) (near, far *conn) {
	changed := sync.NewCond(new(sync.Mutex))
	near = &conn{network: n, at: from, changed: changed}
	near.far = &conn{network: n, at: to, changed: changed, far: near}
	return near, near.far
}

func (c *conn) Read(b []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.closed:
			return 0, c.failure("read", net.ErrClosed)
		case c.readBy.passed():
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		case c.in.Len() > 0 || len(b) == 0:
			c.changed.Broadcast()
			return c.in.Read(b)
		case c.far.closed:
			return 0, io.EOF
		}
	}
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.closed:
			return written, c.failure("write", net.ErrClosed)
		case c.writeBy.passed():
			return written, c.failure("write", os.ErrDeadlineExceeded)
		case c.far.closed:
			return written, c.failure("write", syscall.EPIPE)
		}
		if n := min(len(b)-written, window-c.far.in.Len()); n > 0 {
			c.far.in.Write(b[written : written+n])
			c.changed.Broadcast()
			written += n
		}
		if written == len(b) {
			return written, nil
		}
	}
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	delete(c.network.existing, c)
	c.network.mu.Unlock()
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closed = true
	c.changed.Broadcast()
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.at) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.far.at) }

func (c *conn) SetReadDeadline(at time.Time) error  { return c.set(&c.readBy, at) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.set(&c.writeBy, at) }

func (c *conn) SetDeadline(at time.Time) error {
	c.set(&c.readBy, at)
	return c.set(&c.writeBy, at)
}

func (c *conn) set(d *deadline, at time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	*d = deadline{at: at}
	if !at.IsZero() {
		d.timer = time.AfterFunc(time.Until(at), c.wake)
	}
	return nil
}

func (c *conn) wake() {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.changed.Broadcast()
}
