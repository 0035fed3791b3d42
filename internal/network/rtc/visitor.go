package rtc

import (
	"context"
	"net/http"
	"sync"

	"github.com/coder/websocket"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/transport"
)

// visitorBytes bounds what waits for one visitor, as socketQueue does.
const visitorBytes = 64 << 10

// Handler serves a tracker's sockets, at [streamlink.TrackerPath]. It also serves the signed list of servers.
func Handler(sb *transport.SignalServer) http.Handler {
	// However many visitors speak at once, only one is ahead of the seeder for the loop.
	var oneAtATime sync.Mutex
	deliver := func(ev transport.Events, msg []byte) {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		ev.Message(transport.Control, msg)
	}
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
		defer ev.Closed()
		outbox.Release() // the challenge leaves with the reply
		for _, msg, err := ws.Read(context.Background()); err == nil; _, msg, err = ws.Read(context.Background()) {
			deliver(ev, msg)
		}
	})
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
