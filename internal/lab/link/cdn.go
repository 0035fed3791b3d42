package link

// HTTPS shares a node's buckets with the mesh, on either wire. Its messages are carried elsewhere.

import "layermesh/internal/core/mesh"

// bulkQueue is how much of its uplink's buffer an origin's answers are taken to fill.
const bulkQueue = buffer / 2

// Upload charges the uplink for bytes that travel by HTTPS, and returns when they will have left.
// If there is no room for them it charges nothing, and returns when to try again.
func (l *Link) Upload(now mesh.Time, bytes int) (at mesh.Time, sent bool) {
	l.now = now
	l.wire.advance(now)
	depth := buffer
	if l.self == mesh.Origin {
		depth = bulkQueue
	}
	if l.up.refill(now); l.up.free > now+depth {
		at = l.up.free - depth
	} else {
		l.up.charge(HTTPS, int32(bytes), 0)
		at, sent = max(l.up.free, now), true
	}
	l.settle()
	return at, sent
}

// Download charges the downlink likewise, and returns when the bytes will have come, unless they would wait too long.
func (l *Link) Download(now mesh.Time, bytes int) (at mesh.Time, ok bool) {
	if l.down.free > now+maxWait {
		return 0, false
	}
	l.down.spend(now, bytes)
	return max(l.down.free, now), true
}
