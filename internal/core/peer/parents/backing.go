package parents

// To say that the mesh is full costs nothing, and a viewer that believes it asks too little to find out.
// So that word is worth only what the parent has delivered.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// backingMemory is the time over which a parent's deliveries are remembered.
	backingMemory = 4 * time.Second
	// Honest parents' figures for the supply are never gloomFactor apart for long.
	gloomFactor = 2
	// Only word of under fullCover is ever set aside. That is where it queues a viewer, or holds it at the base.
	fullCover = 2
	// leastBacking is a part of the base. A viewer that is queued fetches too little for most of that to show anything.
	leastBacking = 0.5
)

// Gave notes the size of a block that it has delivered.
func (q *Parent) Gave(bytes int) { q.rate += float64(bytes) / backingMemory.Seconds() }

func (q *Parent) fade(keep float64) { q.rate *= keep }

// backing is the part of the share that it claims which it has lately delivered, in bytes a second.
func (q *Parent) backing() float64 { return min(q.rate, q.report.Share) }

// Weigh finds the parents who are outweighed, given the base's rate. It is to be called about twice a second.
// They say that there is far less supply than those do who deliver most, and leastBacking at least.
// So a boast is believed only while the viewer takes no more from the mesh than the boaster gives it.
func (t *Table) Weigh(now mesh.Time, base float64) {
	keep := math.Exp(-float64(now-t.weighed) / float64(backingMemory))
	var room [Max]*Parent
	voters, half := room[:0], 0.0
	for _, q := range t.Outside() {
		if q.fade(keep); q.report.Supply > 0 && !q.Queued() {
			voters, half = append(voters, q), half+q.backing()/2
		}
	}
	slices.SortFunc(voters, func(a, b *Parent) int { return cmp.Compare(b.report.Supply, a.report.Supply) })
	t.weighed, t.gloom, t.full = now, 0, fullCover*base
	least := leastBacking * base
	for _, q := range voters {
		if half, least = half-q.backing(), least-q.rate; half < 0 && least < 0 {
			t.gloom = min(q.report.Supply/gloomFactor, t.full)
			return
		}
	}
}

// Sanguine returns those who say that there is far more supply than the little that the viewer believes.
func (t *Table) Sanguine(believed float64) (set Set) {
	for i, q := range t.Outside() {
		if believed > 0 && believed < t.full && q.report.Supply > gloomFactor*believed && !q.Queued() && !q.Unreliable() {
			set |= Only(i)
		}
	}
	return set
}

// outweighed reports whether a parent's word is set aside.
func (t *Table) outweighed(q *Parent) bool { return q.report.Supply > 0 && q.report.Supply < t.gloom }
