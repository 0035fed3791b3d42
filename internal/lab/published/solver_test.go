package published

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var testFormat = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}

// randomRound draws a round with up to so many sources and wants. Slots are
// scarce and rare blocks common, so that one choice often spoils another.
func randomRound(rng *rand.Rand, sources, wants int) *schedule.Round {
	r := &schedule.Round{Allowance: stream.MaxSegmentBytes, Format: testFormat, Rand: rng, Now: time.Hour}
	for i := range 1 + rng.IntN(sources) {
		upload := 40_000 * float64(1+rng.IntN(30))
		r.Sources = append(r.Sources, schedule.Source{
			Addr: mesh.FirstViewer + mesh.Addr(i), Slots: rng.IntN(4), Upload: upload, Share: upload / float64(1+rng.IntN(20)),
			RTT: time.Duration(20+rng.IntN(100)) * time.Millisecond, Wait: time.Duration(rng.IntN(500)) * time.Millisecond,
		})
	}
	for i := range 1 + rng.IntN(wants) {
		age, common := rng.Float64(), rng.Float64()
		w := schedule.Want{
			Ref: wire.Ref{Seq: uint32(i), Piece: 1}, Layer: rng.IntN(len(testFormat.Ladder)), Size: 5000 + rng.IntN(20_000),
			Age: age, Left: time.Duration((1 - age) * float64(testFormat.Delay)), Progress: rng.Float64(),
			Holders: 1 << rng.IntN(len(r.Sources)),
		}
		for s := range r.Sources {
			if rng.Float64() < common*common {
				w.Holders |= 1 << s
			}
		}
		w.Free = w.Holders
		r.Wants = append(r.Wants, w)
	}
	return r
}

// checkAsks fails the test if a round's asks break its rules.
func checkAsks(t *testing.T, r *schedule.Round) {
	t.Helper()
	free := map[wire.Ref]parents.Set{}
	for _, w := range r.Wants {
		free[w.Ref] = w.Free
	}
	for _, a := range r.Asks {
		if free[a.Ref]&(1<<a.Source) == 0 || r.Sources[a.Source].Slots < 0 {
			t.Fatalf("%+v repeats an ask, or its source lacks the block or a slot", a)
		}
		delete(free, a.Ref)
	}
}

func anyHolder(_ *schedule.Round, w *schedule.Want) parents.Set { return w.Free }

func size(w *schedule.Want) float64 { return float64(w.Size) }

// tryAll returns the greatest total size among all assignments.
func tryAll(wants []schedule.Want, sources []schedule.Source, limit int) float64 {
	if len(wants) == 0 || limit == 0 {
		return 0
	}
	most := tryAll(wants[1:], sources, limit)
	for i := range sources {
		if s := &sources[i]; wants[0].Free&(1<<i) != 0 && s.Slots > 0 {
			s.Slots--
			most = max(most, size(&wants[0])+tryAll(wants[1:], sources, limit-1))
			s.Slots++
		}
	}
	return most
}

func TestSolverMatchesTryingEverything(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var solver Solver
	for range 3000 {
		r, limit := randomRound(rng, 5, 9), rng.IntN(10)
		want := tryAll(r.Wants, r.Sources, limit)
		if got := solver.Solve(r, limit, anyHolder, size); got != want || len(r.Asks) > limit {
			t.Fatalf("got %v in %d asks, want %v in at most %d, for %+v", got, len(r.Asks), want, limit, r)
		}
		checkAsks(t, r)
	}
}
