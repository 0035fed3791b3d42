package published

import (
	"math/rand/v2"
	"slices"
	"testing"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// grader is the default scheduler, with each of its rounds also solved exactly.
// Both are scored by the default's own priorities: this grades the matching,
// and says nothing of whether those priorities are wise.
type grader struct {
	solver          Solver
	rng             *rand.Rand
	got, best       float64
	rounds, perfect int
}

func newGrader() *grader { return &grader{rng: rand.New(rand.NewPCG(2, 2))} }

func (g *grader) Schedule(r *schedule.Round) {
	exact := g.unsolved(r, r.Wants)
	worth := map[wire.Ref]float64{}
	for i := range r.Wants {
		// A manifest's top priority would swamp the blocks that the contest is about.
		if w := &r.Wants[i]; w.Piece != stream.ManifestPiece {
			worth[w.Ref] = float64(schedule.Greedy{}.Priority(r, w))
		}
	}

	schedule.Greedy{}.Schedule(r)
	for i := range r.Sources { // the solver may have the extra slot that a rescue was given
		if s := &exact.Sources[i]; s.Slots >= 0 && r.Sources[i].Slots < 0 {
			s.Slots++
		}
	}
	got, blocks := 0.0, 0
	for _, a := range r.Asks {
		if a.Piece != stream.ManifestPiece {
			got, blocks = got+worth[a.Ref], blocks+1
		}
	}
	// Bytes do not fit a flow, so a full download counts as so many blocks.
	if r.Allowance > 0 {
		blocks = len(r.Wants)
	}
	best := g.solver.Solve(exact, blocks, g.acceptable, func(w *schedule.Want) float64 { return worth[w.Ref] })
	if best > 0 {
		g.got, g.best, g.rounds = g.got+got, g.best+best, g.rounds+1
		if got >= best {
			g.perfect++
		}
	}
}

// unsolved returns a copy of a round's sources, with the given wants and no asks.
func (g *grader) unsolved(r *schedule.Round, wants []schedule.Want) *schedule.Round {
	return &schedule.Round{Wants: slices.Clone(wants), Sources: slices.Clone(r.Sources), Allowance: r.Allowance, Speed: r.Speed, Format: r.Format, Rand: g.rng}
}

// acceptable returns the sources that could send a block in time. It leaves out the origin where the
// default spares it on purpose, even with no other block and no other source. No viewer is left out.
func (g *grader) acceptable(r *schedule.Round, w *schedule.Want) parents.Set {
	set := usable(r, w)
	for i, s := range r.Sources {
		only := *w
		if only.Free = set & (1 << i); only.Free == 0 || !s.Origin {
			continue
		}
		alone := g.unsolved(r, []schedule.Want{only})
		if (schedule.Greedy{}).Schedule(alone); len(alone.Asks) == 0 {
			set &^= only.Free
		}
	}
	return set
}

func (g *grader) require(t *testing.T, floor float64) {
	t.Helper()
	ratio := g.got / g.best
	t.Logf("greedy reaches %.4f of the optimum over %d rounds, and all of it in %.1f%%", ratio, g.rounds, 100*float64(g.perfect)/float64(g.rounds))
	if !(ratio >= floor && ratio <= 1) {
		t.Errorf("want from %v to 1", floor)
	}
}

func TestGreedyIsNearlyOptimalOnRandomRounds(t *testing.T) {
	g, rng := newGrader(), rand.New(rand.NewPCG(3, 3))
	for range 5000 {
		g.Schedule(randomRound(rng, 17, 40))
	}
	g.require(t, 0.99)
}

func TestGreedyIsNearlyOptimalOnSimulatedRounds(t *testing.T) {
	g := newGrader()
	simulate(t, func(cfg *peer.Config) { cfg.Scheduler = g })
	g.require(t, 0.99)
}
