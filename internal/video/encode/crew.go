package encode

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"time"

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
	lanes    []*lane       // for each layer
	span     time.Duration // dealt since the load was measured
	load     float64
}

func newCrew(c Config, cadence media.Cadence, log *slog.Logger, start func([]string) *worker) *crew {
	cores := plannedLoad * float64(cmp.Or(c.Cores, runtime.GOMAXPROCS(0)))
	cores -= feedCores * cadence.FPS() * float64(c.Size.Width*c.Size.Height) / usualPixels
	w := &crew{
		Config: c, cadence: cadence, log: log, start: start,
		governor: governor{cores: cores, patience: firstPatience}, lanes: make([]*lane, len(c.Ladder)),
	}
	if c.Live {
		w.governor.begin(w.costs())
	}
	return w
}

// next returns the plan of the next segment.
func (c *crew) next() plan {
	p := plan{ladder: c.Ladder}
	for j, r := range c.renditions(c.cadence, c.level()) {
		if c.lanes[j] == nil || c.lanes[j].rendition != r {
			c.replace(j, r)
		}
		p.parts = append(p.parts, part{lane: c.lanes[j]})
	}
	p.load = c.load
	c.span += c.cadence.Length
	return p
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

// replace has a layer made by a new worker.
func (c *crew) replace(j int, r rendition) {
	c.retire(j)
	c.lanes[j] = &lane{rendition: r, worker: c.start(c.videoArguments(r))}
	c.log.Info("encoding", "layer", j+1, "size", fmt.Sprintf("%dx%d", r.size.Width, r.size.Height), "fps", fmt.Sprintf("%.4g", r.cadence.FPS()),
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
