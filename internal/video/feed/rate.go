package feed

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/video/media"
)

const (
	// A rate is steady once steadyReadings in a row, each of a second, agree within rateSlack. That tells 24 from 25, and 59.94 from 60.
	steadyReadings, rateSlack = 3, 0.03
	// A rate that is muchFaster than the broadcast's is followed at once, since a third of its pictures would be dropped.
	muchFaster = 1.5
	// Any rate is followed after longestDetour, which is more than most advert breaks last.
	longestDetour = 3 * time.Minute
)

// gauge follows a feed's frame rate. A change of cadence restarts the encoder, so the rate that the feed has mostly had is kept.
type gauge struct {
	last     int64 // the time of the latest picture
	reading  reading
	readings []reading // the latest whole ones

	first media.Cadence         // below which it never falls, so a slower stretch costs the rest no pictures
	most  int                   // frames that a cadence has had
	had   map[int]time.Duration // for how long the feed has had each rate, to the nearest frame a second
	other time.Duration         // for how long it has had another than the cadence's
}

// reading is so many steps between pictures, and how many samples they took.
type reading struct{ steps, samples int64 }

func (r reading) fps() float64 { return float64(r.steps) * media.SampleRate / float64(r.samples) }

// add takes each picture. At the end of a reading it returns the feed's rate, if that is steady, and otherwise 0.
func (g *gauge) add(b block) float64 {
	step := b.at - g.last
	g.last = b.at
	if b.damaged || b.leap != 0 || step <= 0 {
		g.reading, g.readings = reading{}, nil
		return 0
	}
	g.reading = reading{g.reading.steps + 1, g.reading.samples + step}
	if g.reading.samples < media.SampleRate {
		return 0
	}
	latest := g.reading
	g.readings = append(g.readings[max(len(g.readings)+1-steadyReadings, 0):], latest)
	g.reading = reading{}
	differs := func(r reading) bool { return !isSameRate(r.fps(), latest.fps()) }
	if len(g.readings) < steadyReadings || slices.ContainsFunc(g.readings, differs) {
		return 0
	}
	var all reading
	for _, r := range g.readings {
		all = reading{all.steps + r.steps, all.samples + r.samples}
	}
	return standardRate(all.fps())
}

func isSameRate(a, b float64) bool { return math.Abs(a/b-1) <= rateSlack }

// standardRate returns the nearest that is whole, or a thousandth less as 29.97 is.
func standardRate(fps float64) float64 {
	whole := math.Round(fps)
	if off := whole/fps - 1; off > 0.0005 && off < 0.002 {
		return whole / 1.001
	}
	return whole
}

// prefers takes the cadence that would suit each steady reading, and reports whether that is to replace the one in use.
func (g *gauge) prefers(suited, used media.Cadence) bool {
	if g.had == nil {
		g.had = map[int]time.Duration{}
	}
	fps := func(c media.Cadence) int { return int(math.Round(c.FPS())) }
	g.had[fps(suited)] += time.Second
	g.most = max(g.most, used.Frames)
	if isSameRate(suited.FPS(), used.FPS()) || suited.Frames < g.first.Frames {
		g.other = 0
		return false
	}
	g.other += time.Second
	returns := suited.Frames > used.Frames && suited.Frames <= g.most
	isMuchFaster := float64(suited.Frames) >= muchFaster*float64(used.Frames)
	return returns || isMuchFaster || g.had[fps(suited)] > g.had[fps(used)] || g.other >= longestDetour
}
