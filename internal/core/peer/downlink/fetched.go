package downlink

import "layermesh/internal/core/mesh"

// Fetched counts an answer from a CDN or a relay. A driver hands that over whole, so its bytes may have come at any time since it was asked for.
func (d *Downlink) Fetched(now, asked mesh.Time, body []byte) {
	d.Arrived(now, mesh.Frame{Body: body})
	d.unjudged = 0
	if d.queue.passed(len(body)); d.limited() {
		d.test(asked, now, len(body))
	}
}

// passed counts bytes whose delay is not known.
func (q *queue) passed(bytes int) { q.bytes += bytes }
