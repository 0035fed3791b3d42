package report

import (
	"fmt"
	"slices"

	"layermesh/internal/lab/chart"
	"layermesh/internal/lab/score"
)

// overTime returns a series with a point for each segment that had an audience.
func (r *Run) overTime(name, colour string, y func(*score.Moment) float64) chart.Series {
	s := chart.Series{Key: chart.Key{Name: name, Colour: colour}}
	for _, m := range r.moments {
		if m.Live > 0 {
			s.Points = append(s.Points, chart.Point{X: m.DueMs / 1000, Y: y(&m)})
		}
	}
	return s
}

// lines returns a series for each run. A run on its own needs no legend.
func lines(runs []*Run, points func(*Run) []chart.Point) (series []chart.Series) {
	for i, r := range runs {
		s := chart.Series{Key: chart.Key{Colour: runColour(i)}, Points: points(r)}
		if len(runs) > 1 {
			s.Name = r.Label
		}
		series = append(series, s)
	}
	return series
}

func plotted(name, caption string, p chart.Plot) Chart { return Chart{name, caption, p.Wide, p.SVG()} }

func layersOverTime(r *Run, compared bool) Chart {
	p := chart.Plot{
		Title: "Layers played", Wide: !compared, Stacked: true, Spells: r.spells(),
		X: chart.Axis{Label: "seconds", Max: r.Scenario.DurationS}, Y: chart.Axis{Label: "live viewers", Whole: true},
	}
	ladder := len(r.Scenario.Stream.LayersKbps)
	for layers := ladder; layers > 0; layers-- {
		name := fmt.Sprint(layers)
		if layers == ladder && ladder > 1 {
			name += " layers"
		} else if layers == 1 {
			name = "base"
		}
		p.Series = append(p.Series, r.overTime(name, layerColour(layers-1, ladder), func(m *score.Moment) float64 { return float64(m.Playing[layers]) }))
	}
	p.Series = append(p.Series,
		r.overTime("queued", yellow, func(m *score.Moment) float64 { return float64(m.Queued) }),
		r.overTime("no picture", red, func(m *score.Moment) float64 { return float64(m.Playing[0] - m.Queued) }))
	if compared {
		p.Title += ": " + r.Label
		return plotted("layers", "", p)
	}
	return plotted("layers", "Everyone who was there for the whole of a segment's delay, by the layers of it that they played.", p)
}

// timeline plots a line for each run, under their events if they share them.
func timeline(runs []*Run, title string, axis chart.Axis, y func(*score.Moment) float64) chart.Plot {
	p := chart.Plot{
		Title: title, X: chart.Axis{Label: "seconds"}, Y: axis, Spells: runs[0].spells(),
		Series: lines(runs, func(r *Run) []chart.Point { return r.overTime("", "", y).Points }),
	}
	for _, r := range runs {
		p.X.Max = max(p.X.Max, r.Scenario.DurationS)
		if !slices.Equal(r.spells(), p.Spells) {
			p.Spells = nil
		}
	}
	return p
}

func baseMissed(runs []*Run) Chart {
	p := timeline(runs, "Base segments missed", chart.Axis{Label: "viewers", Whole: true}, func(m *score.Moment) float64 { return float64(m.Missed) })
	return plotted("base-missed", "Viewers who were owed a scored segment's base layer, and did not play it.", p)
}

func efficiencyOverTime(runs []*Run) Chart {
	axis := chart.Axis{Label: "played, of the bound", Max: 1, Format: chart.Percent}
	p := timeline(runs, "Efficiency", axis, func(m *score.Moment) float64 { return (m.PlayedKbps() - m.CDNKbps) / m.BoundKbps })
	// Half a row is left over unless this fills it.
	p.Wide = len(runs) == 1 || len(runs)%2 == 0
	return plotted("efficiency", "A segment's bound is all that its viewers could download, or all that they and the origin could upload if that is less.", p)
}

func classShares(runs []*Run) Chart {
	fair, most := chart.Key{Name: "fair share", Colour: navy}, chart.Key{Name: "all it can download", Colour: slate}
	b := chart.Bars{Title: "Each class against its fair share", Axis: chart.Axis{Label: "Mbit/s"}}
	var names []string
	rows := map[string][]chart.Row{}
	for i, r := range runs {
		played := chart.Key{Name: r.Label, Colour: runColour(i)}
		if len(runs) == 1 {
			played.Name = "played"
		}
		b.Legend = append(b.Legend, played)
		for _, c := range r.classes {
			row := chart.Row{
				Parts: []chart.Part{{Key: played, Value: c.played, Ink: white}},
				Marks: []chart.Part{{Key: most, Value: c.cap}, {Key: fair, Value: c.fair}},
				Note:  fmt.Sprintf("%.2f×", c.played/c.fair),
			}
			if rows[c.name] == nil {
				row.Label, names = c.name, append(names, c.name)
			}
			rows[c.name] = append(rows[c.name], row)
		}
	}
	b.Legend = append(b.Legend, fair, most)
	for _, name := range names {
		b.Rows = append(b.Rows, rows[name]...)
	}
	return Chart{Name: "classes", SVG: b.SVG(),
		Caption: "A fair share is the whole layers that everyone could have had from 90% of the upload, or what a viewer can download if that is less."}
}

func viewerShares(runs []*Run) Chart {
	fair := chart.Series{Key: chart.Key{Name: "fair share", Colour: slate}, Dashed: true, Points: []chart.Point{{X: rarestShare, Y: 1}, {X: 1, Y: 1}}}
	return plotted("fairness", "The left edge is the unluckiest viewer in a thousand.", chart.Plot{
		Title:  "Each viewer against its fair share",
		X:      chart.Axis{Label: "viewers who did worse", Log: true, Min: rarestShare, Max: 1, Format: chart.Percent},
		Y:      chart.Axis{Label: "played ÷ fair share"},
		Series: append(lines(runs, func(r *Run) []chart.Point { return r.shares }), fair),
	})
}

// patienceS is as long a wait for a picture as is worth drawing.
const patienceS = 10

func firstPicture(runs []*Run) Chart {
	return plotted("first-picture", "Viewers who arrived in scored time, less those who were rightly queued.", chart.Plot{
		Title: "Time to first picture",
		X:     chart.Axis{Label: "seconds since arrival", Max: patienceS}, Y: chart.Axis{Label: "newcomers with a picture", Max: 1, Format: chart.Percent},
		Series: lines(runs, func(r *Run) (points []chart.Point) {
			reached := 0.0
			for _, p := range r.joins {
				if p.X <= patienceS {
					points, reached = append(points, p), p.Y
				}
			}
			if r.joins != nil {
				points = append(points, chart.Point{X: patienceS, Y: reached})
			}
			return points
		}),
	})
}
