package known

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"testing"
)

const (
	// seedVariable chooses the random sequences of the core's tests.
	seedVariable = "LAYERMESH_SEED"
	// allVariable makes each rate test run as many seeds as are on its record. `make test-rates` sets it.
	allVariable = "LAYERMESH_ALL_SEEDS"

	// falseAlarm is the greatest chance that a rate test fails although the rate has not changed.
	falseAlarm = 0.001
	// secondLook is how many times as many seeds are run once one of the first few has failed.
	secondLook = 10
)

// processes bounds the runs that go on at once, over all the tests of a package.
var processes = make(chan struct{}, runtime.GOMAXPROCS(0))

// Rate is the record of a test that fails on some seeds.
type Rate struct {
	Bug        string // its id in the known issues, if any seed failed
	Symptom    string // matches each message of an unlucky run; a run with any other message fails the test
	Failed, Of int    // on seeds 1 to Of, when the rate was measured
	Few        int    // the seeds that an ordinary `go test` begins with
}

// Holds runs the calling test on many seeds, each in a process of its own, and fails if it fails on
// more of them than chance explains. It reports whether it has done so, as [Bug] does:
//
//	if (known.Rate{Bug: "test-7", Symptom: `skipped 2 of`, Failed: 4, Of: 200, Few: 3}).Holds(t) {
//		return
//	}
//
// It runs Few seeds, and ten times as many if any of those fails. If LAYERMESH_SEED is set, it runs only
// that one. The test becomes parallel, and is skipped under the race detector.
func (r Rate) Holds(t *testing.T) bool {
	t.Helper()
	if os.Getenv(unmasked) != "" {
		return false
	}
	if RaceDetector {
		t.Skip("many runs of one goroutine are slow under the race detector, and show it nothing")
	}
	t.Parallel()
	if seed := os.Getenv(seedVariable); seed != "" {
		r.fails(t, seed)
		return true
	}
	runs, all := r.Few, os.Getenv(allVariable) != ""
	if all {
		runs = r.Of
	}
	failed := r.failures(t, 1, runs)
	if !all && len(failed) > 0 {
		runs *= secondLook
		failed = append(failed, r.failures(t, r.Few+1, runs)...)
	}
	t.Logf("%d of %d seeds fail, and %d of %d did; up to %d may: %v", len(failed), runs, r.Failed, r.Of, r.limit(runs), failed)
	if len(failed) > r.limit(runs) {
		t.Errorf("the fault has become more common; to see a run, set %s=1 and %s", unmasked, seedVariable)
	}
	if r.gone(len(failed), runs) {
		reportGone(t, r.Bug)
	}
	return true
}

// gone reports whether so many runs without a failure are more than luck.
func (r Rate) gone(failed, runs int) bool {
	return failed == 0 && r.Failed > 0 && runs >= r.Of && r.chance(0, runs) < falseAlarm
}

// failures returns the seeds from first to last on which the test fails.
func (r Rate) failures(t *testing.T, first, last int) (seeds []int) {
	failed := make([]bool, last+1)
	var runs sync.WaitGroup
	for seed := first; seed <= last; seed++ {
		runs.Go(func() { failed[seed] = r.fails(t, fmt.Sprint(seed)) })
	}
	runs.Wait()
	for seed, did := range failed {
		if did {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

func (r Rate) fails(t *testing.T, seed string) bool {
	processes <- struct{}{}
	defer func() { <-processes }()
	out, ended := rerun(t.Name(), seedVariable+"="+seed, "GOMAXPROCS=1")
	if ended != nil && !r.excuses(out, ended) {
		t.Errorf("seed %s fails, and not only with %#q: %v\n%s", seed, r.Symptom, ended, indent(out))
	}
	return ended != nil
}

// excuses reports whether a failed run showed the symptom and nothing else.
func (r Rate) excuses(out string, ended error) bool {
	var exit *exec.ExitError
	return r.Symptom != "" && errors.As(ended, &exit) && onlySays(out, regexp.MustCompile(r.Symptom))
}

// limit returns the most runs that may fail: more do so with a chance of at most falseAlarm.
func (r Rate) limit(runs int) int {
	for most, tail := runs, 0.0; ; most-- {
		if tail += r.chance(most, runs); tail > falseAlarm {
			return most
		}
	}
}

// chance returns the probability that exactly so many runs fail. The record is only a sample,
// so this is the beta-binomial distribution, from a uniform prior.
func (r Rate) chance(failed, runs int) float64 {
	passed := runs - failed
	return math.Exp(logBeta(r.Failed+failed+1, r.Of-r.Failed+passed+1)-logBeta(r.Failed+1, r.Of-r.Failed+1)-logBeta(failed+1, passed+1)) / float64(runs+1)
}

func logBeta(a, b int) float64 {
	logGamma := func(n int) float64 {
		log, _ := math.Lgamma(float64(n))
		return log
	}
	return logGamma(a) + logGamma(b) - logGamma(a+b)
}

// Seed returns the seed of this run of a test that is held to a [Rate], for a test that takes one of its own.
func Seed() int64 {
	n, err := strconv.ParseInt(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		return 1
	}
	return n
}
