package viewer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/programme"
)

// Showing returns what the signed programme says is on. It is empty until the viewer has that, and the origin's time.
func (v *Viewer) Showing() (s programme.Showing) {
	v.loop.Do(func(now mesh.Time) {
		if clock := v.endpoint.Clock; clock.Known() {
			s = v.bill.Showing(clock.Latest(now), v.peer.Stats().Reason == status.Paused)
		}
	})
	return s
}

// Matches returns those of the signed programme: the last to end, any that is live, and the next.
func (v *Viewer) Matches() (all []programme.Match) {
	v.loop.Do(func(mesh.Time) { all = v.bill.Matches })
	return all
}

// Aired returns the number of the last segment if the broadcast is off air, by the origin's signed word, and otherwise 0.
func (v *Viewer) Aired() (seq uint32) {
	v.loop.Do(func(mesh.Time) {
		if v.peer.Stats().Reason == status.Paused {
			seq = v.pausedAfter
		}
	})
	return seq
}

// SetMostKbps replaces [peer.Config.MostKbps].
func (v *Viewer) SetMostKbps(kbps int) {
	v.loop.Do(func(mesh.Time) { v.peer.SetMostKbps(kbps) })
}
