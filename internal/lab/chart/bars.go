package chart

// Bars is a chart of horizontal bars, each made of parts laid end to end.
type Bars struct {
	Title  string
	Wide   bool
	Axis   Axis
	Legend []Key
	Rows   []Row
}

// Row is one bar.
type Row struct {
	Label string
	Parts []Part
	Marks []Part // lines across the bar, at their values
	Note  string // written after it
}

// Part is a quantity in a row.
type Part struct {
	Key
	Value float64
	Ink   string // the colour in which to write the value on the part, if at all
}

// The heights of rows, in pixels.
const (
	rowHeight = 40
	// Rows crowd together once a chart has many.
	manyRows, tightRowHeight = 7, 26
)

// SVG draws the bars.
func (b Bars) SVG() string {
	var labels, notes, most float64
	for _, row := range b.Rows {
		total := 0.0
		for _, part := range row.Parts {
			total += part.Value
		}
		for _, mark := range row.Marks {
			total = max(total, mark.Value)
		}
		labels, notes, most = max(labels, textWidth(row.Label)), max(notes, textWidth(row.Note)), max(most, total)
	}
	c, y := begin(b.Title, b.Wide, b.Legend)
	x := b.Axis.lay(most, margin+min(labels, c.width/2)+10, c.width-margin-notes-10, c.width/100)
	pitch := float64(rowHeight)
	if len(b.Rows) >= manyRows {
		pitch = tightRowHeight
	}
	bottom := y + pitch*float64(len(b.Rows))
	for _, tick := range x.ticks {
		c.line(x.at(tick), y, x.at(tick), bottom, rule, 1)
	}
	for i, row := range b.Rows {
		c.row(row, x, y+pitch*(float64(i)+0.5), pitch*0.66)
	}
	return c.finish(c.below(x, bottom))
}

func (c *canvas) row(row Row, x scale, middle, height float64) {
	baseline := middle + 4
	c.text(x.from-10, baseline, "end", ink, row.Label)
	c.text(c.width-margin, baseline, "end", ink, row.Note)
	total := 0.0
	for _, part := range row.Parts {
		from, to, value := x.at(total), x.at(total+part.Value), x.Format(part.Value)
		c.rect(from, middle-height/2, to-from, height, part.Colour, part.Name+": "+value)
		if part.Ink != "" && to-from > textWidth(value) {
			c.text((from+to)/2, baseline, "middle", part.Ink, value)
		}
		total += part.Value
	}
	for _, mark := range row.Marks {
		c.rect(x.at(mark.Value)-1.5, middle-height/2-3, 3, height+6, mark.Colour, mark.Name+": "+x.Format(mark.Value))
	}
}
