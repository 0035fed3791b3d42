package seeder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// reservedCopies of the stream are kept for seeding, or half of a small upload.
// Each block then still has a few ways into the mesh, and arrivals get the rest.
const reservedCopies = 3

// A child that makes up a whole delay in half of one takes backlogCopies of the stream. It has no use for more.
const backlogCopies = 3

// Spare returns the part of an upload that strangers may use, which is all but seeding's reserve.
func Spare(upload float64, f stream.Format) float64 {
	return upload - min(reservedCopies*f.Rate(stream.MaxLayers), upload/2)
}

// Spare is like the function, but keeps up to half of any upload for half a delay after an outage. Several segments
// must leave at once then, just as the whole audience comes to ask the tracker what has happened. It keeps more while seeding is behind.
func (s *Seeder) Spare(now mesh.Time, upload float64, f stream.Format) float64 {
	if s.behind(now) {
		return leastSpare * upload
	}
	if now < s.catchUp {
		usable := backlogCopies * float64(len(s.server.Children())) * f.Rate(stream.MaxLayers)
		return min(max(upload/2, upload-usable), Spare(upload, f))
	}
	return Spare(upload, f)
}

// inBacklog reports whether a segment should have spread by now, and was held up. One that left on time is ripe for a moment before it is judged.
func (s *Seeder) inBacklog(now mesh.Time, sd *seed) bool {
	made := sd.due - s.cfg.Format.Delay
	return sd.ripe && !sd.spread && sd.first(now) > made+s.cfg.Format.Segment/2
}

// leastSpare is the part of the upload that strangers may use while seeding is behind.
const leastSpare = 0.2

// behind reports whether a base that children need has yet to leave once, though the next has been made and there are children enough to take it.
// A small origin's reserve is little more than the base and its children's upkeep, so it would never catch up.
func (s *Seeder) behind(now mesh.Time) bool {
	for i := 0; i < len(s.seeds)-1 && s.seeds[i].ripe && len(s.server.Children()) >= fewestAffordable; i++ {
		sd := &s.seeds[i]
		for piece := range sd.blocks(1).All() {
			if sd.Copies(piece) == 0 && sd.block[piece].needy > 0 {
				return true
			}
		}
	}
	return false
}
