package link

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// inlineHead makes a Packet 128 bytes, and holds nearly every head.
const inlineHead = 69

// Signal says what a packet is for.
type Signal uint8

// Data is a packet that carries a frame. The other values are each wire's own.
const Data Signal = 0

// Packet is one whole message on its way between two links. It is a value, so
// that carrying one allocates nothing.
type Packet struct {
	At      mesh.Time // when its last byte reaches the receiver's download bucket
	From    mesh.Addr // no two packets share all of From, Member and At
	body    []byte
	long    *[]byte // the head, if it is not inline
	Signal  Signal
	Member  uint8 // which of a group is meant, if it is from, to or about [mesh.Origin]
	headLen uint8
	head    [inlineHead]byte
	To      mesh.Addr // last, so that sorting by To and At brings all of it into cache
}

// SetFrame copies the frame's head, and keeps its body.
func (p *Packet) SetFrame(f mesh.Frame) {
	p.headLen, p.long, p.body = uint8(copy(p.head[:], f.Head)), nil, f.Body
	if len(f.Head) > inlineHead {
		p.long = new(slices.Clone(f.Head))
	}
}

// Frame returns the frame, whose head is valid as long as the packet is.
func (p *Packet) Frame() mesh.Frame {
	if p.long != nil {
		return mesh.Frame{Head: *p.long, Body: p.body}
	}
	return mesh.Frame{Head: p.head[:p.headLen], Body: p.body}
}

// Host returns the number of the server that a packet for an origin or a tracker goes to. The members come first.
func (p *Packet) Host() int {
	if p.To.IsTracker() {
		return int(p.To - mesh.FirstTracker)
	}
	return int(p.Member)
}

func (p *Packet) len() int { return p.Frame().Len() }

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
