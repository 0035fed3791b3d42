package known

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestAMarkedTestPassesWhileItFails(t *testing.T) {
	t.Run("a case (of 1+1)", func(t *testing.T) {
		if Bug(t, "example", `got 3, want 2`) {
			return
		}
		t.Error("got 3, want 2")
	})
}

func TestAMarkedTestThatAlwaysPassesFails(t *testing.T) {
	const inner = "LAYERMESH_TEST_INNER"
	if os.Getenv(inner) != "" {
		Bug(t, "example", `got 3, want 2`)
		return
	}
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inner+"=1", unmasked+"=")
	out, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(out), "example no longer shows") {
		t.Errorf("got %v from\n%s", err, indent(string(out)))
	}
}

func TestAMarkedTestThatPassesOnSomeSeedsHasNotGone(t *testing.T) {
	if Bug(t, "example", `unlucky`) {
		return
	}
	if os.Getenv(seedVariable) == "7" {
		t.Error("it was unlucky")
	}
}

func TestOnlyTheKnownFailureIsExcused(t *testing.T) {
	const failure = "--- FAIL: TestSum (0.00s)\n    sum_test.go:9: got 3, want 2\n"
	for name, c := range map[string]struct {
		out     string
		ended   error
		excused bool
	}{
		"the known failure":  {failure, &exec.ExitError{}, true},
		"another failure":    {"--- FAIL: TestSum (0.00s)\n    sum_test.go:7: no such file\n", &exec.ExitError{}, false},
		"the same, twice":    {failure + "    sum_test.go:9: got 3, want 1\n", &exec.ExitError{}, true},
		"another besides":    {failure + "    sum_test.go:12: the file was lost\n", &exec.ExitError{}, false},
		"a panic besides":    {failure + "panic: index out of range\n", &exec.ExitError{}, false},
		"a run out of time":  {"got 3, want 2\npanic: test timed out\n", &exec.ExitError{}, false},
		"a race besides":     {"WARNING: DATA RACE\n" + failure, &exec.ExitError{}, false},
		"a run never begun ": {"", exec.ErrNotFound, false},
	} {
		if err := judge("TestSum", regexp.MustCompile(`got 3`), c.out, c.ended); (err == nil) != c.excused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
