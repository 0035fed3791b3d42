package encode

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// crew decides what each segment is to be, and keeps a worker for each of its renditions.
// An ffmpeg cannot be given new settings, so it is replaced between two segments, and finishes what it has in hand meanwhile.
type crew struct {
	Config
	cadence media.Cadence
	log     *slog.Logger
	start   func(args []string) *worker

	governor governor
	group    stream.Group  // of the next segment
	lanes    []*lane       // by layer; nil for one that has no rendition of its own
	span     time.Duration // dealt since the load was measured
	load     float64
}

func newCrew(c Config, cadence media.Cadence, log *slog.Logger, start func([]string) *worker) *crew {
	c.Cores = cmp.Or(c.Cores, runtime.GOMAXPROCS(0))
	cores := c.plannedLoad()*float64(c.Cores) - feedCores*cadence.FPS()*float64(c.Size.Width*c.Size.Height)/usualPixels
	w := &crew{
		Config: c, cadence: cadence, log: log, start: start,
		governor: governor{cores: cores}, group: stream.Group{Length: 1}, lanes: make([]*lane, len(c.Ladder)),
	}
	if w.patterned() {
		w.group.Length = stream.GroupLength(c.Segment)
	}
	w.governor.begin(w.firstLevel(), w.costs())
	return w
}

// firstLevel returns the effort that is safe to begin with. Only a live encoder has reason to make its pictures smaller.
func (c *crew) firstLevel() int {
	heavy := func(r rendition) bool { return r.cores() > firstShare*float64(c.Cores) }
	level := 0
	for level < quickestWhole && slices.ContainsFunc(c.renditions(c.cadence, level), heavy) {
		level++
	}
	if c.Live {
		return max(level, c.governor.planned(c.costs()))
	}
	return level
}

// patterned reports whether the renditions above the base can be held to the pattern that groups need.
func (c *crew) patterned() bool {
	return c.Codec == x264 && !c.Ungrouped && c.cadence.Frames >= leastFrames && len(c.Ladder) > 1
}

// next returns the plan of the next segment.
func (c *crew) next() plan {
	if c.Advice != nil && c.group.Place == 0 {
		c.follow()
	}
	p := plan{ladder: c.Ladder, group: c.group}
	for _, r := range c.renditions(c.cadence, c.level()) {
		p.parts = append(p.parts, c.assign(r))
	}
	for j, kbps := range renditionRates(c.Ladder) {
		if kbps == 0 {
			c.retire(j)
		}
	}
	p.load = c.load
	c.span += c.cadence.Length
	c.group = c.group.Next()
	return p
}

// follow takes the origin's advice. The top is split only if that leaves it as many frames as the base has.
func (c *crew) follow() {
	was, _ := RatesOf(c.Ladder)
	rates, known := c.Advice()
	rates.Base = was.Base // which holds for a whole match
	next := c.Config
	next.Ladder = Following(rates)
	if !known || next.Validate() != nil {
		rates = was
	}
	if rates != was {
		c.log.Info("following the audience", "middle_kbps", rates.Middle, "top_kbps", rates.Top)
	}
	c.Ladder = Following(rates)
	if c.patterned() && halvesBase(c.cadence) {
		c.Ladder = splitTop(c.Ladder, usualSpare)
	}
}

// assign returns a rendition's part in the next segment. It starts a worker if there is none with those settings.
func (c *crew) assign(r rendition) part {
	old, g := c.lanes[r.layer], c.group
	if old != nil && g.Place > 0 { // HLS has one size for a whole group
		r.size = old.size
	}
	patterned := r.layer > 0 && c.patterned()
	r.grouped = patterned && g.Length > 1 && (c.Waiting == nil || !c.Waiting())
	if !r.grouped {
		g = stream.Group{Length: 1}
	}
	fresh := old == nil || old.rendition != r
	if fresh {
		c.replace(r, c.videoArguments(r, g, patterned))
	}
	key := fresh || g.Place == 0
	return part{lane: c.lanes[r.layer], key: key, order: order(r.cadence.Frames, g, key)}
}

// level measures the load if it is time to, and returns which of the efforts to make.
func (c *crew) level() int {
	measured := c.span
	if measured >= leastSpan {
		c.load, c.span = c.busiest().Seconds()/measured.Seconds(), 0
	}
	if c.Codec != x264 || c.Preset != "" {
		return 0
	}
	costs := c.costs()
	if c.Live && measured >= leastSpan {
		c.governor.judge(c.load, measured, costs)
	}
	return c.governor.choose(costs)
}

// costs returns the cores that the ladder would take at each effort.
func (c *crew) costs() []float64 {
	costs := make([]float64, len(efforts))
	for level := range costs {
		for _, r := range c.renditions(c.cadence, level) {
			costs[level] += r.cores()
		}
	}
	return costs
}

// busiest returns the longest that a worker has kept its pictures waiting since it was last asked.
func (c *crew) busiest() (busy time.Duration) {
	for _, l := range c.lanes {
		if l != nil {
			busy = max(busy, time.Duration(l.busy.Swap(0)))
		}
	}
	return busy
}

// replace has a rendition made by a new worker.
func (c *crew) replace(r rendition, args []string) {
	c.retire(r.layer)
	c.lanes[r.layer] = &lane{rendition: r, worker: c.start(args)}
	c.log.Info("encoding", "layer", r.layer+1, "size", fmt.Sprintf("%dx%d", r.size.Width, r.size.Height), "fps", fmt.Sprintf("%.4g", r.cadence.FPS()),
		"video_kbps", r.kbps, "codec", c.Codec, "preset", c.presetOf(r))
}

func (c *crew) retire(j int) {
	if c.lanes[j] != nil {
		close(c.lanes[j].in)
		c.lanes[j] = nil
	}
}

// dismiss lets every worker finish.
func (c *crew) dismiss() {
	for j := range c.lanes {
		c.retire(j)
	}
}
