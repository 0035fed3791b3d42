package peer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// videoShare is the part of a download that is left after headers and adverts.
const videoShare = 0.9

// forCensus returns what the origin needs of the viewer to size the ladder.
func (p *Peer) forCensus() wire.Means {
	m := wire.Means{Supply: p.tide.Supply(), Tide: p.tide.Level(), Most: videoShare * p.downlink.Rate()}
	if chosen := float64(p.cfg.MostKbps) * mesh.Kbps; chosen > 0 && (m.Most == 0 || chosen < m.Most) {
		m.Most = chosen
	}
	return m
}
