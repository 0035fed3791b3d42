package tide
import ("layermesh/internal/core/serving";"layermesh/internal/core/mesh")
var xT = serving.X("TRACE",0)
var xA = serving.X("A",0)
func (e *Estimator) scarce(now mesh.Time, aim int) bool {
	all, holders := 0, 0
	for i := range e.parents.Serving(now).All() {
		if q := e.parents.At(i); !q.IsOrigin() {
			if all++; q.Report().Aim >= aim { holders++ }
		}
	}
	return all >= 4 && 2*holders < all
}
