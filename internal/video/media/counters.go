package media

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	tsPacketLen, tsHeadLen = 188, 4
	// Each PID's packets are counted modulo counterCycle.
	counterCycle = 16

	unitStart, hasField = 0x40, 0x20 // in the second byte of a packet, and in the fourth
)

// count returns a copy of a segment, whose continuity counters run on from those of the place before, in any rendition.
//
// Nothing of that segment need be known. Each table comes once, so its counter is the place. The tracks
// each take a whole number of cycles, for which the end of one packet is spread over a few more, a byte to each.
func count(segment []byte, index uint32) []byte {
	packets, counts, fullest := slices.Collect(slices.Chunk(segment, tsPacketLen)), map[uint16]int{}, map[uint16]int{}
	for i, p := range packets {
		pid := pidOf(p)
		if counts[pid]++; counts[pid] == 1 || len(payloadOf(p)) > len(payloadOf(packets[fullest[pid]])) {
			fullest[pid] = i
		}
	}
	out, next := make([]byte, 0, len(segment)+2*counterCycle*tsPacketLen), map[uint16]byte{}
	put := func(p []byte, counter byte) {
		out = append(out, p...)
		out[len(out)-tsPacketLen+3] = p[3]&0xf0 | counter%counterCycle
	}
	for i, p := range packets {
		pid, parts := pidOf(p), [][]byte{p}
		if pid != videoPID && pid != soundPID && pid != tagPID {
			put(p, byte(index))
			continue
		}
		if short := -counts[pid] & (counterCycle - 1); i == fullest[pid] && short > 0 {
			parts = spread(p, short)
		}
		for _, part := range parts {
			put(part, next[pid])
			next[pid]++
		}
	}
	return out
}

func pidOf(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[1:]) & 0x1fff }

func payloadOf(packet []byte) []byte {
	if packet[3]&hasField != 0 {
		return packet[tsHeadLen+1+int(packet[tsHeadLen]):]
	}
	return packet[tsHeadLen:]
}

// spread moves so many bytes from the end of a packet to one more packet each. Even a PES packet's header has that many.
func spread(packet []byte, n int) [][]byte {
	payload := payloadOf(packet)
	field := packet[tsHeadLen : tsPacketLen-len(payload)]
	head := []byte{packet[0], packet[1], packet[2], packet[3] | hasField}
	parts := [][]byte{stuffed(head, field[min(1, len(field)):], payload[:len(payload)-n])}
	head[1] &^= unitStart
	for last := range slices.Chunk(payload[len(payload)-n:], 1) {
		parts = append(parts, stuffed(head, nil, last))
	}
	return parts
}

// stuffed returns a packet whose adaptation field begins with the given bytes, and fills all that the payload leaves.
func stuffed(head, field, payload []byte) []byte {
	room := tsPacketLen - tsHeadLen - 1 - len(payload)
	if len(field) == 0 && room > 0 {
		field = []byte{0} // no flags
	}
	return slices.Concat(head, []byte{byte(room)}, field, bytes.Repeat([]byte{0xff}, room-len(field)), payload)
}
