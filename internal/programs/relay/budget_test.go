package relay

import (
	"cmp"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 1200, 2400}}

func TestUploadGoesToEveryBaseBeforeAnyOtherLayer(t *testing.T) {
	base, upload := format.Rate(1), 100.0*mesh.Mbps
	for name, c := range map[string]struct {
		demand
		places, layers int
		meshMbps       float64
	}{
		"idle":                 {demand{}, 180, 3, 90},
		"a few children":       {demand{children: 10}, 180, 3, 50},
		"more":                 {demand{children: 40}, 180, 2, 20},
		"full":                 {demand{children: 180}, 180, 1, 10},
		"a mesh short of base": {demand{children: 10, layers: 1}, 180, 1, 90},
		"televisions":          {demand{children: 10, hls: 40 * mesh.Mbps}, 100, 2, 30},
		"a flood of them":      {demand{children: 10, hls: 85 * mesh.Mbps}, 90, 1, 10},
	} {
		c.format, c.demand.layers = format, cmp.Or(c.demand.layers, 3)
		p := divide(upload, 1, c.demand)
		if p.places != c.places || p.most != 180 || p.layers != c.layers || p.mesh != c.meshMbps*mesh.Mbps || p.hls < 4*mesh.Mbps || p.hls+float64(c.children)*base > upload {
			t.Errorf("%s: %+v", name, p)
		}
	}
	if p := divide(2*uploadPerCore, 2, demand{format: format}); p.most != 2*placesPerCore {
		t.Errorf("two cores: %+v", p)
	}
}

func TestTheMeshIsGivenNoMoreThanTheCoresCanSendOverWebRTC(t *testing.T) {
	const measured = 1100 * mesh.Mbps // for a core
	for _, d := range []demand{{}, {format: format, layers: 3}, {format: format, layers: 3, children: 100}, {format: format, layers: 3, children: 1000}} {
		p := divide(2*uploadPerCore, 2, d)
		sockets := float64(d.children) * format.Rate(p.layers)
		if cores := p.mesh/measured + sockets/uploadPerCore; cores > 2 || p.mesh < 20*mesh.Mbps {
			t.Errorf("with %d children, the mesh has %.0f Mbps, and all takes %.1f cores of 2", d.children, p.mesh/mesh.Mbps, cores)
		}
	}
}

func TestHLSIsRefusedUntilItsDebtIsPaid(t *testing.T) {
	var r ration
	served := 0
	for i := range 100 {
		if r.refill(1000, 1000, time.Second); r.take(mesh.Time(i)*time.Second, 1, 5000) {
			served++
		}
	}
	if served != 20 {
		t.Error(served, "were served")
	}
}

// televisionAmong returns how many segments of 30 a television gets from a relay of 10 Mbps, while strangers take all that they can.
func televisionAmong(strangers mesh.Source) (got int) {
	const base, best = 30_000, 140_000
	var r ration
	for step := range 80 {
		now := mesh.Time(step) * planEvery
		r.refill(9*mesh.Mbps, headroom*base, planEvery)
		for i := range mesh.Source(200) {
			r.take(now, 1+i%strangers, best)
		}
		if step >= 20 && step%2 == 0 && r.take(now, 0, base) {
			got++
		}
	}
	return got
}

func TestAFewAddressesCannotTakeAllTheHLS(t *testing.T) {
	for _, strangers := range []mesh.Source{1, 10} {
		if got := televisionAmong(strangers); got < 30 {
			t.Errorf("beside %d, the television got %d of 30", strangers, got)
		}
	}
}

func TestAHundredAddressesCannotTakeAllTheHLS(t *testing.T) {
	if got := televisionAmong(100); got < 30 {
		t.Errorf("the television got %d of 30", got)
	}
}
