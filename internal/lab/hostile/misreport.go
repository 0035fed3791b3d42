package hostile

import (
	"math"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// The ends of what a rate on the wire can say. Zero would be no opinion at all.
const (
	leastSaid = 1.001
	mostSaid  = math.MaxUint32
)

// misreporter fetches and serves like anyone else, so that it is trusted, but every
// figure that it gives for the mesh's capacity is the same extreme. What it says of its
// own upload and aim stays true, since that decides what it is asked for and offered.
type misreporter struct {
	*host
	said   float64
	layers int // that it says the tide gives it
}

func (r *misreporter) Send(to mesh.Addr, f mesh.Frame) {
	switch wire.KindOf(f) {
	case wire.KindAdvert:
		_ = r.advert.Decode(f)
		r.advert.Report.Supply, r.advert.Report.Yield = r.said, r.said/wire.YieldScale
		r.advert.Report.Lateness = 1 / r.said
		if r.advert.Report.Aim > 0 { // none would say that it is queued
			r.advert.Report.Aim = r.layers
		}
		r.say(to, &r.advert, nil)
	case wire.KindHello:
		var m wire.Hello
		_ = m.Decode(f)
		m.Room, m.Means = 1-1/r.said, wire.Means{Supply: r.said, Tide: r.said, Most: r.said}
		r.say(to, &m, nil)
	default:
		r.Network.Send(to, f)
	}
}
