package emulate

import (
	"slices"
	"sort"

	"layermesh/internal/core/mesh"
)

// agenda is what a node has arranged to do, in order.
type agenda []appointment

type appointment struct {
	at mesh.Time
	do func()
}

// at has something done at a time, after all that has been arranged for that time so far.
func (a *agenda) at(when mesh.Time, do func()) {
	i := sort.Search(len(*a), func(i int) bool { return (*a)[i].at > when })
	*a = slices.Insert(*a, i, appointment{when, do})
}

// keep does all that has fallen due.
func (a *agenda) keep(now mesh.Time) {
	for a.soonest() <= now {
		do := (*a)[0].do
		*a = slices.Delete(*a, 0, 1)
		do()
	}
}

func (a agenda) soonest() mesh.Time {
	if len(a) == 0 {
		return mesh.Never
	}
	return a[0].at
}
