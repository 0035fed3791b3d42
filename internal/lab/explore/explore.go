// Package explore looks for broken promises. Each seed draws its own audience,
// stream, network and faults; the simulator runs it; and the record must show
// that every promise held, and that the mesh recovered once all was healed.
package explore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/sim"
)

// Try runs one seed, on one core. The record is nil if the run did not finish.
// If that is because the context ended, the verdict means nothing.
func Try(ctx context.Context, seed int64, o emulate.Options) (_ *record.Record, v Verdict) {
	defer func() {
		if p := recover(); p != nil {
			v.Failures = []Failure{{Kind: Panicked, Detail: fmt.Sprintf("%v\n%s", p, debug.Stack())}}
		}
	}()
	r, err := sim.Run(ctx, Draw(seed), sim.Options{Options: o, Cores: 1})
	if err != nil {
		return nil, Verdict{Failures: []Failure{{Kind: OriginStopped, Detail: err.Error()}}}
	}
	return r.Record, Check(r.Record)
}

// Replay returns the command that runs a seed again, and keeps its record.
func Replay(seed int64) string {
	return fmt.Sprintf("layermesh explore --seed %d --out seed-%[1]d", seed)
}

// Summary is what a search found.
type Summary struct {
	Tried, Failed   int
	Excused, Queued int                // of those that did not fail: see [Verdict]
	Seeds           map[string][]int64 // that failed, each under the heading of its gravest failure
}

// Search tries count seeds from first on, so many at a time, until they are done
// or the context ends. It writes each failure as it is found.
func Search(ctx context.Context, first int64, count, cores int, w io.Writer) Summary {
	sum := Summary{Seeds: map[string][]int64{}}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(cores)
	for seed := first; seed-first < int64(count) && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			_, verdict := Try(ctx, seed, emulate.Options{})
			if ctx.Err() == nil {
				mu.Lock()
				defer mu.Unlock()
				sum.note(seed, verdict, w)
			}
			return nil
		})
	}
	_ = group.Wait()
	return sum
}

// tallyEvery is how many seeds pass between signs of life.
const tallyEvery = 200

func (s *Summary) note(seed int64, v Verdict, w io.Writer) {
	for _, f := range v.Failures {
		fmt.Fprintf(w, "seed %d: %s: %s\n", seed, f.Heading(), f.Detail)
	}
	switch {
	case len(v.Failures) > 0:
		heading := v.Failures[0].Heading()
		s.Failed, s.Seeds[heading] = s.Failed+1, append(s.Seeds[heading], seed)
		fmt.Fprintf(w, "    replay: %s\n", Replay(seed))
	case v.Excused:
		s.Excused++
	case v.Queued:
		s.Queued++
	}
	if s.Tried++; s.Tried%tallyEvery == 0 {
		fmt.Fprintf(w, "%d seeds so far\n", s.Tried)
	}
}

// namedSeeds is how many of a kind's seeds a summary lists.
const namedSeeds = 8

// String lists the failures by cause, commonest first.
func (s Summary) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d seeds: %d clean, %d with viewers queued in a tight mesh, %d that no system could have served, %d failed\n",
		s.Tried, s.Tried-s.Queued-s.Excused-s.Failed, s.Queued, s.Excused, s.Failed)
	commonest := func(a, b string) int { return cmp.Or(len(s.Seeds[b])-len(s.Seeds[a]), cmp.Compare(a, b)) }
	for _, kind := range slices.SortedFunc(maps.Keys(s.Seeds), commonest) {
		seeds := slices.Sorted(slices.Values(s.Seeds[kind]))
		fmt.Fprintf(&b, "%6d  %-48s first in seeds %v\n", len(seeds), kind, seeds[:min(len(seeds), namedSeeds)])
	}
	return b.String()
}
