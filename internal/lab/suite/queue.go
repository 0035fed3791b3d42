//go:build linux

package main

import (
	"cmp"
	"slices"
)

// kind is a kind of test.
type kind struct {
	name string
	// A test is given headroom times the cores that it has used on average, and no fewer than least.
	headroom, least float64
	nice            int
}

var (
	// Computation has no deadlines, so it fills its cores, and yields them to other work on the machine.
	computation = kind{name: "computation", headroom: 1, least: 1, nice: 19}
	// The others wait in real time, and need their cores in bursts. A browser takes several to start, or to compile the page.
	drivers  = kind{name: "drivers", headroom: 2, least: 0.5}
	browsers = kind{name: "browsers", headroom: 4, least: 3}

	// The kinds run in this order. A virtual machine loses most time to its host while all its cores are busy,
	// so even computation on other cores makes a browser miss its deadlines.
	kinds = []kind{computation, drivers, browsers}
)

// runAll runs each job once, kind by kind and the longest first, and returns the results in the order of their ends.
// A job that needs more than all the cores runs alone.
func runAll(jobs []job, cores float64, execute func(job) result) (results []result) {
	waiting := slices.SortedStableFunc(slices.Values(jobs), func(a, b job) int {
		byKind := cmp.Compare(slices.Index(kinds, a.kind), slices.Index(kinds, b.kind))
		return cmp.Or(byKind, cmp.Compare(b.cost.rank(), a.cost.rank()))
	})
	ended := make(chan result)
	running, load := 0, 0.0
	for len(results) < len(jobs) {
		for len(waiting) > 0 && (running == 0 || load+waiting[0].need() <= cores+1e-9) {
			j := waiting[0]
			waiting = waiting[1:]
			running++
			load += j.need()
			go func() { ended <- execute(j) }()
		}
		r := <-ended
		running--
		load -= r.need()
		results = append(results, r)
	}
	return results
}
