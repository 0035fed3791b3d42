package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"
	"strings"

	"layermesh/internal/lab/score"
)

var (
	//go:embed page.html
	layout string
	//go:embed page.css
	style string

	page = template.Must(template.New("page").Funcs(template.FuncMap{
		"style":  func() template.CSS { return template.CSS(style) },
		"svg":    func(c Chart) template.HTML { return template.HTML(c.SVG) }, // package chart escapes all text
		"colour": runColour,
	}).Parse(layout))
)

// Write writes the page for one run or more.
func Write(w io.Writer, runs []*Run) error {
	return page.Execute(w, map[string]any{"Runs": runs, "Charts": Charts(runs), "Glossary": score.Glossary})
}

// Reading is a figure as the page shows it.
type Reading struct {
	Title, Value string
	Target       string // if it has one
	Verdict      string // "met", "missed" or empty
}

// Read returns one of the run's figures.
func (r *Run) Read(figure string) Reading {
	x, ok := r.Figures[figure]
	if !ok {
		return Reading{Value: "–"}
	}
	reading := Reading{Value: digits(x)}
	for _, t := range append([]score.Target{{Figure: "violations"}}, r.Targets...) {
		if t.Figure == figure {
			reading.Target, reading.Verdict = strings.NewReplacer(">=", "≥ ", "<=", "≤ ").Replace(t.Bound()), "missed"
			if t.Met(r.Figures) {
				reading.Verdict = "met"
			}
		}
	}
	return reading
}

// Headlines returns the few figures that sum a run up.
func (r *Run) Headlines() (readings []Reading) {
	for _, h := range [][2]string{
		{"efficiency", "Efficiency"},
		{"base_on_time", "Base on time"},
		{"viewers_under_99", "Viewers under 99%"},
		{"worst_1pct", "Worst 1%, of fair share"},
		{"join_p50_s", "First picture, seconds"},
		{"violations", "Broken promises"},
	} {
		reading := r.Read(h[0])
		reading.Title = h[1]
		readings = append(readings, reading)
	}
	return readings
}

// Verdict says in a few words whether the run held.
func (r *Run) Verdict() Reading {
	missed := 0
	for _, t := range r.Targets {
		if !t.Met(r.Figures) {
			missed++
		}
	}
	switch {
	case len(r.Violations) > 0:
		return Reading{Value: "Promises broken", Verdict: "missed"}
	case missed > 0:
		return Reading{Value: fmt.Sprintf("Missed %d of %d targets", missed, len(r.Targets)), Verdict: "missed"}
	case len(r.Targets) > 0:
		return Reading{Value: "Every target met", Verdict: "met"}
	}
	return Reading{Value: "No violations", Verdict: "met"}
}

// Setting says how the run was made.
func (r *Run) Setting() string {
	s := r.Scenario
	parts := []string{
		digits(float64(s.Viewers)) + " viewers",
		fmt.Sprintf("%g s behind live", s.Stream.DelayMs/1000),
		fmt.Sprintf("%g Mbit/s origin", s.Origin.UploadMbps),
		fmt.Sprint("seed ", s.Seed),
	}
	if r.Scheduler != "" {
		parts = append(parts, r.Scheduler+" scheduler")
	}
	if r.Driver != "" {
		parts = append(parts, r.Driver)
	}
	if r.ShortPayloads {
		parts = append(parts, "shortened payloads")
	}
	if r.WallS > 0 {
		parts = append(parts, fmt.Sprintf("took %.0f s", r.WallS))
	}
	return strings.Join(parts, " · ")
}

// digits writes a figure for reading: thousands apart, and never so rounded
// that nearly all looks like all.
func digits(x float64) string {
	switch {
	case x > 0.99 && x < 1:
		return strconv.FormatFloat(x, 'f', int(-math.Log10(1-x))+2, 64)
	case x < 100 && x != math.Trunc(x):
		return strconv.FormatFloat(x, 'f', max(1, 2-int(math.Floor(math.Log10(x)))), 64)
	}
	text := strconv.FormatFloat(x, 'f', 0, 64)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
