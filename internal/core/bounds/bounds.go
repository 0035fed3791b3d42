// Package bounds turns several doubtful readings of a clock into one.
package bounds

import (
	"slices"
	"time"
)

// Interval says that a clock is ahead of the local one by at least Least, and at most Most.
type Interval struct{ Least, Most time.Duration }

// Clamp returns the nearest value to d that is within the interval.
func (i Interval) Clamp(d time.Duration) time.Duration { return max(min(d, i.Most), i.Least) }

// Agree returns the interval that most of the readings allow: half of them or more put the clock at Least
// or later, and over half put it at Most or earlier. So a minority cannot move it beyond the others' bounds.
// A tie goes to the later time, because a clock that nobody sets can stand still, but does not leap.
// There must be at least one reading.
func Agree(readings ...Interval) Interval {
	least, most := make([]time.Duration, len(readings)), make([]time.Duration, len(readings))
	for i, r := range readings {
		least[i], most[i] = r.Least, r.Most
	}
	slices.Sort(least)
	slices.Sort(most)
	return Interval{least[len(least)/2], most[len(most)/2]}
}
