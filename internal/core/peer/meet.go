package peer

import "layermesh/internal/core/mesh"

// Meet gives a new peer a contact that its driver already has from a tracker.
func (p *Peer) Meet(now mesh.Time, tracker mesh.Addr, contact mesh.Addr) {
	p.neighbours.Introduce(p.forNeighbours(now), tracker, []mesh.Addr{contact})
}
