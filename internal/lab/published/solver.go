package published

import (
	"cmp"
	"slices"

	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
)

// Solver finds the asks of greatest total worth in a round. That is a min-cost flow:
//
//	start → source (its slots) → block that it holds (1) → viewer (1, costing −worth) → end (limit)
//
// It is solved by successive shortest paths. Only a block's last edge has a cost,
// so the shortest path is any that reaches the worthiest block that can still be
// reached, perhaps by moving blocks already chosen to other sources. No path ever
// drops a chosen block, and one that is out of reach stays so: hence a single
// pass in order of worth is exact. The zero value is ready to use.
type Solver struct {
	blocks []block
	spare  []int // each source's slots
}

type block struct {
	*schedule.Want
	worth   float64
	sources parents.Set // those that could send it
	source  int         // the one chosen, or -1
}

// Solve asks for at most limit of a round's wants, each of one of the sources
// given for it, and returns their total worth. No worth may be negative.
func (s *Solver) Solve(r *schedule.Round, limit int, sources func(*schedule.Round, *schedule.Want) parents.Set, worth func(*schedule.Want) float64) (total float64) {
	s.blocks, s.spare = s.blocks[:0], s.spare[:0]
	for i := range r.Wants {
		w := &r.Wants[i]
		s.blocks = append(s.blocks, block{w, worth(w), sources(r, w), -1})
	}
	for _, source := range r.Sources {
		s.spare = append(s.spare, source.Slots)
	}
	slices.SortFunc(s.blocks, func(a, b block) int { return cmp.Compare(b.worth, a.worth) })

	var full parents.Set // sources from which no path leads to a spare slot
	for i := 0; i < len(s.blocks) && limit > 0; i++ {
		if visited := full; s.place(&s.blocks[i], &visited) {
			limit--
		} else {
			full = visited
		}
	}
	for _, b := range s.blocks {
		if b.source >= 0 {
			r.Ask(b.Want, b.source, 0)
			total += b.worth
		}
	}
	return total
}

// place looks for an augmenting path: it gives a block to the roomiest of its
// sources not yet visited, or to one that can pass another block on.
func (s *Solver) place(b *block, visited *parents.Set) bool {
	options := b.sources &^ *visited
	*visited |= options
	roomiest, most := -1, 0
	for set := options; set != 0; set &= set - 1 {
		if i := set.First(); s.spare[i] > most {
			roomiest, most = i, s.spare[i]
		}
	}
	if roomiest >= 0 {
		b.source = roomiest
		s.spare[roomiest]--
		return true
	}
	for i := 0; i < len(s.blocks) && options != 0; i++ {
		other := &s.blocks[i]
		if source := other.source; source >= 0 && options&(1<<source) != 0 && s.place(other, visited) {
			b.source = source
			return true
		}
	}
	return false
}
