package known

import (
	"math"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestARateHoldsWhileAsFewSeedsFail(t *testing.T) {
	t.Run("one in ten", func(t *testing.T) {
		if (Rate{Symptom: `unlucky`, Failed: 10, Of: 100, Few: 3}).Holds(t) {
			return
		}
		if strings.HasSuffix(os.Getenv(seedVariable), "2") {
			t.Error("it was unlucky")
		}
	})
}

func TestTheLimitAllowsForChanceAndLittleMore(t *testing.T) {
	// With so long a record the distribution is binomial: 5 or more of 10 come up with a chance of 0.0016, and 6 or more with 0.00015.
	if got := (Rate{Failed: 100_000, Of: 1_000_000}).limit(10); got != 5 {
		t.Errorf("at one in ten, %d of 10 may fail", got)
	}
	r, total := Rate{Failed: 20, Of: 200}, 0.0
	for failed := range 31 {
		total += r.chance(failed, 30)
	}
	if math.Abs(total-1) > 1e-9 {
		t.Errorf("the chances add up to %v", total)
	}
	for _, c := range []struct {
		failed, runs int
		holds, gone  bool
	}{{0, 3, true, false}, {3, 30, true, false}, {15, 30, false, false}, {20, 200, true, false}, {50, 200, false, false}, {0, 200, true, true}} {
		holds, gone := c.failed <= r.limit(c.runs), r.gone(c.failed, c.runs)
		if holds != c.holds || gone != c.gone {
			t.Errorf("%d of %d: holds is %v, and gone %v", c.failed, c.runs, holds, gone)
		}
	}
}

func TestOnlyTheSymptomCountsAsBadLuck(t *testing.T) {
	const verdict, symptom, other = "--- FAIL: TestSum (0.00s)\n", "    sum_test.go:9: skipped 2\n", "    viewer_test.go:7: played late\n"
	for out, excused := range map[string]bool{
		verdict + symptom:                     true,
		verdict + symptom + symptom:           true,
		verdict + other:                       false,
		verdict + symptom + other:             false,
		verdict + symptom + "panic: no child": false,
		"":                                    false,
	} {
		if got := (Rate{Symptom: `skipped \d`}).excuses(out, &exec.ExitError{}); got != excused {
			t.Errorf("%q: got %v", out, got)
		}
	}
	if (Rate{}).excuses(verdict+symptom, &exec.ExitError{}) {
		t.Error("a rate with no symptom excused a failure")
	}
}
