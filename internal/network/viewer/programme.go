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

// SetMostKbps replaces [peer.Config.MostKbps].
func (v *Viewer) SetMostKbps(kbps int) {
	v.loop.Do(func(mesh.Time) { v.peer.SetMostKbps(kbps) })
}
