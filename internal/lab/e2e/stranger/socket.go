package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"

	"github.com/gobwas/ws"

	"layermesh/internal/network/transport"
)

// socket is a browser's WebSocket. It must not be written to until it has had a message.
type socket struct {
	conn   net.Conn
	cancel func()
}

// socket opens one, and listens until it closes.
func (b *browser) socket(address string, ev transport.Events) transport.Pipe {
	b.webSockets.Add(1)
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{cancel: cancel}
	go func() {
		defer ev.Closed()
		conn, in, err := b.open(ctx, must(url.Parse(address)))
		if err != nil {
			return
		}
		defer conn.Close()
		s.conn = conn
		context.AfterFunc(ctx, func() { conn.Close() })
		for msg := read(in); len(msg) > 0; msg = read(in) {
			ev.Message(transport.Control, msg)
		}
	}()
	return s
}

func (b *browser) open(ctx context.Context, address *url.URL) (conn net.Conn, in io.Reader, err error) {
	ctx, stop := context.WithTimeout(ctx, socketPatience)
	defer stop()
	socket, err := b.from.dial(ctx, "tcp", address.Host)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if conn = socket; address.Scheme == "wss" {
		conn = tls.Client(socket, b.from.tls)
	}
	var early *bufio.Reader
	if early, _, err = (ws.Dialer{ReadBufferSize: 256}).Upgrade(conn, address); err != nil {
		socket.Close()
	} else if early != nil {
		return conn, early, nil
	}
	return conn, conn, err
}

// read returns the next message, or nil. A tracker sends each in one frame.
func read(in io.Reader) []byte {
	header, err := ws.ReadHeader(in)
	if err != nil || header.OpCode != ws.OpBinary || header.Length > transport.MaxSocketMessage {
		return nil
	}
	msg := make([]byte, header.Length)
	if _, err := io.ReadFull(in, msg); err != nil {
		return nil
	}
	return msg
}

// Send leaves any failure for the next read to find.
func (s *socket) Send(_ transport.Lane, msg []byte) {
	_, _ = s.conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(msg))))
}

func (*socket) Buffered(transport.Lane) int { return 0 }
func (s *socket) Close()                    { s.cancel() }
