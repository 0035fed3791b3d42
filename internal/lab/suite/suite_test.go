//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// Each lane has one long job, and many short ones that come before it.
func TestEachJobRunsOnceOnItsLanesOwnCores(t *testing.T) {
	var jobs []job
	for _, k := range kinds {
		for i := range 40 {
			jobs = append(jobs, job{name: fmt.Sprint(k.name, i), lane: k, cost: cost{float64(1 + i), 1}})
		}
	}
	for _, count := range []int{1, 2, 12, 32} {
		bubble.Test(t, func(t *testing.T) {
			var cores []int
			for i := range count {
				cores = append(cores, 100+i)
			}
			var mu sync.Mutex
			running := map[string][]int{}
			results := runAll(jobs, cores, 1, func(j job, own []int) result {
				mu.Lock()
				for other, theirs := range running {
					if !strings.HasPrefix(other, j.lane.name) && slices.ContainsFunc(own, func(c int) bool { return slices.Contains(theirs, c) }) {
						t.Errorf("%s shares a core with %s", j.name, other)
					}
				}
				running[j.name] = own
				if len(running) > count || slices.Min(own) < 100 || slices.Max(own) >= 100+count {
					t.Errorf("on %d cores, %d jobs run, and %s has %v", count, len(running), j.name, own)
				}
				mu.Unlock()
				time.Sleep(time.Duration(j.cost.seconds) * time.Second)
				mu.Lock()
				defer mu.Unlock()
				delete(running, j.name)
				return result{job: j}
			})
			for _, j := range jobs {
				if !slices.ContainsFunc(results, func(r result) bool { return r.name == j.name }) {
					t.Errorf("on %d cores, %s did not run", count, j.name)
				}
			}
			if len(results) != len(jobs) || count == 1 && results[0].cost.seconds != 40 {
				t.Errorf("on %d cores, %d jobs ran, and %s ended first", count, len(results), results[0].name)
			}
		})
	}
}

func TestOnlyATestThatSaysSoAndExitsWellHasPassed(t *testing.T) {
	cores, err := ownCores()
	if err != nil {
		t.Fatal(err)
	}
	var results []result
	for name, script := range map[string]string{
		"passes":  `echo "--- PASS: TestIt (0.00s)"`,
		"skips":   `echo "--- SKIP: TestIt (0.00s)"`,
		"fails":   `echo "got 3, want 2" >&2; exit 1`,
		"races":   `echo "--- PASS: TestIt (0.00s)"; exit 66`,
		"is mute": `echo "--- PASS: TestItsNeighbour (0.00s)"`,
	} {
		results = append(results, execute(job{name: name, test: "TestIt", folder: t.TempDir(), command: []string{"sh", "-c", script}}, cores))
	}
	var out strings.Builder
	failed := report(&out, results)
	for _, want := range []string{"skipped: skips", "FAILED: fails", "got 3, want 2", "FAILED: races", "FAILED: is mute", "\n1 passed, 3 failed\n"} {
		if failed != 3 || !strings.Contains(out.String(), want) {
			t.Errorf("%d failed, and the report should say %q:\n%s", failed, want, &out)
		}
	}
}
