package score

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"layermesh/scenarios"
)

// Target is a limit on a figure, written as in efficiency>=0.9 or evicted<=0.
type Target struct {
	Figure  string
	AtLeast bool // or else at most
	Limit   float64
}

// ParseTarget reads a target.
func ParseTarget(text string) (Target, error) {
	figure, limit, atLeast := strings.Cut(text, ">=")
	if !atLeast {
		figure, limit, _ = strings.Cut(text, "<=")
	}
	x, err := strconv.ParseFloat(strings.TrimSpace(limit), 64)
	if err != nil || math.IsNaN(x) {
		return Target{}, fmt.Errorf("%q is not a target; write one like 'efficiency>=0.9' or 'evicted<=0', quotes included", text)
	}
	t := Target{strings.TrimSpace(figure), atLeast, x}
	if !slices.ContainsFunc(Glossary, func(term Term) bool { return term.Name == t.Figure }) {
		return Target{}, fmt.Errorf("there is no figure %q; see docs/developers/lab.md for their names", t.Figure)
	}
	return t, nil
}

// UnmarshalText lets a target be a command's argument.
func (t *Target) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTarget(string(text))
	return err
}

// Bound returns the target without the figure's name, as in ">=0.9".
func (t Target) Bound() string {
	if t.AtLeast {
		return ">=" + Format(t.Limit)
	}
	return "<=" + Format(t.Limit)
}

// Met reports whether the figure is there, and within the limit.
func (t Target) Met(f Figures) bool {
	x, ok := f[t.Figure]
	return ok && (x == t.Limit || x > t.Limit == t.AtLeast)
}

// Targets returns what a built-in scenario must show, or nil for any other name.
func Targets(name string) (targets []Target) {
	for line := range strings.Lines(scenarios.Targets) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == name && name != "#" {
			for _, field := range fields[1:] {
				t, err := ParseTarget(field)
				if err != nil {
					panic(err) // the file is built in, and a test reads all of it
				}
				targets = append(targets, t)
			}
		}
	}
	return targets
}

// Check returns an error if a promise was broken or a target missed.
func (s *Score) Check(targets ...Target) error {
	var faults []string
	for _, v := range s.Violations {
		faults = append(faults, fmt.Sprintf("%s (%d, as when %s)", v.Kind, v.Count, v.Examples[0]))
	}
	for _, t := range targets {
		if !t.Met(s.Figures) {
			faults = append(faults, fmt.Sprintf("%s%s (got %s)", t.Figure, t.Bound(), s.Figures.text(t.Figure)))
		}
	}
	if len(faults) > 0 {
		return errors.New("the run falls short: " + strings.Join(faults, ", "))
	}
	return nil
}

// Print writes the figures, one a line with any targets beside it, and then
// examples of each violation.
func (s *Score) Print(w io.Writer, targets ...Target) {
	for _, term := range Glossary {
		if slices.Contains(s.Moot, term.Name) {
			continue
		}
		line := fmt.Sprintf("%-24s %-12s", term.Name, s.Figures.text(term.Name))
		for _, t := range targets {
			if t.Figure == term.Name && t.Met(s.Figures) {
				line += " meets " + t.Bound()
			} else if t.Figure == term.Name {
				line += " MISSES " + t.Bound()
			}
		}
		fmt.Fprintln(w, strings.TrimSpace(line))
	}
	for _, v := range s.Violations {
		fmt.Fprintf(w, "  %s, %d in all:\n    %s\n", v.Kind, v.Count, strings.Join(v.Examples, "\n    "))
	}
}

func (f Figures) text(name string) string {
	if x, ok := f[name]; ok {
		return Format(x)
	}
	return "unmeasured"
}

// Format writes a count in full, and any other figure to six digits.
func Format(x float64) string {
	if x == math.Trunc(x) {
		return strconv.FormatFloat(x, 'f', 0, 64)
	}
	return strconv.FormatFloat(x, 'g', 6, 64)
}
