package link

import (
	"slices"

	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

const (
	// inlineHead makes a Packet 96 bytes, and holds nearly every head.
	inlineHead = 46
	// spilled, as a head's length, says that the body is the whole frame.
	spilled = inlineHead + 1
)

// Signal says what a packet is for.
type Signal uint8

// Data is a packet that carries a frame. The other values are each wire's own.
const Data Signal = 0

// Packet is one whole message on its way between two links. It is a value, so
// that carrying one allocates nothing.
type Packet struct {
	At      mesh.Time // when its last byte reaches the receiver's download bucket
	From    mesh.Addr // no two packets share both From and At
	body    []byte
	Signal  Signal
	headLen uint8
	head    [inlineHead]byte
	To      mesh.Addr // last, so that sorting by To and At brings all of it into cache
}

// SetFrame copies the frame's head, and keeps its body.
func (p *Packet) SetFrame(f mesh.Frame) {
	if len(f.Head) > inlineHead {
		p.headLen, p.body = spilled, slices.Concat(f.Head, f.Body)
		return
	}
	p.headLen, p.body = uint8(copy(p.head[:], f.Head)), f.Body
}

// Frame returns the frame, whose head is valid as long as the packet is.
func (p *Packet) Frame() mesh.Frame {
	if p.headLen == spilled {
		return wire.Split(p.body)
	}
	return mesh.Frame{Head: p.head[:p.headLen], Body: p.body}
}

// len returns the length of the frame.
func (p *Packet) len() int {
	if p.headLen == spilled {
		return len(p.body)
	}
	return int(p.headLen) + len(p.body)
}

// outgoingFrame returns a frame that is ready to leave, but for its length.
func outgoingFrame(from, to mesh.Addr, f mesh.Frame) outgoing {
	o := outgoing{Packet: Packet{From: from, To: to}}
	o.SetFrame(f)
	switch {
	case from.IsTracker():
		o.use = Introductions
	case wire.Bulk(f):
		o.use = Blocks
	}
	return o
}
