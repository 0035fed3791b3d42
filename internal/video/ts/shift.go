package ts

import "slices"

// Shifter moves the times in the PES packets of one PID. The zero value is ready.
type Shifter struct {
	held []byte // the packets of a head that is not yet whole
	head []int  // where its bytes are in those
}

// Append adds whole packets to a stream. A head is moved by the ticks that are given with its last byte.
func (s *Shifter) Append(stream, packets []byte, by int64) []byte {
	const fixedLen, longest = 9, 9 + 255
	for b := range slices.Chunk(packets, PacketLen) {
		p := Parse(b)
		if p.Begins || len(s.held) > longest*PacketLen {
			stream, s.held, s.head = append(stream, s.held...), s.held[:0], s.head[:0]
		}
		if !p.Begins && len(s.held) == 0 {
			stream = append(stream, b...)
			continue
		}
		s.held = append(s.held, b...)
		for i := len(s.held) - len(p.Payload); i < len(s.held); i++ {
			s.head = append(s.head, i)
		}
		if len(s.head) < fixedLen {
			continue
		}
		if hasFields, length := s.held[s.head[6]]&0xc0 == 0x80, int(s.held[s.head[8]]); hasFields && len(s.head) < fixedLen+length {
			continue
		} else if hasFields {
			s.move(s.head[fixedLen:][:length], by)
		}
		stream, s.held, s.head = append(stream, s.held...), s.held[:0], s.head[:0]
	}
	return stream
}

// move changes the times at the start of a head's optional fields.
func (s *Shifter) move(fields []int, by int64) {
	const timeLen = 5
	count := map[byte]int{2: 1, 3: 2}[s.held[s.head[7]]>>6]
	for ; count > 0 && len(fields) >= timeLen; count, fields = count-1, fields[timeLen:] {
		var field [timeLen]byte
		for i := range field {
			field[i] = s.held[fields[i]]
		}
		for i, b := range appendTime(nil, field[0]&0xf1, timeOf(field[:])+by) {
			s.held[fields[i]] = b
		}
	}
}

func appendTime(b []byte, marks byte, at int64) []byte {
	return append(b, marks|byte(at>>30&7)<<1, byte(at>>22), byte(at>>14)|1, byte(at>>7), byte(at<<1)|1)
}
