package rtc

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/transport"
)

const (
	// visitorBytes bounds what waits for one visitor, as socketQueue does.
	visitorBytes = 64 << 10
	// inboxLen is the messages that may wait for the loop. The readers of any more wait too.
	inboxLen = 256
)

// Handler serves a tracker's sockets, at [streamlink.TrackerPath]. It also serves the signed list of servers.
func Handler(sb *transport.SignalServer) http.Handler {
	inbox := newInbox()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == listQuery {
			serveList(w, sb)
			return
		}
		outbox := httpd.NewOutbox(r)
		conn, buffered, _, err := ws.UpgradeHTTP(r, w)
		if conn == nil {
			return // it has replied
		}
		v := &visitor{conn: conn, outbox: outbox, inbox: inbox}
		v.pipe = v
		if outbox == nil {
			sock := newSocket()
			go sock.write(v.write, conn.Close)
			v.pipe = sock
		}
		if err != nil {
			outbox.Release()
			v.pipe.Close()
			return
		}
		if early, _ := buffered.Peek(buffered.Reader.Buffered()); len(early) > 0 {
			v.readFrom(io.MultiReader(bytes.NewReader(early), conn))
		} else {
			v.readFrom(conn)
		}
		v.events = sb.Postpone(v.pipe, httpd.Client(r), httpd.Postponed(r))
		outbox.Release() // the challenge leaves with the reply
		// Checking the proof takes a deep stack, as TLS did. The rest is left to a new goroutine, which frees that stack and the request.
		if v.read() {
			go func() {
				for v.read() {
				}
			}()
		}
	})
}

// visitor is the tracker's end of a socket. With an outbox, its writes never wait, and it is its own [transport.Pipe].
type visitor struct {
	conn   net.Conn
	frames wsutil.Reader
	outbox *httpd.Outbox // nil if the port has no gate
	inbox  *inbox
	pipe   transport.Pipe
	events transport.Events
}

func (v *visitor) readFrom(r io.Reader) {
	v.frames = wsutil.Reader{Source: r, State: ws.StateServerSide, MaxMessageSize: transport.MaxSocketMessage, OnIntermediate: v.control}
}

// read hands over the next message, and reports whether the socket is still open.
func (v *visitor) read() bool {
	msg, err := v.next()
	if err != nil {
		v.pipe.Close()
		v.inbox.put(delivery{&v.events, v.outbox, nil})
	} else if len(msg) > 0 {
		v.inbox.put(delivery{&v.events, v.outbox, msg})
	}
	return err == nil
}

func (v *visitor) next() ([]byte, error) {
	header, err := v.frames.NextFrame()
	switch {
	case err != nil:
		return nil, err
	case header.OpCode.IsControl():
		return nil, v.control(header, &v.frames)
	case !header.Fin:
		return io.ReadAll(&v.frames)
	}
	msg := make([]byte, header.Length)
	_, err = io.ReadFull(&v.frames, msg)
	return msg, err
}

// control answers a ping or a goodbye in one write, so that no message can come in the middle.
func (v *visitor) control(header ws.Header, payload io.Reader) error {
	var reply bytes.Buffer
	err := wsutil.ControlFrameHandler(&reply, ws.StateServerSide)(header, payload)
	if _, failure := reply.WriteTo(v.conn); failure != nil {
		return failure
	}
	return err
}

func (v *visitor) write(msg []byte) error {
	_, err := v.conn.Write(ws.MustCompileFrame(ws.NewBinaryFrame(msg)))
	return err
}

func (v *visitor) Send(_ transport.Lane, msg []byte) {
	if writes, bytes := v.outbox.Waiting(); writes < socketQueue && bytes < visitorBytes {
		_ = v.write(msg) // its reader finds any failure
	}
}

// Buffered is 0, since Send keeps a lower limit than its callers would.
func (*visitor) Buffered(transport.Lane) int { return 0 }

func (v *visitor) Close() {
	if !v.outbox.Hangup() {
		go func() {
			v.outbox.Drain(drainWait)
			v.conn.Close()
		}()
	}
}

// delivery is a visitor's message, or with none, its end.
type delivery struct {
	events *transport.Events
	outbox *httpd.Outbox // or nil
	msg    []byte
}

// inbox hands them over in order. However many visitors speak at once, only one is ahead of the seeder for the loop.
// A lock would do that too, but on a busy machine each waiter would then hold up the rest until it was scheduled.
type inbox struct {
	waiting chan delivery
	pending atomic.Int32
}

func newInbox() *inbox { return &inbox{waiting: make(chan delivery, inboxLen)} }

func (in *inbox) put(d delivery) {
	d.outbox.Busy(1)
	if in.pending.Add(1) > 1 {
		in.waiting <- d
	} else if in.deliver(d) {
		go func() {
			for in.deliver(<-in.waiting) {
			}
		}()
	}
}

// deliver reports whether another is waiting.
func (in *inbox) deliver(d delivery) bool {
	if d.msg == nil {
		d.events.Closed()
	} else {
		d.events.Message(transport.Control, d.msg)
	}
	d.outbox.Busy(-1)
	return in.pending.Add(-1) > 0
}
