// Package ts undoes the packets of MPEG-TS (ISO/IEC 13818-1). What comes out does not depend on where they were cut.
package ts

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// Every packet is of one length, and begins with one byte.
const PacketLen, SyncByte = 188, 0x47

// Packet is a transport packet without its adaptation field.
type Packet struct {
	PID     uint16
	Begins  bool // a PES packet or a section
	Count   byte // of those of its PID that have a payload, in four bits
	Afresh  bool // that need not follow on
	Key     bool // a decoder could begin at its PES packet
	Payload []byte
}

// Parse reads [PacketLen] bytes.
func Parse(b []byte) Packet {
	p := Packet{PID: binary.BigEndian.Uint16(b[1:]) & 0x1fff, Begins: b[1]&0x40 != 0, Count: b[3] & 0xf, Payload: b[4:PacketLen]}
	if b[3]&0x20 != 0 {
		p.Key = b[4] > 0 && b[5]&0x40 != 0
		p.Afresh, p.Payload = b[4] > 0 && b[5]&0x80 != 0, b[min(5+int(b[4]), PacketLen):PacketLen]
	}
	if b[3]&0x10 == 0 || len(p.Payload) == 0 {
		p.Begins, p.Payload = false, nil
	}
	return p
}

// Sections gathers those of one PID. The zero value is ready.
type Sections struct {
	data []byte // since the start of one
}

// SectionLen returns the length of the section that has these first three bytes.
func SectionLen(head []byte) int { return 3 + int(binary.BigEndian.Uint16(head[1:])&0xfff) }

// Add returns the sections that a packet completes.
func (s *Sections) Add(p Packet) (sections [][]byte) {
	const stuffing = 0xff
	gather := func(b []byte) {
		for s.data = append(s.data, b...); len(s.data) >= 3 && s.data[0] != stuffing && len(s.data) >= SectionLen(s.data); {
			n := SectionLen(s.data)
			sections, s.data = append(sections, s.data[:n:n]), s.data[n:]
		}
		if len(s.data) == 0 || s.data[0] == stuffing {
			s.data = nil
		}
	}
	rest, next := p.Payload, []byte(nil)
	if p.Begins {
		start := min(1+int(rest[0]), len(rest))
		rest, next = rest[1:start], rest[start:]
	}
	if s.data != nil {
		gather(rest)
	}
	if p.Begins {
		s.data = nil
		gather(next)
	}
	return sections
}

// Pack returns a section in packets of its own.
func Pack(pid uint16, section []byte) (packets []byte) {
	head := []byte{SyncByte, 0x40 | byte(pid>>8), byte(pid), 0x10}
	for payload := range slices.Chunk(append([]byte{0}, section...), PacketLen-len(head)) {
		packets = append(packets, slices.Concat(head, payload, bytes.Repeat([]byte{0xff}, PacketLen-len(head)-len(payload)))...)
		head[1], head[3] = byte(pid>>8), 0x10|(head[3]+1)&0xf
	}
	return packets
}

// Stamp is the times, in ticks of 90 kHz, of the first picture or frame of sound that begins in a PES packet.
type Stamp struct{ Decoded, Shown int64 }

// PES takes the heads off the PES packets of one PID. The zero value is ready.
type PES struct {
	head []byte // as far as it has come
	open bool   // a head has been read
	left int    // of its packet; any more is stuffing
}

// Add returns a packet's part of the track. If the packet completes a head that has times, it returns those too.
func (s *PES) Add(p Packet) (*Stamp, []byte) {
	const fixedLen, timeLen = 9, 5
	if p.Begins {
		s.head, s.open = nil, false
	} else if s.open {
		return nil, s.within(p.Payload)
	} else if s.head == nil {
		return nil, nil
	}
	h := append(s.head, p.Payload...)
	if s.head = h; len(h) < fixedLen || len(h) < fixedLen+int(h[8]) {
		return nil, nil
	}
	if s.head, s.open = nil, bytes.HasPrefix(h, []byte{0, 0, 1}); !s.open {
		return nil, nil
	}
	const videoID = 0xe0 // whose packets may be too long for their length to be given
	if s.left = int(binary.BigEndian.Uint16(h[4:])) - 3 - int(h[8]); s.left < 0 || h[3] >= videoID {
		s.left = math.MaxInt
	}
	times, body := h[fixedLen:][:h[8]], s.within(h[fixedLen:][h[8]:])
	if h[7]&0x80 == 0 || len(times) < timeLen {
		return nil, body
	} else if h[7]&0x40 == 0 || len(times) < 2*timeLen {
		return &Stamp{timeOf(times), timeOf(times)}, body
	}
	return &Stamp{timeOf(times[timeLen:]), timeOf(times)}, body
}

func (s *PES) within(b []byte) []byte {
	b = b[:min(len(b), s.left)]
	s.left -= len(b)
	return b
}

func timeOf(b []byte) int64 {
	be := binary.BigEndian
	return int64(b[0]>>1&7)<<30 | int64(be.Uint16(b[1:])>>1)<<15 | int64(be.Uint16(b[3:])>>1)
}
