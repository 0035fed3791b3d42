package report

import (
	"encoding/xml"
	"math"
	"regexp"
	"strings"
	"testing"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/record/recordtest"
	"layermesh/internal/lab/scenario"
)

func made(t *testing.T, name string, viewers, layers int) *record.Record {
	t.Helper()
	s, err := scenario.Load(name, scenario.Overrides{Viewers: &viewers})
	if err != nil {
		t.Fatal(err)
	}
	return recordtest.Make(s, func(*scenario.Viewer, uint32) int { return layers })
}

// draw returns the page, having checked that it and each chart stand alone.
func draw(t *testing.T, runs ...*Run) string {
	t.Helper()
	var page strings.Builder
	if err := Write(&page, runs); err != nil {
		t.Fatal(err)
	}
	if bad := regexp.MustCompile(`NaN|Inf\b|ZgotmplZ|%!|<script|src=|href=|url\(`).FindString(page.String()); bad != "" {
		t.Errorf("the page holds %q", bad)
	}
	names := map[string]bool{}
	for _, c := range Charts(runs) {
		if err := xml.Unmarshal([]byte(c.SVG), new(struct{})); err != nil || names[c.Name] {
			t.Errorf("chart %s is malformed, or shares its name: %v", c.Name, err)
		}
		names[c.Name] = true
	}
	return page.String()
}

func TestOneRun(t *testing.T) {
	page := draw(t, Summarise("x", made(t, "rough", 100, 2)))
	for _, want := range []string{"had a picture for 100% of the time", "Missed 2 of 4 targets", "misses ≥ 0.82", "20% throttled", "origin down", "fibre", "layer 5", "idle 10."} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

// A report is most wanted when a run went wrong, and may be of anybody's record.
func TestAwkwardRecords(t *testing.T) {
	const markup = `"><script>`
	dark, lone, bare, hostile := made(t, "hostile", 50, 0), made(t, "herd", 1, 5), made(t, "plenty", 20, 1), made(t, "overload", 20, 1)
	bare.Segments = nil
	hostile.Scenario.Name, hostile.Scenario.Classes[0].Name, hostile.Viewers[0].Class = markup, markup, markup
	var runs []*Run
	for _, r := range []*record.Record{dark, lone, bare, hostile} {
		runs = append(runs, Summarise(markup, r))
		draw(t, runs[len(runs)-1])
	}
	if page := draw(t, runs...); !strings.Contains(page, "silently starved") || !strings.Contains(page, "4 runs compared") {
		t.Error("the comparison hides a broken promise")
	}
}

func TestEveryByteOfUploadIsAccountedFor(t *testing.T) {
	r := made(t, "cup-final", 100, 3)
	var played, canSend float64
	for _, v := range r.Viewers {
		v.Received.Duplicate = 1000
		played += float64(v.Received.Played)
		canSend += v.Rates[0].UploadKbps() * (v.LeftMs - v.JoinedMs) / 8
	}
	canSend += 60e6 / 8 * 240
	u := Summarise("", r).upload
	total := u.played + u.unfinished + u.duplicate + u.other + u.control + u.headers + u.idle
	if math.Abs(total/canSend-1) > 1e-9 || u.played != played || u.duplicate != 115_000 {
		t.Errorf("got %+v, want %v played of %v", u, played, canSend)
	}
}

func TestNearlyAllNeverReadsAsAll(t *testing.T) {
	for x, want := range map[float64]string{0: "0", 1: "1", 0.9999962: "0.9999962", 0.89951: "0.900", 0.01571: "0.0157", 31.26: "31.3", 1230456.7: "1,230,457"} {
		if got := digits(x); got != want {
			t.Errorf("%v reads as %s, want %s", x, got, want)
		}
	}
}
