package publish

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The timetable follows the encoder's clock but not its moods: players show a
// segment when it is due, so uneven due times would be an uneven picture.

// slew is how far the step between two due times may differ from a segment's
// length. At 0.2% it outruns any crystal's drift, and nobody can see it.
func slew(f stream.Format) time.Duration {
	return max((f.Segment / 500).Truncate(time.Millisecond), time.Millisecond)
}

// Patience is how late a segment may be and still keep its place, at the cost
// of its own time in the mesh. Any later, and the feed has dropped and returned.
func Patience(f stream.Format) time.Duration { return f.Delay / 4 }

// horizon is the latest due time that may be signed now. It bounds what every
// viewer must hold, and the numbers that a lost disk can have used.
func horizon(f stream.Format, now mesh.Time) mesh.Time { return now + f.Delay + f.Segment }

// follow returns the place after prev for a segment handed over at a time.
func follow(f stream.Format, prev Receipt, handed mesh.Time) Receipt {
	due := (handed + f.Delay).Truncate(time.Millisecond)
	if even := prev.Due + f.Segment; prev.Seq > 0 && due <= even+Patience(f) {
		due = min(max(due, even-slew(f)), even+slew(f))
	}
	return Receipt{prev.Seq + 1, due}
}

// began returns the latest that a broadcast can have begun, given a place in it and what its format says.
func began(f stream.Format, r Receipt) mesh.Time {
	if r.Seq == 0 {
		return f.Began
	}
	step := f.Segment - slew(f)
	latest := r.Due - min(time.Duration(r.Seq-1), stream.MaxAge/step)*step
	return min(cmp.Or(f.Began, latest), latest)
}

// ceiling returns the furthest that the broadcast can have got by now: no two segments are due closer
// together than follow allows. It is reckoned from the start, and not from the known place, which may have
// followed a pause. So it is the same whoever is the witness, and still holds once the numbers have jumped to it.
func ceiling(f stream.Format, known Receipt, now mesh.Time) Receipt {
	due := max(horizon(f, now).Truncate(time.Millisecond), known.Due)
	used := 1 + (due-began(f, known))/(f.Segment-slew(f))
	return Receipt{max(known.Seq, uint32(min(used, stream.MaxSeq))), due}
}
