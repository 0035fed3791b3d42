package encode

import (
	"log/slog"
	"time"

	"layermesh/internal/video/feed"
)

// reportEvery is how many segments each report covers.
const reportEvery = 10

// reporter logs the rate and the load.
type reporter struct {
	log     *slog.Logger
	segment time.Duration

	count int
	bytes int64   // since the last report
	load  float64 // summed likewise
}

func (r *reporter) add(s Segment, p plan) {
	for _, layer := range s.Layers {
		r.bytes += int64(len(layer))
	}
	r.load += p.load
	r.count++
	if r.count%reportEvery != 0 {
		return
	}
	load := r.load / reportEvery
	log := r.log.With("segments", r.count, "kbps", r.bytes*8/(reportEvery*r.segment).Milliseconds(), "busy_percent", int(100*load))
	if load > tooBusy {
		log.Warn("the encoder has no time to spare; " + feed.Remedy)
	} else {
		log.Info("encoded")
	}
	r.bytes, r.load = 0, 0
}
