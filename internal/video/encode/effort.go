package encode

import (
	"math"
	"time"
)

// effort is how hard x264 works.
type effort struct {
	preset, params string
	cores          float64 // for 720p30 at 1,200 kbit/s, on a server of 2023
	mostLines      int     // if not 0, pictures are made this small
}

// efforts runs from the best picture to the quickest. With over four references, 1080p would pass level 4.2.
var efforts = []effort{
	{preset: "slow", params: ":ref=4", cores: 2.1},
	{preset: "medium", cores: 1.45},
	{preset: "medium", params: ":partitions=i8x8,i4x4:ref=2", cores: 1.05},
	{preset: "veryfast", params: ":trellis=1", cores: 0.6},
	{preset: "superfast", params: ":mbtree=1", cores: 0.35},
	{preset: "superfast", params: ":mbtree=1", cores: 0.35, mostLines: 540},
	{preset: "superfast", params: ":mbtree=1", cores: 0.35, mostLines: 360},
	{preset: "superfast", params: ":mbtree=1", cores: 0.35, mostLines: 180},
}

const (
	// quickestWhole is the last of the efforts that keeps the pictures' size.
	quickestWhole = 4

	// The cores of an effort are for so many pixels a second, and so many kbit/s. Of the work, bitsShare goes by the bits.
	usualPixels, usualKbps, bitsShare = 1280 * 720 * 30, 1200, 0.3
	// feedCores is what it takes to decode a feed of usualPixels, and to pass its frames on.
	feedCores = 0.3
	// plannedLoad is how much of the machine is planned for. The rest is for hard scenes.
	plannedLoad = 0.8
	// firstShare is how much of it one ffmpeg gets at first. Its threads wait for each other, so it cannot fill a machine as two can.
	firstShare = 0.4

	// Beyond tooBusy of the time, one hard scene puts the encoder behind live.
	tooBusy = 0.9
	// mostStrain lets a hiccup pass. It is also about how far behind the encoder falls before it eases off.
	mostStrain = 300 * time.Millisecond
	// easedLoad is what an encoder that was too busy aims for. It leaves time to catch up.
	easedLoad = 0.7
	// leastSpan is the least video by which the load is judged.
	leastSpan = time.Second
	// A better effort is tried after firstPatience. Each time that one fails, the wait for it doubles, up to mostPatience.
	firstPatience, mostPatience = 30 * time.Second, 16 * time.Minute
)

// cores returns about what a rendition takes to encode.
func (r rendition) cores() float64 {
	pixels := r.cadence.FPS() * float64(r.size.Width*r.size.Height)
	return r.effort.cores * math.Pow(pixels/usualPixels, 1-bitsShare) * math.Pow(float64(r.kbps)/usualKbps, bitsShare)
}

// governor chooses the best effort that the machine has time for. It begins with what the number of
// cores suggests, and never goes beyond that. It learns from the workers that they are slower, or shared.
type governor struct {
	cores  float64       // for the workers
	eased  int           // by how many efforts it is below what those suggest
	strain time.Duration // how much longer than tooBusy allows the workers have lately been busy
	calm   time.Duration // since the last change
	// It waits for patience before it tries again where it last failed, which is so many efforts below too.
	failed   int
	patience time.Duration // 0 if that no longer holds
}

// planned returns the best of the efforts that fits the cores, given what each would cost.
func (g *governor) planned(costs []float64) int {
	level := 0
	for level < len(costs)-1 && costs[level] > g.cores {
		level++
	}
	return level
}

// begin has it start with no better than some effort. The others are tried once that has left time to spare.
func (g *governor) begin(level int, costs []float64) {
	g.eased = max(level-g.choose(costs), 0)
}

// choose returns which of the efforts to make.
func (g *governor) choose(costs []float64) int {
	best := min(g.planned(costs), quickestWhole)
	g.eased = min(g.eased, len(costs)-1-best)
	return best + g.eased
}

// judge takes the share of the time for which the busiest worker was busy, over a span of video.
func (g *governor) judge(load float64, span time.Duration, costs []float64) {
	g.strain = max(g.strain+time.Duration((load-tooBusy)*float64(span)), 0)
	if g.strain > mostStrain {
		g.ease(load, costs)
	} else if load < easedLoad {
		g.rest(span)
	}
}

// rest counts time that was to spare, and tries the next better effort once there has been enough.
func (g *governor) rest(span time.Duration) {
	g.calm += span
	if g.calm < firstPatience {
		return
	}
	if g.eased <= g.failed {
		g.patience = 0
	}
	if g.eased > 0 && (g.eased-1 != g.failed || g.calm >= g.patience) {
		g.eased, g.calm = g.eased-1, 0
	}
}

// ease goes at once to an effort that would have left time to spare.
func (g *governor) ease(load float64, costs []float64) {
	if g.eased != g.failed {
		g.patience = 0
	}
	g.failed, g.patience = g.eased, min(2*max(g.patience, firstPatience), mostPatience)
	g.strain, g.calm = 0, 0
	level := g.choose(costs)
	affordable := costs[level] * easedLoad / load
	for ; level < len(costs)-1 && costs[level] > affordable; level++ {
		g.eased++
	}
}
