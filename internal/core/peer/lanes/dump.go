package lanes

import (
	"fmt"
	"layermesh/internal/core/mesh"
)

func (r *Router) Measured(k int) float64 { return r.lanes[k].age }
func (r *Router) ParentOf(k int) mesh.Addr {
	if r.lanes[k].parent < 0 {
		return 0
	}
	return r.parents.At(r.lanes[k].parent).Addr()
}

// Dump is scaffolding.
func (r *Router) Dump() (s string) {
	for k := range r.stripes {
		l := &r.lanes[k]
		s += fmt.Sprintf(" [p%d %.2f/%.2f f%d", l.parent, l.reckoned, l.age, r.feeds(k))
		if l.parent >= 0 && r.parents.At(l.parent).IsOrigin() {
			s += " O"
		}
		s += "]"
	}
	for i := range r.parents.All() {
		s += fmt.Sprintf(" %d:r%d/%.2f", i, r.links[i].grant.Room, r.links[i].lag)
	}
	return s
}
