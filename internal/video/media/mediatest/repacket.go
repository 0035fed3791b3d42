package mediatest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"layermesh/internal/video/ts"
)

// The PIDs that ffmpeg gives a transport stream's table and tracks, and those of a [Cued] film's timed data.
const tablePID, picturePID, soundPID, splicePID, tagPID = 0x1000, 0x100, 0x101, 0x102, 0x103

// unit is a section, or the body of a PES packet.
type unit struct {
	pid   uint16
	stamp *ts.Stamp
	data  []byte
}

var streamIDs = map[uint16]byte{picturePID: 0xe0, soundPID: 0xc0, tagPID: 0xbd}

func unitsOf(stream []byte) (units []*unit) {
	heads, sections, last := map[uint16]*ts.PES{}, map[uint16]*ts.Sections{}, map[uint16]*unit{}
	for b := range slices.Chunk(stream, ts.PacketLen) {
		p := ts.Parse(b)
		if heads[p.PID] == nil {
			heads[p.PID], sections[p.PID] = new(ts.PES), new(ts.Sections)
		}
		if streamIDs[p.PID] == 0 {
			for _, section := range sections[p.PID].Add(p) {
				units = append(units, &unit{pid: p.PID, data: section})
			}
			continue
		}
		stamp, data := heads[p.PID].Add(p)
		if stamp != nil {
			last[p.PID] = &unit{pid: p.PID, stamp: stamp}
			units = append(units, last[p.PID])
		}
		last[p.PID].data = append(last[p.PID].data, data...)
	}
	return units
}

// bytes returns a section with its pointer, or a PES packet with its head, padded by so much.
func (u *unit) bytes(pad int) []byte {
	stuffing := bytes.Repeat([]byte{0xff}, pad)
	if streamIDs[u.pid] == 0 {
		return slices.Concat([]byte{byte(pad)}, stuffing, u.data)
	}
	head := ts.Head(streamIDs[u.pid], u.stamp)
	head[8] += byte(pad)
	if n := len(head) - 6 + pad + len(u.data); n < 1<<16 {
		binary.BigEndian.PutUint16(head[4:], uint16(n))
	}
	return slices.Concat(head, stuffing, u.data)
}

// packets cuts units up. Chance returns a number below the one that it is given, and 0 is always the usual choice.
func packets(units []*unit, chance func(int) int) (stream []byte) {
	const room = ts.PacketLen - 4
	counts := map[uint16]byte{}
	for _, u := range units {
		for rest, begins := u.bytes(chance(4)), byte(0x40); len(rest) > 0 && len(u.data) > 0; begins = 0 {
			n := min(len(rest), []int{room, room, 1 + chance(room), 1 + chance(16)}[chance(4)])
			if begins != 0 && streamIDs[u.pid] == 0 { // a pointer is to a place in its own packet
				n = max(n, 2+int(rest[0]))
			}
			packet := []byte{ts.SyncByte, begins | byte(u.pid>>8), byte(u.pid), 0x10 | counts[u.pid]&0xf}
			if counts[u.pid]++; n < room {
				packet[3] |= 0x20
				packet = append(packet, append([]byte{byte(room - n - 1), 0}, bytes.Repeat([]byte{0xff}, room)...)[:room-n]...)
			}
			stream, rest = append(stream, bytes.Repeat(append(packet, rest[:n]...), 1+chance(20)/19)...), rest[n:]
		}
	}
	return stream
}

// Repacket returns one of ffmpeg's transport streams with the same content, but cut at random into other PES and transport packets,
// a few of which are sent twice. If it is sparse, not every picture has its times.
func Repacket(stream []byte, rng *rand.Rand, sparse bool) []byte {
	var units []*unit
	last := map[uint16]*unit{}
	for _, u := range unitsOf(stream) {
		if before := last[u.pid]; before != nil && u.pid != tagPID && sparse && rng.IntN(3) == 0 {
			before.data = append(before.data, u.data...)
			delete(last, u.pid)
			continue
		} else if before != nil && u.pid != tagPID && len(before.data) > 8 && rng.IntN(2) == 0 { // this one takes the end of that
			at := 8 + rng.IntN(len(before.data)-8)
			if u.pid == soundPID { // but no whole frame, which would take its time
				at = max(at, len(before.data)-8)
			}
			before.data, u.data = before.data[:at], slices.Concat(before.data[at:], u.data)
			units = append(units, u)
			delete(last, u.pid)
			continue
		}
		if units = append(units, u); u.stamp != nil {
			at := 1 + rng.IntN(len(u.data))
			u.data, last[u.pid] = u.data[:at], &unit{pid: u.pid, data: u.data[at:]}
			units = append(units, last[u.pid])
		}
	}
	return packets(units, rng.IntN)
}

// Restamp returns one of ffmpeg's transport streams with its times moved. Shift is told each, in ticks of 90 kHz from the first picture's.
func Restamp(stream []byte, shift func(isSound bool, at int64) int64) []byte {
	units := unitsOf(stream)
	first := units[slices.IndexFunc(units, func(u *unit) bool { return u.pid == picturePID })].stamp.Shown
	for _, u := range units {
		if u.stamp != nil {
			by := shift(u.pid == soundPID, u.stamp.Shown-first) - first
			u.stamp.Decoded, u.stamp.Shown = u.stamp.Decoded+by, u.stamp.Shown+by
		}
	}
	return packets(units, func(int) int { return 0 })
}
