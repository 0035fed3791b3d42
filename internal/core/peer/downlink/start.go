package downlink

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A narrow link that is asked for a whole base at once drops most of it, on every connection, and the repairs then drop each other
// for many seconds. So a newcomer asks only for as much as its link has shown that it passes, until the link has had time to be measured.
const (
	// A block of the base is about blockSeconds of it, and leastBlock bytes at least.
	blockSeconds = 0.09
	leastBlock   = 4 * stream.PacketLen
	// The window begins at two blocks, and grows by one with each that meets no queue. Any other leaves startKept of that growth.
	startKept = 0.7
	// That ends startSpell after the first block.
	startSpell = 3 * time.Second
)

// start is a newcomer's window.
type start struct {
	grown float64   // blocks
	ends  mesh.Time // or 0, until a block has come
}

// answered takes the time by which a block was held up on the way down.
func (s *start) answered(now mesh.Time, delay time.Duration) {
	if s.ends = cmp.Or(s.ends, now+startSpell); delay < surelyQueued {
		s.grown++
	} else {
		s.grown *= startKept
	}
}

// window returns the bytes that may be awaited. The last block asked for overshoots it.
func (s *start) window(now mesh.Time, f stream.Format) float64 {
	if s.ends != 0 && now > s.ends {
		return boundless
	}
	return (1.5 + s.grown) * max(blockSeconds*f.Rate(1), leastBlock)
}
