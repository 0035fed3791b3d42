package serving

import "layermesh/internal/core/mesh"

// placedFirst returns the request to serve, given the most valuable. One on standby gives
// way to any other for the base, so a viewer without a place gets only what those with one leave.
func placedFirst(now mesh.Time, queue []request, best int) int {
	if !queue[best].standby {
		return best
	}
	for i := range queue {
		r, b := &queue[i], &queue[best]
		if !r.standby && r.child.ready <= now && r.held() && r.slot.LayerOf(r.Piece) == 0 && (b.standby || r.worth() > b.worth()) {
			best = i
		}
	}
	return best
}
