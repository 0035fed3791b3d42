package transport

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A lone tracker sends viewers only to origins that have named the furthest segment.
func TestTrackersAreToldOfEachSegmentAtOnce(t *testing.T) {
	r, socket := newRig(t), &pipe{}
	r.site.loop.Do(func(now mesh.Time) {
		r.lines[0].pipe, r.lines[0].ready = socket, true
		for seq := range uint32(3) { // with no pong between them
			r.Announce(now, stream.Mark{Seq: seq, Due: now}, 0)
			if n := len(socket.sent); n == 0 || socket.sent[n-1][0] != msgPing || be.Uint32(socket.sent[n-1][9:]) != seq {
				t.Errorf("after segment %d, the tracker has been sent %x", seq, socket.sent)
			}
		}
	})
}

func TestOnlyTimeThatTheOriginLosesMakesATrackersClockLeap(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		there, back, lost, drift time.Duration // the first three at the hundredth ping
		want                     int
	}{
		"the origin is frozen":   {lost: 200 * ms, want: 1},
		"the tracker is frozen":  {lost: -2000 * ms},
		"a ping is held up":      {there: 3500 * ms},
		"a pong is held up":      {back: 3500 * ms},
		"the tracker's is quick": {drift: ms / 2},
	} {
		var p pace
		var read, heard, ahead time.Duration
		var pongs [][2]time.Duration // when each comes, and what it says
		leaps := 0
		for i := range 1000 {
			now := time.Hour + time.Duration(i)*time.Second
			for ; len(pongs) > 0 && pongs[0][0] <= now; pongs = pongs[1:] {
				if p.leapt(pongs[0][0], pongs[0][1]) {
					leaps++
				}
			}
			there, back := 20*ms, 20*ms
			if ahead += c.drift; i == 100 {
				there, back, ahead = there+c.there, back+c.back, ahead+c.lost
			}
			p.pinged(now)
			read = max(read, now+there)
			heard = max(heard, read+back)
			pongs = append(pongs, [2]time.Duration{heard, read + ahead})
		}
		if leaps != c.want {
			t.Errorf("%s: %d leaps, want %d", name, leaps, c.want)
		}
	}
}
