package swarm

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/fabric"
	"layermesh/internal/lab/link"
)

const (
	// A packet crosses the fabric as its time, its two addresses, its signal, its member, how
	// many bytes were left off the end of its frame, and the rest of the frame.
	envelopeLen = 8 + 8 + 8 + 1 + 1 + 4

	// transit is the part of a packet's emulated delay that is kept for really
	// crossing to another host. It spends the rest waiting to share a write.
	transit = 3 * time.Millisecond
)

// carrier is the [link.Carrier] of nodes that run one at a time.
type carrier struct {
	fabric *fabric.Fabric
	hosts  HostList
	now    func() time.Duration
	short  *pieceCache // nil unless payloads are shortened
	head   []byte
}

func (c *carrier) Carry(p link.Packet) {
	var body []byte
	c.head, body = encodePacket(c.head[:0], &p, c.short)
	c.fabric.Send(c.hosts.hostOf(&p), p.At-transit-c.now(), c.head, body)
}

func encodePacket(b []byte, p *link.Packet, short *pieceCache) (head, body []byte) {
	f := p.Frame()
	if body = f.Body; short != nil && wire.Bulk(f) {
		body = short.shorten(f)
	}
	b = binary.BigEndian.AppendUint64(b, uint64(p.At))
	b = binary.BigEndian.AppendUint64(b, uint64(p.From))
	b = binary.BigEndian.AppendUint64(b, uint64(p.To))
	b = binary.BigEndian.AppendUint32(append(b, byte(p.Signal), p.Member), uint32(len(f.Body)-len(body)))
	return append(b, f.Head...), body
}

// decodePacket keeps nothing of b.
func decodePacket(b []byte, p *link.Packet, blocks *pieceCache) bool {
	if len(b) < envelopeLen {
		return false
	}
	p.At = mesh.Time(binary.BigEndian.Uint64(b))
	p.From = mesh.Addr(binary.BigEndian.Uint64(b[8:]))
	p.To = mesh.Addr(binary.BigEndian.Uint64(b[16:]))
	p.Signal, p.Member = link.Signal(b[24]), b[25]
	f, omitted := wire.Split(b[envelopeLen:]), binary.BigEndian.Uint32(b[26:])
	if omitted > 0 && (!wire.Bulk(f) || len(f.Body) != ShortPayload || omitted > wire.MaxFrame) {
		return false
	}
	if f.Body != nil {
		f.Body = blocks.keep(f, len(f.Body)+int(omitted))
	}
	p.SetFrame(f)
	return true
}
