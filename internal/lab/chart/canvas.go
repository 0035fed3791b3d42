// Package chart draws line, area and bar charts as SVG. Each carries its own
// title, legend and styles, so it looks the same in a page and as a file.
package chart

import (
	"fmt"
	"html"
	"strings"
	"unicode/utf8"
)

// Signature is in every chart, by which it is told from other files.
const Signature = `data-by="layermesh"`

// Widths of a chart, in pixels: a column of a page, or two.
const (
	narrow = 560
	wide   = 1140
)

// Colours of everything but the data.
const (
	ink   = "#1b2430"
	muted = "#66717f"
	rule  = "#e6e9ee"
)

// The layout of text, in pixels.
const (
	margin     = 20.0
	lineHeight = 20.0
	// glyphWidth is a generous mean for 12 px text, which cannot be measured here.
	glyphWidth = 6.7
)

// Key is an entry in a legend.
type Key struct{ Name, Colour string }

// canvas is a drawing in progress. Its height is settled last.
type canvas struct {
	strings.Builder
	title string
	width float64
}

// begin draws a title and a legend, and returns the y at which they end.
func begin(title string, isWide bool, legend []Key) (*canvas, float64) {
	c := &canvas{title: title, width: narrow}
	if isWide {
		c.width = wide
	}
	x, y := margin, margin+12
	fmt.Fprintf(c, `<text x="%g" y="%g" font-size="15" font-weight="600" fill="%s">%s</text>`, x, y, ink, html.EscapeString(title))
	for i, key := range legend {
		if i == 0 || x+15+textWidth(key.Name) > c.width-margin {
			x, y = margin, y+lineHeight+2
		}
		c.rect(x, y-9.5, 10, 10, key.Colour, "")
		c.text(x+15, y, "start", muted, key.Name)
		x += textWidth(key.Name) + 28
	}
	return c, y + lineHeight
}

func (c *canvas) finish(height float64) string {
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" width="%[1]g" height="%[2]g" role="img" `+Signature+` aria-label="%s" `+
		`font-family="Inter, system-ui, -apple-system, 'Segoe UI', sans-serif" font-size="12">`+
		`<rect width="100%%" height="100%%" rx="10" fill="#fff"/>%s</svg>`+"\n",
		c.width, height, html.EscapeString(c.title), c.String())
}

func (c *canvas) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, html.EscapeString(text))
}

func (c *canvas) line(x1, y1, x2, y2 float64, colour string, width float64) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-width="%g"/>`, x1, y1, x2, y2, colour, width)
}

func (c *canvas) rect(x, y, width, height float64, colour, tooltip string) {
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s">`, x, y, max(width, 0), height, colour)
	if tooltip != "" {
		fmt.Fprintf(c, "<title>%s</title>", html.EscapeString(tooltip))
	}
	c.WriteString("</rect>")
}

func textWidth(text string) float64 { return float64(utf8.RuneCountInString(text)) * glyphWidth }
