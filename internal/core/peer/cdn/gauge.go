package cdn

// How many layers the way from the sources can carry, and how many the allowance pays for.

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A sample of the rate is a spell in which video was awaited, cut off at fullSample. One of under
	// leastSample, or in which nothing more was waiting to be asked for, is mostly round trips. It shows only that the rate is no lower.
	fullSample  = time.Second
	leastSample = 250 * time.Millisecond
	// A viewer takes one more layer if that fills no more than climbUse of the rate, and keeps it until it does not fit.
	climbUse = 0.85
	// While there is nothing to measure, the estimate grows by creep a second, or one bad spell would stand for ever.
	creep = 0.02
	// The round trip is that of the quickest answer lately. Each slower one that was not
	// held up by video raises it by one part in tripDivisor of the difference, up to longestTrip.
	tripDivisor = 8
	longestTrip = 2500 * time.Millisecond
)

// gauge measures the viewer's download while it waits for a source. What the mesh brings meanwhile counts too.
type gauge struct {
	rate   float64 // bytes a second
	shown  float64 // what the line carried before there was a peer, or 0
	layers int
	trip   time.Duration

	began             mesh.Time // the sample; 0 while no video is awaited
	arrived           int64     // the bytes that had come by then
	pressed           bool      // a request has been held back since
	flowing           bool      // video was on its way already, so the sample has no round trip in it
	checked, measured mesh.Time
}

// Expect gives the bytes a second that a new viewer's download has already been seen to carry.
func (p *Parent) Expect(rate float64) { p.gauge.expect(rate) }

func (g *gauge) expect(rate float64) { g.shown = rate }

// begin notes that video has been asked for.
func (g *gauge) begin(now mesh.Time, arrived int64) {
	if g.began == 0 {
		g.began, g.arrived, g.pressed, g.flowing = now, arrived, false, false
	}
}

// hasRoom reports whether to ask for more bytes while some are awaited.
func (g *gauge) hasRoom(awaited, more int) bool {
	return awaited == 0 || g.time(awaited+more) <= queueTime+g.trip
}

// holdBack notes that more would have been asked for.
func (g *gauge) holdBack() { g.pressed = true }

// answered notes how long a request took, and how much video had to come first, its own included.
func (g *gauge) answered(took time.Duration, behind int) {
	if g.time(behind) < queueTime/2 {
		g.trip = cmp.Or(g.trip, took) + (took-g.trip)/tripDivisor
	}
	g.trip = min(g.trip, took, longestTrip)
}

// measure notes that video has come.
func (g *gauge) measure(now mesh.Time, arrived int64, awaited bool) {
	span := max(now-g.began, time.Millisecond)
	if awaited && span < fullSample {
		return
	}
	if !g.flowing {
		span = max(span-g.trip, span/4)
	}
	switch sample := float64(arrived-g.arrived) / span.Seconds(); {
	case sample < g.rate && (span < leastSample || !g.pressed && g.measured != 0):
	case sample < g.rate && g.measured == 0:
		g.rate = sample
	default:
		g.rate += (sample - g.rate) * min(span.Seconds()/fullSample.Seconds(), 1) / 2
	}
	if g.began, g.measured = 0, now; awaited {
		g.begin(now, arrived)
		g.flowing = true
	}
}

// abandon ends a sample that shows only how long a source took to fail.
func (g *gauge) abandon() { g.began = 0 }

// review chooses the layers, within a limit on the download if that is not 0. It begins by hoping for all of them.
func (g *gauge) review(now mesh.Time, f stream.Format, limit float64) {
	all := f.Rate(stream.MaxLayers)/climbUse + 1
	if g.rate == 0 {
		g.rate, g.layers = max(all, g.shown), 1
	} else if now-g.measured > f.Delay/2 && g.rate < all {
		g.rate *= 1 + creep*(now-g.checked).Seconds()
	}
	g.checked, g.rate = now, max(min(g.rate, cmp.Or(limit, g.rate)), f.Rate(1))
	for g.layers < len(f.Ladder) && f.Rate(g.layers+1) <= climbUse*g.rate {
		g.layers++
	}
	for g.layers > len(f.Ladder) || f.Rate(g.layers) > g.rate {
		g.layers--
	}
}

// time returns how long so many bytes should take.
func (g *gauge) time(bytes int) time.Duration {
	if g.rate == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / g.rate * float64(time.Second))
}

// longest returns the longest that they may fairly take. Until there is a sample, the link may carry no more than the base.
func (g *gauge) longest(bytes int, f stream.Format) time.Duration {
	if g.measured == 0 && bytes > 0 {
		return time.Duration(min(float64(bytes)/f.Rate(1), f.Segment.Seconds()) * float64(time.Second))
	}
	return 2 * g.time(bytes)
}

// purse is the allowance for upper layers, as a token bucket.
type purse struct {
	bytes  float64
	filled mesh.Time
}

// fill saves up to half a delay of it, since no two segments are the same size.
func (p *purse) fill(now mesh.Time, f stream.Format, rate float64) {
	p.bytes, p.filled = min(p.bytes+rate*(now-p.filled).Seconds(), rate*max(f.Delay/2, 2*f.Segment).Seconds()), now
}

// spend takes bytes out, or puts them back if negative.
func (p *purse) spend(bytes int) { p.bytes -= float64(bytes) }

const (
	// requestCost is about what an answer takes beyond its video, in bytes.
	requestCost = 1000
	// Packets' headers, and the mesh's own messages, leave videoUse of a limit for those.
	videoUse = 0.92
)

// meter keeps to the limit on the download, if there is one. A source sends as fast as it can, so only the asking can do that.
type meter struct {
	limit    float64
	until    mesh.Time // when that will have allowed all that has been counted
	fromMesh int64
}

// count adds bytes, or takes them back if negative.
func (m *meter) count(now mesh.Time, bytes int) {
	if m.limit > 0 {
		m.until = max(m.until, now) + time.Duration(float64(bytes)/(videoUse*m.limit)*float64(time.Second))
	}
}

// share counts what the mesh has brought, given its total so far.
func (m *meter) share(now mesh.Time, fromMesh int64) {
	m.count(now, int(fromMesh-m.fromMesh))
	m.fromMesh = fromMesh
}
