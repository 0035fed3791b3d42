package peer

import "layermesh/internal/core/mesh"

// Meet gives a new peer a contact that its page had from a tracker. With [Sources.TakeOver], that is all of a head start.
func (s *Sources) Meet(now mesh.Time, tracker mesh.Addr, contact mesh.Addr) {
	s.peer.neighbours.Introduce(s.peer.forNeighbours(now), tracker, []mesh.Addr{contact})
}
