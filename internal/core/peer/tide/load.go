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
	// No more than mostHops of the delay is allowed for that, or the last blocks would have no time left for a second try.
	mostHops = 0.2
	// Each part of the delay by which they are older takes lateCost off that. Younger blocks add as
	// much, up to mostEarly, since a mesh with no backlog leaves its slow uplinks idle.
	lateCost  = 0.3
	mostEarly = 0.03
	// A mesh that is far behind must also catch up, which takes alarmCost of the square.
	alarmCost = 3
	// A cut takes half a delay to show, and a deep one would leave upload idle by then. So
	// the part falls at once only to suddenUse, and then by useStep in each round.
	suddenUse = 0.92
	useStep   = 0.005
	// Parents can barely send a rate if their shares are within a factor of barely of it.
	barely = 1.2
)

// use returns the part of the supply to aim for, given how old the blocks are that are being asked for.
func use(lateness float64, f stream.Format) float64 {
	over := overdue(lateness, f)
	return fullUse + min(-K("LC", lateCost)*over, mostEarly) - K("AC", alarmCost)*max(over, 0)*over
}

func overdue(lateness float64, f stream.Format) float64 {
	return lateness - comfortable - (1-comfortable)*min(hopSeconds/f.Delay.Seconds(), mostHops)
}

// Reserved is, for each layer, the parents whose upload the layers above it need. Mostly there are none.
type Reserved [stream.MaxLayers]parents.Set

// reserved finds them. The parents that aim for an upper layer are reserved if they can barely send what the viewer wants
// from that layer up. They are spared each lower layer that several other parents can send instead.
func reserved(t *parents.Table, serving parents.Set, f stream.Format, aim int) (r Reserved) {
	var holders Reserved
	for i := range serving.All() {
		for layer := range t.At(i).Report().Aim {
			holders[layer] |= parents.Only(i)
		}
	}
	for upper := aim - 1; upper > 0; upper-- {
		if shares, _ := t.Load(holders[upper]); shares > barely*(f.Rate(aim)-f.Rate(upper)) {
			continue
		}
		for layer := range upper {
			others := holders[layer] &^ holders[upper]
			if shares, _ := t.Load(others); others.Len() >= parents.Few && barely*shares > f.Rate(layer+1) {
				r[layer] = holders[upper]
			}
		}
	}
	return r
}
