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

func TestEachJobRunsOnceInItsTurnWithTheCoresThatItNeeds(t *testing.T) {
	var jobs []job
	for _, k := range slices.Backward(kinds) {
		for i := range 40 {
			jobs = append(jobs, job{name: fmt.Sprint(k.name, i), kind: k, cost: cost{float64(1 + i), 1}})
		}
	}
	for _, cores := range []float64{1, 2, 12, 32} {
		bubble.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var load float64
			began := map[string]time.Time{}
			results := runAll(jobs, cores, func(j job) result {
				mu.Lock()
				if load > 0 && load+j.need() > cores {
					t.Errorf("%s needs %v of %v cores, and began with %v taken", j.name, j.need(), cores, load)
				}
				load += j.need()
				began[j.name] = time.Now()
				mu.Unlock()
				time.Sleep(time.Duration(j.cost.seconds) * time.Second)
				mu.Lock()
				defer mu.Unlock()
				load -= j.need()
				return result{job: j}
			})
			if len(began) != len(jobs) || len(results) != len(jobs) {
				t.Errorf("on %v cores, %d of %d jobs began, and %d ended", cores, len(began), len(jobs), len(results))
			}
			order := []string{"computation39", "computation0", "drivers39", "drivers0", "browsers39", "browsers0"}
			if !slices.IsSortedFunc(order, func(a, b string) int { return began[a].Compare(began[b]) }) {
				t.Errorf("on %v cores, these did not begin in order: %v", cores, order)
			}
		})
	}
}

func TestOnlyATestThatSaysSoAndExitsWellHasPassed(t *testing.T) {
	var results []result
	for name, script := range map[string]string{
		"passes":  `echo "--- PASS: TestIt (0.00s)"`,
		"skips":   `echo "--- SKIP: TestIt (0.00s)"`,
		"fails":   `echo "got 3, want 2" >&2; exit 1`,
		"races":   `echo "--- PASS: TestIt (0.00s)"; exit 66`,
		"is mute": `echo "--- PASS: TestItsNeighbour (0.00s)"`,
	} {
		results = append(results, execute(job{name: name, test: "TestIt", folder: t.TempDir(), command: []string{"sh", "-c", script}}))
	}
	var out strings.Builder
	failed := report(&out, results)
	for _, want := range []string{"skipped: skips", "FAILED: fails", "got 3, want 2", "FAILED: races", "FAILED: is mute", "\n1 passed, 3 failed\n"} {
		if failed != 3 || !strings.Contains(out.String(), want) {
			t.Errorf("%d failed, and the report should say %q:\n%s", failed, want, &out)
		}
	}
}
