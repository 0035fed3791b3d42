package relay

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// The ration has room for four bases. A television and one viewer who rewinds ask once a second, and the rest all the time.
func TestReplaysLeaveATelevisionItsBaseAndLiveViewersTheirPlaces(t *testing.T) {
	for _, greedy := range []mesh.Source{1, 12} {
		var r ration
		shown, replayed := 0, 0
		for now := time.Hour; now < time.Hour+time.Minute; now += reviewEvery {
			r.refill(4*format.Rate(1), headroom*format.Rate(1), reviewEvery)
			r.leave(4*format.Rate(1), reviewEvery)
			for source := range greedy {
				r.spare(now, 10+source, 1, baseLen)
			}
			if now%time.Second == 0 && r.take(now, 1, baseLen) {
				shown++
			}
			if time.Duration(replayed)*time.Second < now-time.Hour && r.spare(now, 2, 1, baseLen) {
				replayed++
			}
		}
		if live, _ := r.drawn(); shown < 60 || live != float64(shown*baseLen) || greedy == 1 && replayed < 55 {
			t.Errorf("beside %d others, %d of 60 were shown and %d replayed, and %v bases count against the places", greedy, shown, replayed, live/float64(baseLen))
		}
	}
}

func TestReplaysTakeNoLayerFromLiveViewers(t *testing.T) {
	upload := (2*headroom*format.Rate(3) + format.Rate(1)) / mostShare
	p := divide(upload, 1, demand{format: format, layers: 3, children: 2, replays: upload / 2})
	var r ration
	for now := time.Hour; now < time.Hour+time.Minute; now += reviewEvery {
		r.refill(p.hls, headroom*format.Rate(1), reviewEvery)
		r.leave(p.replays, reviewEvery)
		r.spare(now, 1, 1, baseLen)
	}
	if _, replays := r.drawn(); p.layers < 3 || replays < float64(55*baseLen) || replays > float64(62*baseLen) {
		t.Errorf("with one base to spare, live viewers have %d layers, and replays had %v bases in a minute", p.layers, replays/float64(baseLen))
	}
}
