//go:build linux

package main

import (
	"cmp"
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// kind is a kind of test, which has a lane of cores to itself.
type kind struct {
	name string
	// A test is given headroom times the cores that it has used on average, and no fewer than least.
	headroom, least float64
	nice            int
}

var (
	// Computation has no deadlines, so it fills its cores, and yields them to other work on the machine.
	computation = kind{name: "computation", headroom: 1, least: 1, nice: 19}
	// The others wait in real time, and need their cores in bursts.
	drivers  = kind{name: "drivers", headroom: 1.5, least: 0.25}
	browsers = kind{name: "browsers", headroom: 1.5, least: 1}

	kinds = []kind{computation, drivers, browsers}
)

// fewestToShare is the cores below which the lanes take turns, since a third of them would be too few for one test.
const fewestToShare = 12

// lane is a queue of jobs, and the cores that they have.
type lane struct {
	cores   []int
	waiting []job
	running int
	load    float64 // the cores that its running jobs were given
}

// ownCores returns those that this process may run on.
func ownCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// runAll runs each job once, and returns the results in the order of their ends. It may use a share of each core.
func runAll(jobs []job, cores []int, usable float64, execute func(job, []int) result) (results []result) {
	lanes := newLanes(jobs)
	share(lanes, cores, usable)
	ended := make(chan result)
	for len(results) < len(jobs) {
		handOver(lanes)
		for _, l := range lanes {
			for l.hasRoom(usable) {
				j, cores := l.take(), slices.Clone(l.cores)
				go func() { ended <- execute(j, cores) }()
			}
		}
		r := <-ended
		l := lanes[slices.Index(kinds, r.lane)]
		l.running--
		l.load -= r.need()
		results = append(results, r)
	}
	return results
}

// newLanes returns one for each kind, with the longest jobs first.
func newLanes(jobs []job) (lanes []*lane) {
	for _, k := range kinds {
		own := slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return j.lane != k })
		slices.SortStableFunc(own, func(a, b job) int { return cmp.Compare(b.cost.rank(), a.cost.rank()) })
		lanes = append(lanes, &lane{waiting: own})
	}
	return lanes
}

// share divides the cores so that the lanes should end together. The last lane with work gets what is left.
func share(lanes []*lane, cores []int, usable float64) {
	if float64(len(cores))*usable < fewestToShare {
		lanes[0].cores = cores
		return
	}
	var work float64
	for _, l := range lanes {
		work += l.work()
	}
	for _, l := range lanes {
		n := int(math.Round(float64(len(cores)) * min(l.work()/max(work, 1e-9), 1)))
		work -= l.work()
		l.cores, cores = slices.Clip(cores[:n]), cores[n:]
	}
	lanes[0].cores = append(lanes[0].cores, cores...)
}

// handOver gives the cores of a lane that has ended to the one with the most work waiting.
func handOver(lanes []*lane) {
	for _, l := range lanes {
		if l.running > 0 || len(l.waiting) > 0 || len(l.cores) == 0 {
			continue
		}
		heir := slices.MaxFunc(lanes, func(a, b *lane) int { return cmp.Compare(a.work(), b.work()) })
		cores := l.cores
		l.cores = nil
		heir.cores = append(heir.cores, cores...)
	}
}

// work returns the core-seconds that its waiting jobs should take.
func (l *lane) work() (sum float64) {
	for _, j := range l.waiting {
		sum += j.need() * max(j.cost.seconds, brief)
	}
	return sum
}

// hasRoom reports whether the next job can start. One that needs more than the whole lane runs alone.
func (l *lane) hasRoom(usable float64) bool {
	if len(l.waiting) == 0 || len(l.cores) == 0 {
		return false
	}
	return l.running == 0 || l.load+l.waiting[0].need() <= float64(len(l.cores))*usable+1e-9
}

func (l *lane) take() job {
	j := l.waiting[0]
	l.waiting = l.waiting[1:]
	l.running++
	l.load += j.need()
	return j
}
