package sctp

import (
	"testing"
	"time"
)

// A visitor holds the DTLS keys, so it can give a tracker's association any packet. Each that comes back must fit a datagram.
func FuzzBriefHost(f *testing.F) {
	init := greeting{tag: 7, window: 1 << 17, tsn: 1}.chunk(chunkInit, nil)
	data := appendField(nil, chunkData<<8|firstPart|lastPart, []byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 53, 9})
	var all []byte
	for _, c := range [][]byte{init, append(appendField(nil, chunkCookie<<8, make([]byte, 4)), data...), appendField(nil, chunkHeartbeat<<8, []byte{0, 1, 0, 4}), init} {
		all = append(append(all, byte(len(c)), 9), c...)
		f.Add(all)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		b, now := NewHost(1000), time.Hour
		b.Send(0, nil, make([]byte, 1500))
		for len(input) >= 2 {
			n := min(2+int(input[0]), len(input))
			now += time.Duration(input[1]) * 8 * time.Millisecond
			messages, err := b.Receive(now, append(appendHeader(nil, 1), input[2:n]...), nil)
			if input = input[n:]; err != nil {
				return
			}
			for _, m := range messages {
				b.Send(0, nil, m.Data)
			}
			for i := 0; ; i++ {
				packet := b.Poll(now, make([]byte, 0, 1500))
				if packet == nil {
					break
				} else if len(packet) > 1000 || i > 200 {
					t.Fatalf("packet %d has %d bytes", i, len(packet))
				}
			}
			if b.NextWake() <= now {
				t.Fatal("it has nothing to send, and would be woken at once")
			}
		}
	})
}
