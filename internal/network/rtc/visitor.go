package rtc

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/coder/websocket"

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
	inbox := &inbox{waiting: make(chan delivery, inboxLen)}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == listQuery {
			serveList(w, sb)
			return
		}
		w.Header()["Date"] = nil // every byte counts at kick-off
		outbox := httpd.NewOutbox(r)
		// The player page may be hosted anywhere, and there is no cookie to abuse.
		ws, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
		if err != nil {
			outbox.Cancel()
			return // Accept has replied
		}
		defer ws.CloseNow()
		ws.SetReadLimit(transport.MaxSocketMessage)
		var pipe transport.Pipe = gated{ws, outbox}
		if outbox == nil {
			sock := newSocket()
			defer sock.Close()
			go sock.write(ws)
			pipe = sock
		}
		ev := sb.Accept(pipe, httpd.Client(r))
		defer inbox.put(delivery{&ev, outbox, nil})
		outbox.Release() // the challenge leaves with the reply
		for _, msg, err := ws.Read(context.Background()); err == nil; _, msg, err = ws.Read(context.Background()) {
			if len(msg) > 0 {
				inbox.put(delivery{&ev, outbox, msg})
			}
		}
	})
}

// delivery is a socket's message, or with none, its end.
type delivery struct {
	to     *transport.Events
	outbox *httpd.Outbox
	msg    []byte
}

// inbox hands them over in order. However many visitors speak at once, only one is ahead of the seeder for the loop.
// A lock would do that too, but on a busy machine each waiter would then hold up the rest until it was scheduled.
type inbox struct {
	waiting chan delivery
	pending atomic.Int32
}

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
		d.to.Closed()
	} else {
		d.to.Message(transport.Control, d.msg)
	}
	d.outbox.Busy(-1)
	return in.pending.Add(-1) > 0
}

// gated implements [transport.Pipe] on a WebSocket whose writes never wait.
type gated struct {
	ws     *websocket.Conn
	outbox *httpd.Outbox
}

func (g gated) Send(_ transport.Lane, msg []byte) {
	if writes, bytes := g.outbox.Waiting(); writes < socketQueue && bytes < visitorBytes {
		_ = g.ws.Write(context.Background(), websocket.MessageBinary, msg) // its reader finds any failure
	}
}

// Buffered is 0, since Send keeps a lower limit than its callers would.
func (gated) Buffered(transport.Lane) int { return 0 }

func (g gated) Close() {
	if !g.outbox.Hangup() {
		go func() {
			g.outbox.Drain(drainWait)
			g.ws.CloseNow()
		}()
	}
}
