package ledger

import (
	"errors"
	"fmt"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// In a sliced stream each segment is one of a CDN's files. A file that is not signed costs viewers nothing but a request to that CDN.

// ErrLeftOut refuses such a file. The encoder drops it, and goes on.
var ErrLeftOut = errors.New("this file is left to the CDN")

// coversFile reports whether another encoder has had a file signed, or has gone past it.
func (s *state) coversFile(f stream.Format, name []byte, other turn) bool {
	signed := slices.ContainsFunc(s.Recent, func(r record) bool {
		return stream.FileName(r.Extras) == stream.FileName(name) && r.Due > other.Handed-furthestApart // a packager that starts again uses the same names
	})
	return signed || other.Handed < s.Turn.Handed-f.Segment/2
}

// crowds refuses a file that would be due over half a segment later than it need be. Due times are even, so each extra cut
// in the stream, as before an advert, would otherwise add to the delay for good.
func crowds(f stream.Format, due, natural mesh.Time) error {
	if f.Sliced && due > natural+f.Segment/2 {
		return fmt.Errorf("%w: it came too soon after the last", ErrLeftOut)
	}
	return nil
}
