package seeder

import "layermesh/internal/core/stream"

// reservedCopies of the stream are kept for seeding, or half of a small upload.
// Each block then still has a few ways into the mesh, and arrivals get the rest.
const reservedCopies = 3

// Spare returns the part of an upload that strangers may use, which is all but seeding's reserve.
func Spare(upload float64, f stream.Format) float64 {
	return upload - min(reservedCopies*f.Rate(stream.MaxLayers), upload/2)
}
