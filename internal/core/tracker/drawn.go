package tracker

import (
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// mostDrawn is how many times a layer's rate a viewer is believed to have taken. An encoder may be over its rates, and some is fetched twice.
const mostDrawn = 2

// Drawn is what the audience has taken from the CDN: in bytes, or in bytes a second.
type Drawn struct {
	Base  float64 // with the manifests
	Upper float64
}

// All adds the two.
func (d Drawn) All() float64 { return d.Base + d.Upper }

// RateSince returns how fast a total has grown from an earlier one. A census that has begun again gives nothing.
func (d Drawn) RateSince(earlier Drawn, elapsed time.Duration) Drawn {
	return Drawn{max(d.Base-earlier.Base, 0) / elapsed.Seconds(), max(d.Upper-earlier.Upper, 0) / elapsed.Seconds()}
}

// add counts what one viewer has taken between two reports, for the viewers whom it stands for.
func (d *Drawn) add(f stream.Format, before, after wire.Drawn, elapsed time.Duration, viewers float64) {
	video := mostDrawn * (elapsed + f.Delay).Seconds()
	grown := func(before, after uint64, rate float64) float64 {
		return viewers * min(float64(after-min(before, after)), rate*video)
	}
	d.Base += grown(before.Base, after.Base, f.Rate(1))
	d.Upper += grown(before.Upper, after.Upper, f.Rate(stream.MaxLayers)-f.Rate(1))
}

// SetFormat gives the broadcast's, which bounds what a viewer can have taken from the CDN. Until then, nothing is counted.
func (t *Tracker) SetFormat(f stream.Format) {
	if t.census != nil {
		t.census.format = f
	}
}
