package rtc

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"github.com/gobwas/ws"

	"layermesh/internal/network/transport"
)

// replies keeps what is written to a connection.
type replies struct {
	net.Conn
	written [][]byte
}

func (r *replies) Write(b []byte) (int, error) {
	r.written = append(r.written, bytes.Clone(b))
	return len(b), nil
}

// hearVisitor returns the messages that a tracker makes of a socket's bytes, and its own writes.
func hearVisitor(sent []byte) (messages []string, closed int, written [][]byte) {
	conn := new(replies)
	v := &visitor{conn: conn, inbox: new(inbox), pipe: newSocket(), events: transport.Events{
		Message: func(_ transport.Lane, msg []byte) { messages = append(messages, string(msg)) },
		Closed:  func() { closed++ },
	}}
	for v.readFrom(bytes.NewReader(sent)); v.read(); {
	}
	return messages, closed, conn.written
}

func masked(op ws.OpCode, last bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, last, []byte(payload))))
}

var chatter = slices.Concat(
	masked(ws.OpBinary, true, "whole"), masked(ws.OpBinary, true, ""), masked(ws.OpPing, true, ""),
	masked(ws.OpBinary, false, "in "), masked(ws.OpPing, true, "there?"), masked(ws.OpContinuation, true, "parts"),
	masked(ws.OpBinary, true, "last"), masked(ws.OpBinary, true, string(make([]byte, transport.MaxSocketMessage+1))), masked(ws.OpBinary, true, "unheard"))

func TestAVisitorMayFragmentAndPingButNotSendTooMuch(t *testing.T) {
	messages, closed, written := hearVisitor(chatter)
	pong := ws.MustCompileFrame(ws.NewPongFrame([]byte("there?")))
	if !slices.Equal(messages, []string{"whole", "in parts", "last"}) || closed != 1 || len(written) != 2 || !bytes.Equal(written[1], pong) {
		t.Errorf("it heard %q, closed %d times, and wrote %q", messages, closed, written)
	}
}

func FuzzVisitor(f *testing.F) {
	f.Add(chatter[:100])
	f.Fuzz(func(t *testing.T, sent []byte) {
		messages, closed, _ := hearVisitor(sent)
		if closed != 1 || slices.ContainsFunc(messages, func(m string) bool { return len(m) > transport.MaxSocketMessage }) {
			t.Errorf("it heard %q, and closed %d times", messages, closed)
		}
	})
}
