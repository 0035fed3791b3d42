package relay

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
)

const (
	// A relay takes a layer that the mesh is contesting once the tide is over those below it by contested.
	contested = 1.1
	// All its viewers miss what a relay does. So if a base is not whole by lateAge, a part
	// of the delay, it takes nothing else for retreat.
	lateAge = 0.6
	retreat = 15 * time.Second
)

// quality chooses how many layers a relay fetches: those that the mesh has room for or, if that is more,
// those that it can give to all its own children. The tide knows little of a server's upload.
type quality struct {
	source *source
	upload float64
	until  mesh.Time // of a retreat
}

func (q *quality) layers(now mesh.Time, s peer.Stats, overHTTPS int) int {
	newest := q.source.newest
	if newest == nil {
		return 1
	}
	f, origin := newest.Format, q.source.clock.Latest(now)
	for m, layers := range q.source.objects.Held {
		if left := m.Due - origin; s.Played > 0 && left > 0 && float64(left) < (1-lateAge)*float64(f.Delay) && layers == 0 {
			q.until = now + retreat
		}
	}
	share, layers := mostShare*q.upload/headroom/float64(max(s.Children+overHTTPS, 1)), 1
	for now >= q.until && layers < len(f.Ladder) && (f.Rate(layers+1) <= share || contested*f.Rate(layers) <= s.Tide) {
		layers++
	}
	return layers
}
