package hls

import (
	"math"
	"time"

	"layermesh/internal/core/stream"
)

// A variant's BANDWIDTH is its highest rate over half a target duration or more (RFC 8216, 4.1 and 4.3.4.2).

const (
	// A transport stream is packaging times what it carries, and has packetPadding bits a second of part-filled
	// packets, and countPadding bits a segment for its counters.
	packaging     = 1.03
	packetPadding = 50_000
	countPadding  = 22_500
	// soundBits is the usual rate of the sound, which the ladder counts only in the base.
	soundBits = 48_000
	// The encoder's busiest second of ordinary video is about 1.3 times its rate. A player must be told before that comes.
	usualPeak = 1.35
)

// averageBits returns the nominal bits a second of the j'th variant, counting from 0.
func averageBits(f stream.Format, adds stream.Layers, j int) float64 {
	kbps := f.Ladder[j]
	if adds.Has(j) {
		j--
		kbps += f.Ladder[j]
	}
	return float64(1000*kbps+min(j, 1)*soundBits)*packaging + packetPadding + countPadding/f.Segment.Seconds()
}

// peak is the highest rate that one variant has had.
type peak struct {
	latest []int // the lengths of its segments, in bytes
	bits   float64
}

func (p *peak) add(bytes int, length time.Duration) {
	n := int(math.Ceil(targetOf(length) / 2 / length.Seconds()))
	p.latest = append(p.latest[max(len(p.latest)+1-n, 0):], bytes)
	total := 0
	for _, bytes := range p.latest {
		total += bytes
	}
	p.bits = max(p.bits, math.Ceil(8*float64(total)/(float64(n)*length.Seconds())))
}
