package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The origin may die before its next ping. Viewers who hold a newer segment than
// a tracker names take it to be out of touch, and not the broadcast to be off air.
func TestTrackersAreToldOfEachSegmentAtOnce(t *testing.T) {
	r, socket := newRig(t), &pipe{}
	r.site.loop.Do(func(now mesh.Time) {
		r.lines[0].pipe, r.lines[0].ready = socket, true
		for seq := range uint32(3) { // with no pong between them
			r.Announce(now, stream.Mark{Seq: seq, Due: now})
			if n := len(socket.sent); n == 0 || socket.sent[n-1][0] != msgPing || be.Uint32(socket.sent[n-1][9:]) != seq {
				t.Errorf("after segment %d, the tracker has been sent %x", seq, socket.sent)
			}
		}
	})
}
