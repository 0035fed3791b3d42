package viewer

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// beatReview is how often a peer that is not on the long beat is asked whether it may be.
const beatReview = 500 * time.Millisecond

// drummer puts a viewer on the long beat whenever its peer allows. Its stack then does all that is due in one wake-up.
type drummer struct {
	stack transport.Batcher
	loop  *node.Loop
	peer  *peer.Peer
	next  mesh.Time
}

// NextWake implements [node.Waker].
func (d *drummer) NextWake() mesh.Time { return d.next }

// Wake implements [node.Waker].
func (d *drummer) Wake(now mesh.Time) {
	if d.next = now + beatReview; d.peer.Leisured(now) {
		d.stack.Batch(d.beat)
	}
}

// beat runs what is due, and returns the time to the next, or 0 if there is to be none.
func (d *drummer) beat() (period time.Duration) {
	d.loop.Beat(func(now mesh.Time) bool {
		on := d.peer.Leisured(now)
		d.peer.OnLongBeat(on)
		d.next = now + beatReview
		if on {
			period = d.peer.Beat(now)
		}
		return on
	})
	return period
}
