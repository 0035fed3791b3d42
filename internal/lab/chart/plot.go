package chart

import (
	"fmt"
	"html"
	"slices"
	"strings"
)

// Plot is a chart of lines, or of areas stacked on each other.
type Plot struct {
	Title  string
	Wide   bool
	X, Y   Axis
	Series []Series
	// Stacked piles the series up, the first lowest. They must have the same Xs.
	Stacked bool
	Spells  []Spell
}

// Series is one line or area.
type Series struct {
	Key
	Points []Point
	Dashed bool
}

// Point is a place in the units of a plot's axes.
type Point struct{ X, Y float64 }

// Spell is a named stretch of the X axis, shown as a bracket over the plot.
type Spell struct {
	Name     string
	From, To float64
}

// The size of a plot, and the room for its Y axis, in pixels.
const (
	plotHeight = 220
	plotLeft   = 68
)

// SVG draws the plot.
func (p Plot) SVG() string {
	var legend []Key
	var most Point
	series := p.stack()
	for _, s := range series {
		if s.Name != "" {
			legend = append(legend, s.Key)
		}
		for _, point := range s.Points {
			most = Point{max(most.X, point.X), max(most.Y, point.Y)}
		}
	}
	c, top := begin(p.Title, p.Wide, legend)
	x := p.X.lay(most.X, plotLeft, c.width-margin-8, c.width/70)
	top = c.spells(p.Spells, x, top)
	y := p.Y.lay(most.Y, top+plotHeight, top, 6)
	for _, tick := range y.ticks {
		c.line(x.from, y.at(tick), x.to, y.at(tick), rule, 1)
		c.text(x.from-8, y.at(tick)+4, "end", muted, y.Format(tick))
	}
	fmt.Fprintf(c, `<text transform="translate(%g %g) rotate(-90)" text-anchor="middle" fill="%s">%s</text>`,
		margin+4, top+plotHeight/2, muted, html.EscapeString(y.Label))

	// From the back: the highest area hides nothing, and the first line is on top.
	for i, s := range slices.Backward(series) {
		// An area of no thickness would still tint the edge of the one under it.
		hidden := p.Stacked && i > 0 && slices.Equal(s.Points, series[i-1].Points)
		if len(s.Points) > 0 && !hidden {
			c.series(s, x, y, p.Stacked)
		}
	}
	return c.finish(c.below(x, y.from))
}

// stack returns the series at the heights at which they are drawn.
func (p Plot) stack() []Series {
	series := slices.Clone(p.Series)
	for i := 1; p.Stacked && i < len(series); i++ {
		series[i].Points = slices.Clone(series[i].Points)
		for k, under := range series[i-1].Points {
			series[i].Points[k].Y += under.Y
		}
	}
	return series
}

func (c *canvas) series(s Series, x, y scale, filled bool) {
	var path strings.Builder
	for _, point := range s.Points {
		fmt.Fprintf(&path, " %.1f,%.1f", x.at(point.X), y.at(point.Y))
	}
	style := fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2" stroke-linejoin="round"`, s.Colour)
	if filled {
		fmt.Fprintf(&path, "V%.1fH%.1fZ", y.from, x.at(s.Points[0].X))
		style = fmt.Sprintf(`fill="%s"`, s.Colour)
	} else if s.Dashed {
		style += ` stroke-dasharray="5 4"`
	}
	fmt.Fprintf(c, `<path d="M%s" %s><title>%s</title></path>`, path.String(), style, html.EscapeString(s.Name))
}

// spells draws each in the first row that has room, and returns the y under them.
func (c *canvas) spells(spells []Spell, x scale, top float64) float64 {
	var taken []float64 // how far each row is filled
	for _, s := range spells {
		from, to := x.at(s.From), x.at(s.To)
		left := min(from, x.to-textWidth(s.Name))
		row := slices.IndexFunc(taken, func(end float64) bool { return end <= left })
		if row < 0 {
			row, taken = len(taken), append(taken, 0)
		}
		taken[row] = max(to, left+textWidth(s.Name)) + 6
		y := top + float64(row)*lineHeight + 4
		c.text(left, y, "start", muted, s.Name)
		c.line(from, y+5, max(to, from+2), y+5, muted, 2)
	}
	return top + float64(len(taken))*lineHeight
}
