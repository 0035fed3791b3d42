package tracker

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// mostDrawn is how many times a layer's rate a viewer is believed to have taken. An encoder may be over its rates, and some is fetched twice.
const mostDrawn = 2

// Drawn is what the audience has taken from the CDN: in bytes, or in bytes a second.
type Drawn struct {
	Base  float64 // with the manifests
	Upper float64
	// These add up to Base. The live part is by ward.
	Replayed float64
	Live     [wire.Wards]float64
	// Files is what the CDN would have sent of a sliced stream, had there been no mesh. Less All, that is the saving.
	Files float64
	// OneBase is the bytes a second of one viewer's base, by which to tell how many have taken something.
	OneBase float64
}

// All adds the two.
func (d Drawn) All() float64 { return d.Base + d.Upper }

// RateSince returns how fast a total has grown from an earlier one. A census that has begun again gives nothing.
func (d Drawn) RateSince(earlier Drawn, elapsed time.Duration) Drawn {
	rate := func(now, before float64) float64 { return max(now-before, 0) / elapsed.Seconds() }
	r := Drawn{Base: rate(d.Base, earlier.Base), Upper: rate(d.Upper, earlier.Upper), Replayed: rate(d.Replayed, earlier.Replayed), OneBase: d.OneBase}
	r.Files = rate(d.Files, earlier.Files)
	for ward := range r.Live {
		r.Live[ward] = rate(d.Live[ward], earlier.Live[ward])
	}
	return r
}

// wardOf returns the ward of a source, given its disguise.
func wardOf(source uint32) int { return int(source % wire.Wards) }

// add counts what one viewer has taken between two reports, for the viewers whom it stands for. It returns its rate of the live base.
func (d *Drawn) add(f stream.Format, ward int, before, after wire.Drawn, elapsed time.Duration, viewers float64) float64 {
	video := mostDrawn * (elapsed + f.Delay).Seconds()
	grown := func(before, after uint64, rate float64) float64 {
		return viewers * min(float64(after-min(before, after)), rate*video)
	}
	base := f.Rate(1)
	if f.Sliced { // all of its ranges count as the base
		base = f.Rate(stream.MaxLayers)
		d.Files += grown(before.Files, after.Files, base)
	}
	live, replayed := grown(before.Base, after.Base, base), grown(before.Replayed, after.Replayed, f.Rate(1))
	d.Base, d.Live[ward], d.Replayed = d.Base+live+replayed, d.Live[ward]+live, d.Replayed+replayed
	d.OneBase = f.Rate(1)
	d.Upper += grown(before.Upper, after.Upper, f.Rate(stream.MaxLayers)-f.Rate(1))
	return live / viewers / max(elapsed, reportEvery).Seconds()
}

// Claim is what one viewer on the panel asks of the CDN.
type Claim struct {
	Ward    int
	Lot     float64
	Rate    float64 // the bytes a second of the live base that it has lately taken
	Waiting bool    // for a picture
	Viewers float64 // for whom it stands
}

// Claims returns those of the panel.
func (t *Tracker) Claims(now mesh.Time) (claims []Claim) {
	c := t.census
	floor := c.floor(now)
	for i, s := range c.seats.values {
		if s.rank >= floor && s.lapse == 0 {
			claims = append(claims, Claim{wardOf(s.source), servers.Lot(c.seats.keys[i]), s.drawing, s.layers == 0 && s.state != mesh.OffAir, 1 / share(floor)})
		}
	}
	return claims
}

// SetFormat gives the broadcast's, which bounds what a viewer can have taken from the CDN. Until then, nothing is counted.
func (t *Tracker) SetFormat(f stream.Format) {
	if t.census != nil {
		t.census.format = f
	}
}
