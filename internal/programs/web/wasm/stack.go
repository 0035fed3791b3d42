//go:build js

package main

import (
	"syscall/js"
	"time"
	"unsafe"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// stack implements [transport.Stack] with player/pipes.js.
type stack struct {
	ice     js.Value
	meter   *meter
	batched *bool // it is on the long beat
}

func newStack(servers []streamlink.ICEServer) stack {
	var ice []any
	for _, s := range servers {
		ice = append(ice, map[string]any{"urls": s.URL, "username": s.Username, "credential": s.Password})
	}
	return stack{js.ValueOf(ice), new(meter), new(bool)}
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
	return s.newPipe(metered, true, func(listener js.Value) js.Value { return host.Call("connect", s.ice, sdp, listener) })
}

func (s stack) Socket(url string, ev transport.Events) transport.Pipe { return s.Call(url, "", ev) }

// Call implements [transport.Caller].
func (s stack) Call(url string, d servers.Direct, ev transport.Events) transport.Pipe {
	metered := ev
	metered.Message = func(lane transport.Lane, msg []byte) {
		s.meter.receivedOnSocket(len(msg))
		ev.Message(lane, msg)
	}
	return s.newPipe(metered, false, func(listener js.Value) js.Value {
		return host.Call("socket", url, listener, streamlink.DirectText(d))
	})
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

// pipe is handed out by pointer, because the transport compares pipes.
type pipe struct {
	js.Value
	id    int32
	meter *meter
}

// newPipe opens one. Only the messages of a neighbour may wait for the beat.
func (s stack) newPipe(ev transport.Events, neighbour bool, open func(listener js.Value) js.Value) *pipe {
	id := listen(&ev)
	p := &pipe{open(host.Call("listener", id, neighbour)), id, s.meter}
	host.Call("enrol", id, p.Value)
	return p
}

func (p pipe) Send(lane transport.Lane, msg []byte) {
	p.meter.sent(len(msg))
	send(p.id, int32(lane), unsafe.Pointer(unsafe.SliceData(msg)), int32(len(msg)))
}

// joined holds each message that is sent in parts, since the browser copies what it is given.
var joined []byte

// SendParts implements [transport.Gatherer].
func (p pipe) SendParts(lane transport.Lane, head, body []byte) {
	joined = append(append(joined[:0], head...), body...)
	p.Send(lane, joined)
}

func (p pipe) Buffered(lane transport.Lane) int    { return int(buffered(p.id, int32(lane))) }
func (p pipe) Accept(answer transport.Description) { p.Call("accept", answer.SDP(false)) }
func (p pipe) AddCandidate(c transport.Candidate)  { p.Call("addCandidate", c.SDP()) }
func (p pipe) IsDirect() bool                      { return p.Get("isDirect").Bool() }
func (p pipe) Close()                              { p.Call("close") }
