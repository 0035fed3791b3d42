package peer

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Many a newcomer takes its first rush of blocks for a narrow download. It knows better after misjudging.
const misjudging = 25 * time.Second

// forCensus returns what the origin needs of the viewer to size the ladder.
func (p *Peer) forCensus(now mesh.Time) wire.Means {
	var m wire.Means
	if !p.site.Follows() { // or it hardly knows, and its lead speaks for it
		m.Supply, m.Tide = p.tide.Supply(), p.tide.Level()
	}
	if now-p.joined > misjudging {
		m.Most = p.downlink.Bar()
	}
	if chosen := float64(p.cfg.MostKbps) * mesh.Kbps; chosen > 0 && (m.Most == 0 || chosen < m.Most) {
		m.Most = chosen
	}
	return m
}
