package seeder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// reservedCopies of the stream are kept for seeding, or half of a small upload.
// Each block then still has a few ways into the mesh, and arrivals get the rest.
const reservedCopies = 3

// Spare returns the part of an upload that strangers may use, which is all but seeding's reserve.
func Spare(upload float64, f stream.Format) float64 {
	return upload - min(reservedCopies*f.Rate(stream.MaxLayers), upload/2)
}

// Spare is like the function, but keeps half of any upload for half a delay after an outage. Several segments
// must leave at once then, just as the whole audience comes to ask the tracker what has happened. It keeps more while seeding is behind.
func (s *Seeder) Spare(now mesh.Time, upload float64, f stream.Format) float64 {
	// A small origin's reserve is little more than the base and its children's upkeep, so it would never catch up.
	if s.backlog.unsent > 0 && len(s.server.Children()) >= fewestAffordable {
		return leastSpare * upload
	}
	if now < s.catchUp {
		return upload / 2
	}
	return Spare(upload, f)
}

// leastSpare is the part of the upload that strangers may use while seeding is behind.
const leastSpare = 0.2
