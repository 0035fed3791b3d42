package relay

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// Neither the mesh nor the port is given more than mostShare of the upload. The relay's own
	// requests go by the one, and newcomers and /healthz must be answered on the other.
	mostShare = 0.9
	// headroom covers headers, manifests, segments that are over their rate, and newcomers catching up.
	headroom = 1.25
	// However much televisions take, places are counted as if it were no more than
	// mostHLS of the port. Anyone can fetch segments, and nobody is promised them.
	mostHLS = 0.5
	// Televisions always have leastHLS of the port, out of the children's headroom.
	leastHLS = 0.05
	// mostPlaces leaves a quarter of the gate's connections for HLS and the queue.
	mostPlaces = 6000
	// A core is trusted with half to two thirds of what `make bench-relay` found that it can carry.
	// Beyond all of that, children time out and come back, and their handshakes sink the rest.
	placesPerCore = 600
	uploadPerCore = 1000 * mesh.Mbps
	// A core carries over 1,100 Mbps of WebRTC, by `make bench-cost`. One socket and one loop can use only meshCores.
	meshPerCore = 800 * mesh.Mbps
	meshCores   = 3
)

// demand is what a relay's upload is wanted for.
type demand struct {
	format   stream.Format
	layers   int     // that the relay fetches: only the base, while the mesh is short of that
	children int     // who have places
	hls      float64 // bytes a second, for televisions and caches
	replays  float64 // likewise, but they give way to all that is live
	ceded    float64 // the part of the relay that its other streams have
}

// plan is a division of the upload.
type plan struct {
	places    int     // for children over HTTPS
	most      int     // who may keep theirs: none is put out for a television
	layers    int     // for each of them
	hls, mesh float64 // the most for each, in bytes a second
	replays   float64 // likewise
}

// divide gives every child its base, then HLS what it takes, then the children as many more
// layers as all of them can have. Replays and then the mesh have the rest.
func divide(upload float64, cores int, d demand) plan {
	port, places := mostShare*upload, int((1-d.ceded)*float64(min(cores*placesPerCore, mostPlaces)))
	// The mesh has the cores that the port leaves.
	meshBeside := func(taken float64) float64 {
		return min(upload-taken, port, meshPerCore*min(float64(cores)-taken/uploadPerCore, meshCores))
	}
	if len(d.format.Ladder) == 0 { // nothing has been broadcast, so nobody costs anything yet
		return plan{places: places, most: places, layers: 1, hls: port, mesh: meshBeside(0)}
	}
	cost := func(layers int) float64 { return headroom * d.format.Rate(layers) }
	fit := func(upload float64) int { return min(int(upload/cost(1)), places) }
	taken := func(layers int) float64 { return float64(d.children)*cost(layers) + headroom*d.hls }
	p := plan{places: fit(port - min(d.hls, mostHLS*port)), most: fit(port), layers: 1, hls: max(port-float64(d.children)*cost(1), leastHLS*port)}
	for p.layers < d.layers && taken(p.layers+1) <= port {
		p.layers++
	}
	p.replays = max(port-taken(p.layers), 0)
	p.mesh = meshBeside(min(taken(p.layers)+headroom*d.replays, port))
	return p
}
