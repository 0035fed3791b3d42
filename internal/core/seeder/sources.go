package seeder

// One laptop can be hundreds of children. So the children of a source that has too many
// count for only so much between them, in votes, in offers and in their shares of the
// uplink, and they are the first to make way. A carrier's NAT loses no place by this
// until another viewer wants one.

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
)

const (
	// No source counts for over one part in sourceDivisor, or an equal part if there are
	// fewer sources than that. It is less than the scarceShare that can call for a block.
	sourceDivisor = 16
	// But any may count for leastQuota children, as a household would.
	leastQuota = 4
)

// sources is how many children each source has.
type sources struct {
	held  map[mesh.Source]int // but for those that share theirs with nobody
	quota int                 // the most that one counts for
}

// weigh counts the children by source, and sets the weight of each.
func (s *sources) weigh(children []*serving.Child) {
	clear(s.held)
	var distinct []mesh.Source
	alone := 0
	for _, c := range children {
		if c.Source == 0 {
			alone++
		} else if s.held[c.Source]++; s.held[c.Source] == 1 {
			distinct = append(distinct, c.Source)
		}
	}
	parts := min(alone+len(distinct), sourceDivisor)
	// Cutting the largest makes the whole smaller, and so the part that each may have.
	for s.quota = len(children); s.quota > leastQuota; {
		whole := alone
		for _, source := range distinct {
			whole += min(s.held[source], s.quota)
		}
		if whole/parts >= s.quota {
			break
		}
		s.quota = whole / parts
	}
	s.quota = max(s.quota, leastQuota)
	for _, c := range children {
		c.Weight = float64(s.quota) / float64(max(s.held[c.Source], s.quota))
	}
}

// over reports whether a source has more children than it counts for.
func (s *sources) over(source mesh.Source) bool { return s.held[source] > s.quota }

// surplus returns the child that should make way for a newcomer from a source, if there
// is one: the last to come, of the source that has most, if that has over its part of the places.
func (s *sources) surplus(children []*serving.Child, newcomer mesh.Source) *serving.Child {
	c := slices.MaxFunc(children, func(a, b *serving.Child) int {
		return cmp.Or(s.held[a.Source]-s.held[b.Source], cmp.Compare(a.Since, b.Since))
	})
	if s.held[c.Source] <= max(len(children)/sourceDivisor, leastQuota, s.held[newcomer]+1) {
		return nil
	}
	return c
}
