package lanes

import "layermesh/internal/core/mesh"

func (r *Router) Info(k int) (parent mesh.Addr, age, reckoned float64) {
	if !r.Active() || r.lanes[k].parent < 0 {
		return 0, 0, 0
	}
	return r.parents.At(r.lanes[k].parent).Addr(), r.lanes[k].age, r.lanes[k].reckoned
}
