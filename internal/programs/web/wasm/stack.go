//go:build js

package main

import (
	"syscall/js"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// stack implements [transport.Stack] with player/pipes.js.
type stack struct {
	ice   js.Value
	meter *meter
}

func newStack(servers []streamlink.ICEServer) stack {
	var ice []any
	for _, s := range servers {
		ice = append(ice, map[string]any{"urls": s.URL, "username": s.Username, "credential": s.Password})
	}
	return stack{js.ValueOf(ice), new(meter)}
}

func (s stack) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	sdp := ""
	if offer != nil {
		sdp = offer.SDP(true)
	}
	open, metered := false, ev
	metered.Opened = func() {
		open = true
		s.meter.opened()
		ev.Opened()
	}
	metered.Message = func(lane transport.Lane, msg []byte) {
		s.meter.received(len(msg))
		ev.Message(lane, msg)
	}
	metered.Closed = func() {
		if open {
			s.meter.closed()
		}
		ev.Closed()
	}
	return &pipe{host.Call("connect", s.ice, sdp, listener(metered)), s.meter}
}

func (s stack) Socket(url string, ev transport.Events) transport.Pipe { return s.Call(url, "", ev) }

// Call implements [transport.Caller].
func (s stack) Call(url string, d servers.Direct, ev transport.Events) transport.Pipe {
	metered := ev
	metered.Message = func(lane transport.Lane, msg []byte) {
		s.meter.receivedOnSocket(len(msg))
		ev.Message(lane, msg)
	}
	return &pipe{host.Call("socket", url, listener(metered), streamlink.DirectText(d)), s.meter}
}

// Knock implements [transport.Knocker].
func (stack) Knock(url string, told func(time.Duration)) { reserve(url, "", told) }

// Reserve implements [transport.Caller].
func (stack) Reserve(d servers.Direct, told func(time.Duration)) { reserve("", d, told) }

func reserve(url string, d servers.Direct, told func(time.Duration)) {
	var f js.Func
	f = js.FuncOf(func(_ js.Value, args []js.Value) any {
		f.Release()
		if ms := args[0].Int(); ms >= 0 {
			told(time.Duration(ms) * time.Millisecond)
		}
		return nil
	})
	host.Call("reserve", url, streamlink.DirectText(d), f)
}

// The events of a pipe, as pipes.js numbers them. A message's is its lane.
const (
	described = iota + transport.Bulk + 1
	opened
	closed
)

// listener takes a pipe's events, of which closed is always the last.
func listener(ev transport.Events) (f js.Func) {
	f = js.FuncOf(func(_ js.Value, args []js.Value) any {
		switch kind := transport.Lane(args[0].Int()); kind {
		case described:
			if d, ok := transport.ParseSDP(args[1].String()); ok {
				ev.Described(d, args[2].Bool())
			}
		case opened:
			ev.Opened()
		case closed:
			f.Release()
			ev.Closed()
		default:
			if n := args[2].Int(); n <= transport.MaxMessage {
				msg := make([]byte, n)
				js.CopyBytesToGo(msg, args[1])
				ev.Message(kind, msg)
			}
		}
		return nil
	})
	return f
}

// pipe is handed out by pointer, because the transport compares pipes.
type pipe struct {
	js.Value
	meter *meter
}

// outbox carries every message out, since the browser copies what it is given.
var outbox = uint8Array.New(transport.MaxMessage)

func (p pipe) Send(lane transport.Lane, msg []byte) {
	p.meter.sent(len(msg))
	p.Call("send", int(lane), outbox, js.CopyBytesToJS(outbox, msg))
}

func (p pipe) Buffered(lane transport.Lane) int    { return p.Call("buffered", int(lane)).Int() }
func (p pipe) Accept(answer transport.Description) { p.Call("accept", answer.SDP(false)) }
func (p pipe) AddCandidate(c transport.Candidate)  { p.Call("addCandidate", c.SDP()) }
func (p pipe) IsDirect() bool                      { return p.Get("isDirect").Bool() }
func (p pipe) Close()                              { p.Call("close") }
