package ts

import (
	"bytes"
	"slices"
)

// Head returns that of a PES packet of no stated length, with its times if it has any.
func Head(streamID byte, stamp *Stamp) []byte {
	head := []byte{0, 0, 1, streamID, 0, 0, 0x80, 0, 0}
	if stamp != nil {
		head[7], head[8] = 0xc0, 10
		for i, at := range []int64{stamp.Shown, stamp.Decoded} {
			head = appendTime(head, []byte{0x31, 0x11}[i], at)
		}
	}
	return head
}

// Joiner rewrites a track of pictures, so that a PES packet with no times goes on from a short one before it.
// ffmpeg 5.1 loses the times of a picture that comes in pieces of a few bytes. The zero value is ready.
type Joiner struct {
	pes   PES
	begun bool // a head has come, and has been neither written nor left out
	size  int  // of the PES packet that is being written
	count byte
}

// Join takes whole packets of one PID.
func (j *Joiner) Join(packets []byte) []byte {
	const room, videoID, short = PacketLen - 4, 0xe0, 1 << 10
	joined := make([]byte, 0, len(packets))
	for b := range slices.Chunk(packets, PacketLen) {
		p, begins := Parse(b), byte(0)
		stamp, data := j.pes.Add(p)
		if j.begun = j.begun || p.Begins; stamp != nil || j.begun && len(data) > 0 && j.size > short {
			data, begins, j.size = append(Head(videoID, stamp), data...), 0x40, 0
		}
		for payload := range slices.Chunk(data, room) {
			joined = append(joined, SyncByte, begins|byte(p.PID>>8), byte(p.PID), 0x10|j.count&0xf)
			if spare := room - len(payload); spare > 0 {
				joined[len(joined)-1] |= 0x20
				joined = append(joined, append([]byte{byte(spare - 1), 0}, bytes.Repeat([]byte{0xff}, spare)...)[:spare]...)
			}
			joined = append(joined, payload...)
			j.begun, j.size, j.count, begins = false, j.size+len(payload), j.count+1, 0
		}
	}
	return joined
}
