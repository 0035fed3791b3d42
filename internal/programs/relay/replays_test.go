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
