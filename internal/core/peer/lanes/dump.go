package lanes

import "fmt"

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
