// Package known marks a test as one that shows a bug which is still open.
//
// Such a test is written as any other: it asks for what is promised, and fails. Marked, it
// still runs, and may fail only in the way that is expected. Once the bug is gone, it fails until its mark is removed.
// A test that fails on only some seeds is held to its [Rate] of failure instead.
package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// unmasked names the variable that makes marked tests run as ordinary ones. Set it to see a bug.
const unmasked = "LAYERMESH_SHOW_BUGS"

// goneAfter is how often in a row a marked test must pass, each time on another seed, before its bug is taken to have gone.
// Any change to the core may hide a bug from one seed. One that shows in under half of all runs needs a [Rate].
const goneAfter = 12

// Bug runs the calling test again in a process of its own, and lets it fail there only if
// each of its messages matches symptom. A log looks like a failure, so it must write any to [testing.T.Output].
// The id is the bug's in the known issues. It reports whether it has done so, in which case the
// caller has nothing left to do:
//
//	if known.Bug(t, "base-8", `under 99%`) {
//		return
//	}
func Bug(t *testing.T, id, symptom string) bool {
	t.Helper()
	// The variable shows the failure itself. It is off so that the suite passes while a bug stands. Turn it on when you work on one.
	if os.Getenv(unmasked) != "" {
		return false
	}
	out, err := rerun(t.Name())
	for try := 2; err == nil && try <= goneAfter; try++ {
		out, err = rerun(t.Name(), fmt.Sprint(seedVariable, "=", try))
	}
	if err == nil && strings.Contains(out, "--- SKIP: "+t.Name()+" ") {
		t.Skipf("%s cannot be shown here:\n%s", id, indent(out))
	} else if err == nil {
		reportGone(t, id)
	} else if err := judge(t.Name(), regexp.MustCompile(symptom), out, err); err != nil {
		t.Errorf("%s: %v\n%s", id, err, indent(out))
	} else {
		t.Logf("%s fails as expected; set %s=1 to see how", id, unmasked)
	}
	return true
}

// reportGone fails a test whose bug has not shown in more runs than luck explains.
func reportGone(t *testing.T, id string) {
	t.Helper()
	t.Errorf("%s no longer shows in %s; if it is mended, remove this mark and its known issue", id, t.Name())
}

func rerun(test string, env ...string) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	levels := strings.Split(test, "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	cmd := exec.Command(program, "-test.run="+strings.Join(levels, "/"), "-test.timeout=15m")
	cmd.Env = append(append(os.Environ(), unmasked+"=1"), env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// judge says what is amiss, unless the test failed for its known reason and no other.
func judge(test string, symptom *regexp.Regexp, out string, ended error) error {
	var exit *exec.ExitError
	switch {
	case !errors.As(ended, &exit):
		return fmt.Errorf("the test could not be run: %w", ended)
	case strings.Contains(out, "WARNING: DATA RACE"):
		return errors.New("the test has a data race")
	case !strings.Contains(out, "--- FAIL: "+test+" ") || !onlySays(out, symptom):
		return fmt.Errorf("the test fails, and not only with %#q", symptom)
	}
	return nil
}

// messageStart matches the place that package testing puts before each message.
var messageStart = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: `)

// onlySays reports whether a test showed the symptom and nothing else.
func onlySays(out string, symptom *regexp.Regexp) bool {
	if strings.Contains(out, "panic: ") || strings.Contains(out, "fatal error: ") {
		return false
	}
	messages := messageStart.Split(out, -1)[1:]
	return len(messages) > 0 && !slices.ContainsFunc(messages, func(m string) bool { return !symptom.MatchString(m) })
}

// indent keeps the other process's verdicts from being read as this one's.
func indent(out string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(out), "\n", "\n| ")
}
