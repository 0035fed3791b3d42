package doctor

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// want checks a finding's verdict and words, and that it has a remedy exactly if it needs one.
func want(t *testing.T, f Finding, verdict Verdict, words string) {
	t.Helper()
	if f.Verdict != verdict || !strings.Contains(f.Text+" "+f.Remedy, words) || (f.Remedy == "") != (verdict == OK) {
		t.Errorf("got %+v, want %s with %q", f, verdict, words)
	}
}

// answers runs the checks of one topic.
func answers(t *testing.T, checks []Check, topic string) (found []Finding) {
	for _, c := range checks {
		if !slices.Contains(Topics, c.Topic) {
			t.Errorf("a check of %q would never be reported", c.Topic)
		} else if c.Topic == topic {
			found = append(found, c.Run(t.Context()))
		}
	}
	return found
}

func TestChecksRunTogetherAndAreReportedByTopic(t *testing.T) {
	second := make(chan Finding)
	var report strings.Builder
	failed := Run(t.Context(), []Check{
		{"relay", func(context.Context) Finding { return <-second }},
		{"disk", func(context.Context) Finding { second <- warn("full").so("Add another."); return ok("roomy") }},
		known("ports", fail("taken").so("Free it.")),
	}, &report)
	const text = `
FAIL  ports        taken
               ->  Free it.
ok    disk         roomy
warn  relay        full
               ->  Add another.
`
	if "\n"+report.String() != text || failed != 1 {
		t.Errorf("%d failed in\n%s", failed, &report)
	}
}

func TestACheckThatHangsIsFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, began := make(chan Finding), time.Now()
		defer close(disk)
		var report strings.Builder
		failed := Run(t.Context(), []Check{{"disk", func(context.Context) Finding { return <-disk }}}, &report)
		if took := time.Since(began); failed != 1 || took > patience+lastWords {
			t.Errorf("%d failed, after %v, in\n%s", failed, took, &report)
		}
	})
}
