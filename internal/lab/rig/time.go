package rig

import (
	"cmp"
	"slices"
	"time"
)

// Await looks every so often until something holds, and reports whether it did within the limit.
func Await(limit, every time.Duration, holds func() bool) bool {
	for began := time.Now(); !holds(); time.Sleep(every) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

// A Step is something to do, so long after a start.
type Step struct {
	At time.Duration
	Do func()
}

// Perform does each in its turn. One that takes long delays those after it.
func Perform(began time.Time, steps []Step) {
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	for _, step := range steps {
		time.Sleep(time.Until(began.Add(step.At)))
		step.Do()
	}
}
