package neighbours

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// jettisonTime is how long a connection takes to go, if it is ended with video queued. Until then a dial
// would revive it, or be lost among its packets.
const jettisonTime = time.Second

// Jettison ends the connections with all children, even those that are parents too, and has those dialled afresh.
// A connection sends what it has been handed until that arrives. When a fast uplink falls, that is a minute
// of its new rate, every request waits behind it, and nothing else can withdraw it.
func (m *Manager) Jettison(now mesh.Time) {
	for _, c := range slices.Backward(m.cfg.Server.Children()) {
		m.book.forgetVia(c.Addr)
		if q := m.cfg.Parents.Find(c.Addr); q != nil && q.Proven() {
			m.book.suppliers.add(contact{c.Addr, m.cfg.NextTracker(now, 0)})
		}
		m.links.hangUp(now, c.Addr, Choked)
	}
	m.dialer.hold(now + jettisonTime)
}
