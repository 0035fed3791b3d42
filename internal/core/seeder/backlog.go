package seeder

// After an outage several bases must leave at once. No child's word can bring that about, so they can be put first without helping liars.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// While a base that was held back is not yet due, every upper block counts as having heldCopies more.
	heldCopies = 8
	// An origin that has swampedBy of first copies to send is swamped. Were it to repeat the oldest base until that
	// was due, each later one would leave as late, and none would have time to spread.
	swampedBy = 400 * time.Millisecond
)

// backlog is how far seeding is behind, in one round of offers.
type backlog struct {
	held   bool          // some segment that was held back is not yet due
	unsent time.Duration // of the upload, for the blocks of the base that children need and that have never left, but for the newest segment's
}

func (b backlog) swamped() bool { return b.unsent > swampedBy }

func (s *Seeder) backlogAt(now mesh.Time) (b backlog) {
	for i := range s.seeds {
		sd := &s.seeds[i]
		b.held = b.held || sd.held(now)
		for piece := range sd.blocks(1).All() {
			if i < len(s.seeds)-1 && sd.Copies(piece) == 0 && sd.block[piece].needy > 0 {
				b.unsent += time.Duration(float64(sd.Len(piece)) / s.line.upload * float64(time.Second))
			}
		}
	}
	return b
}

// held reports whether the segment should have spread by the time that it was first offered.
func (sd *seed) held(now mesh.Time) bool {
	return float64(sd.due-sd.first(now)) < (1-ripeAge)*float64(sd.Format.Delay)
}
