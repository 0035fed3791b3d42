package relay

import (
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/stream"
)

const (
	// portShare is the most of the upload that WebSockets and HLS are promised. The mesh
	// keeps the rest, since the relay's own requests go that way.
	portShare = 0.9
	// headroom covers headers, adverts, segments that are over their rate, and newcomers catching up.
	headroom = 1.25
	// However much televisions take, places are counted as if it were no more than
	// mostHLS of the port. Anyone can fetch segments, and nobody is promised them.
	mostHLS = 0.5
	// mostPlaces leaves a quarter of the gate's connections for HLS and the queue.
	mostPlaces = 6000
)

// budget divides a relay's upload. Every child's base comes first; then HLS; then the base in the
// mesh, if that is short of it; then the children's other layers. The mesh has all that is left.
type budget struct {
	upload float64
	tight  bool // the mesh
}

// plan is a division of the upload.
type plan struct {
	places    int     // for children on WebSockets
	most      int     // who may keep theirs: none is put out for a television
	layers    int     // for each of them
	hls, mesh float64 // the most for each, in bytes a second
}

// demand is what a plan goes by. Rates are in bytes a second.
type demand struct {
	format   stream.Format
	children int
	hls      float64
	supply   float64 // of the mesh, or 0 if that is not known
}

func (b *budget) plan(d demand) plan {
	port := portShare * b.upload
	if len(d.format.Ladder) == 0 { // nothing has been broadcast, so nobody costs anything yet
		return plan{places: mostPlaces, most: mostPlaces, layers: 1, hls: port, mesh: b.upload}
	}
	cost := func(layers int) float64 { return headroom * d.format.Rate(layers) }
	if cover := d.supply / d.format.Rate(1); cover > 0 {
		b.tight = cover < admission.TightCover || b.tight && cover < admission.RoomyCover
	}
	fit := func(upload float64) int { return min(int(upload/cost(1)), mostPlaces) }
	p := plan{places: fit(port - min(d.hls, mostHLS*port)), most: fit(port), layers: 1, hls: max(port-float64(d.children)*cost(1), 0)}
	taken := func(layers int) float64 { return float64(d.children)*cost(layers) + headroom*d.hls }
	for !b.tight && p.layers < len(d.format.Ladder) && taken(p.layers+1) <= port {
		p.layers++
	}
	p.mesh = b.upload - min(taken(p.layers), port)
	return p
}
