package fallback

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// silence is two of a parent's heartbeats. It is also longer than most newcomers take to
	// find a first parent, and short enough to leave the others a picture in under 5 s.
	silence = 1600 * time.Millisecond
	// A viewer leaves its relay once it has had enoughParents for trial. That is the usual
	// delay, so it has seen a whole buffer go by with them.
	enoughParents = 2
	trial         = 8 * time.Second
)

// parents tells from the adverts that come over WebRTC whether a viewer is in the mesh.
type parents struct {
	heard  map[mesh.Addr]mesh.Time // lately
	joined mesh.Time
	scarce mesh.Time // when there were last too few
}

func newParents(now mesh.Time) parents {
	return parents{heard: map[mesh.Addr]mesh.Time{}, joined: now, scarce: now}
}

func (p *parents) hear(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if piggyback, rest := wire.SplitPiggyback(f); wire.KindOf(piggyback) == wire.KindAdvert || wire.KindOf(rest) == wire.KindAdvert {
		p.heard[from] = now
	}
}

func (p *parents) review(now mesh.Time) {
	maps.DeleteFunc(p.heard, func(_ mesh.Addr, at mesh.Time) bool { return now-at > silence })
	if len(p.heard) < enoughParents {
		p.scarce = now
	}
}

func (p *parents) none() bool { return len(p.heard) == 0 }

// missing reports whether there are none, though there has been time to find some.
func (p *parents) missing(now mesh.Time) bool { return p.none() && now-p.joined > silence }

func (p *parents) settled(now mesh.Time) bool { return now-p.scarce >= trial }
