//go:build browser

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"layermesh/internal/lab/chart"
)

// quantity is what a gauge measures, and by how much that may rise: a share of
// what it was, plus a little for small figures that move in steps.
type quantity struct {
	name, unit  string
	share, plus float64
}

var (
	memory   = quantity{"memory", "MB", 0.10, 4}
	files    = quantity{"files", "open", 0.10, 4}
	disk     = quantity{"disk", "MB", 0.05, 0}
	buffered = quantity{"buffered", "s", 0, 10} // the page drops ten seconds at a time
	delay    = quantity{"delay", "s", 0, 0.25}
)

// gauge is one figure through a soak. It is flat if its median over the last
// seventh of the run, a quarter of an hour, is within its quantity's allowance of
// that over the second seventh. The first is for warming up.
type gauge struct {
	of string
	quantity
	read   func() float64
	points []chart.Point // by the minute
}

func (g *gauge) seventh(n int) float64 {
	var values []float64
	for _, p := range g.points[(n-1)*len(g.points)/7 : n*len(g.points)/7] {
		values = append(values, p.Y)
	}
	return median(values)
}

func (s *soak) add(of string, q quantity, read func() float64) {
	s.gauges = append(s.gauges, &gauge{of: of, quantity: q, read: read})
}

var colours = strings.Fields("#0072b2 #d55e00 #009e73 #cc79a7 #e69f00 #56b4e9 #000000 #999999 #882255")

// sample reads every gauge, and writes out all so far, so that a trend can be seen early.
func (s *soak) sample(at time.Duration) {
	table, plots := []byte("quantity\tof\tminute\tvalue\n"), map[quantity][]chart.Series{}
	for _, g := range s.gauges {
		g.points = append(g.points, chart.Point{X: at.Minutes(), Y: g.read()})
		for _, p := range g.points {
			table = fmt.Appendf(table, "%s\t%s\t%.1f\t%.2f\n", g.name, g.of, p.X, p.Y)
		}
		key := chart.Key{Name: g.of, Colour: colours[len(plots[g.quantity])]}
		plots[g.quantity] = append(plots[g.quantity], chart.Series{Key: key, Points: g.points})
	}
	s.save("samples.tsv", table)
	for q, series := range plots {
		plot := chart.Plot{Title: "Soak: " + q.name, Wide: true, X: chart.Axis{Label: "minutes"}, Y: chart.Axis{Label: q.unit}, Series: series}
		s.save(q.name+".svg", []byte(plot.SVG()))
	}
}

func (s *soak) save(name string, content []byte) {
	os.MkdirAll(*soakOut, 0o755) // if this fails, so does the write
	if err := os.WriteFile(filepath.Join(*soakOut, name), content, 0o644); err != nil {
		s.Fatal(err)
	}
}

func (s *soak) judge() {
	for _, g := range s.gauges {
		early, late := g.seventh(2), g.seventh(7)
		fmt.Printf("%-8s  %-24s  %7.2f, then %7.2f %s\n", g.name, g.of, early, late, g.unit)
		if late > early*(1+g.share)+g.plus {
			s.Errorf("%s of %s has grown", g.name, g.of)
		}
	}
}
