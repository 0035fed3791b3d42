package serving

// placedFirst returns the request to serve, given the most valuable. One on standby gives
// way to any other for the base, so a viewer without a place gets only what those with one leave.
func placedFirst(queue []request, best int) int {
	if !queue[best].standby {
		return best
	}
	for i := range queue {
		r, b := &queue[i], &queue[best]
		if !r.standby && r.held() && r.slot.LayerOf(r.Piece) == 0 && (b.standby || r.worth() > b.worth()) {
			best = i
		}
	}
	return best
}
