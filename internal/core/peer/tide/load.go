package tide

// How much of the supply can be used: less while the mesh is behind, and
// less where some of it is in the hands of viewers who lack the upper layers.

import (
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/stream"
)

const (
	// Viewers should aim for fullUse of the supply while the blocks that they ask for are of a comfortable age.
	// That is a part of what is left of the delay after hopSeconds, which blocks take to spread in an idle mesh.
	fullUse     = 1.01
	comfortable = 0.53
	hopSeconds  = 0.6
	// Each part of the delay by which they are older takes lateCost off that. Younger blocks add as
	// much, up to mostEarly, since a mesh with no backlog leaves its slow uplinks idle.
	lateCost  = 0.3
	mostEarly = 0.03
	// A mesh that is far behind must also catch up, which takes alarmCost of the square.
	alarmCost = 3
)

// use returns the part of the supply to aim for, given how old the blocks are that are being asked for.
func use(lateness float64, f stream.Format) float64 {
	over := lateness - comfortable - (1-comfortable)*min(hopSeconds/f.Delay.Seconds(), 1)
	return fullUse + min(-lateCost*over, mostEarly) - alarmCost*max(over, 0)*over
}

// Carriers is some parents that hold only the lower layers, and have enough upload to send the viewer all of those.
// Whatever else sends them wastes upload that only the upper layers can use. Mostly there are none.
type Carriers struct {
	Parents parents.Set
	Layers  int
}

// carriers finds the most layers of which that is true, among the parents that are capped.
func carriers(t *parents.Table, capped parents.Set, f stream.Format) Carriers {
	for layers := len(f.Ladder) - 1; layers > 0 && capped != 0; layers-- {
		for i := range capped.All() {
			if t.At(i).Report().Aim > layers {
				capped &^= parents.Only(i)
			}
		}
		if shares, _ := t.Load(capped); shares > f.Rate(layers) && holders(t, capped, layers) >= parents.Few {
			return Carriers{capped, layers}
		}
	}
	return Carriers{}
}

// holders counts those of some parents that aim for so many layers.
func holders(t *parents.Table, set parents.Set, layers int) (n int) {
	for i := range set.All() {
		if t.At(i).Report().Aim >= layers {
			n++
		}
	}
	return n
}
