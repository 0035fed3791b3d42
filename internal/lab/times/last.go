package times

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// newFor is how long a viewer counts as a newcomer, in milliseconds.
const newFor = 10_000

// trait is something that might explain why a viewer was late with a segment that was made at some time.
type trait struct {
	name string
	has  func(v *record.Viewer, handedMs float64) bool
}

func traitsOf(plan *scenario.Plan, viewers []*record.Viewer) []trait {
	rtt := func(v *record.Viewer) float64 { return plan.Audience[v.ID].RTT.Seconds() }
	worstTenth := func(name string, badness func(*record.Viewer) float64) trait {
		var all []float64
		for _, v := range viewers {
			all = append(all, badness(v))
		}
		edge := at(all)[1]
		return trait{name, func(v *record.Viewer, _ float64) bool { return badness(v) > edge }}
	}
	traits := []trait{
		{"came under 10 s before it was made, or after", func(v *record.Viewer, handedMs float64) bool { return v.JoinedMs > handedMs-newFor }},
		worstTenth("the slowest tenth of downloads", func(v *record.Viewer) float64 { return -v.Rates[0].DownloadKbps() }),
		worstTenth("the slowest tenth of uploads", func(v *record.Viewer) float64 { return -v.Rates[0].UploadKbps() }),
		worstTenth("the longest tenth of round trips", rtt),
	}
	classes := map[string]bool{}
	for _, v := range viewers {
		classes[v.Class] = true
	}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		traits = append(traits, trait{class, func(v *record.Viewer, _ float64) bool { return v.Class == class }})
	}
	return traits
}

// printLast sets the share of all viewers who have each trait beside that of the last hundredth to have each segment.
func printLast(w io.Writer, r *record.Record, plan *scenario.Plan, viewers []*record.Viewer, readings map[uint32][]reading) {
	if len(readings) == 0 {
		return
	}
	traits := traitsOf(plan, viewers)
	var groups [3]struct {
		size int
		with []int
	}
	count := func(group int, some []reading, handedMs float64) {
		g := &groups[group]
		if g.size += len(some); g.with == nil {
			g.with = make([]int, len(traits))
		}
		for _, x := range some {
			for i, t := range traits {
				if t.has(x.viewer, handedMs) {
					g.with[i]++
				}
			}
		}
	}
	for _, s := range r.Segments {
		all := readings[s.Seq]
		last := all[len(all)*99/100:]
		count(0, all, s.HandedMs)
		slices.SortStableFunc(all, func(a, b reading) int { return cmp.Compare(a.base, b.base) })
		count(1, last, s.HandedMs)
		slices.SortStableFunc(all, func(a, b reading) int { return cmp.Compare(a.played, b.played) })
		count(2, last, s.HandedMs)
	}
	fmt.Fprintln(w, "\nshare who are\tof all\tof the last 1% with the base\twith all that they play")
	for i, t := range traits {
		fmt.Fprint(w, t.name)
		for _, g := range groups {
			fmt.Fprintf(w, "\t%.3f", float64(g.with[i])/float64(max(g.size, 1)))
		}
		fmt.Fprintln(w)
	}
}
