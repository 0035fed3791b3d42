package tracker

import (
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

var twoLayers = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 1600}}

// drawnRate returns the census's rate for an audience in which each viewer says that it takes so many times the stream.
func drawnRate(t *testing.T, viewers int, streams func(mesh.Addr) float64) Drawn {
	c := newCrowd(t, 2)
	c.trackers[0].SetFormat(twoLayers)
	c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
		base := uint64(streams(viewer) * twoLayers.Rate(1) * (c.now - script.Start).Seconds())
		m.Drawn = wire.Drawn{Base: base, Upper: 4 * base}
		return true
	}
	c.arrive(viewers, 30*time.Second)
	c.run(time.Minute)
	before := c.trackers[0].Census(c.now).Drawn
	c.run(70 * time.Second)
	return c.trackers[0].Census(c.now).Drawn.RateSince(before, 70*time.Second)
}

func TestTheCensusEstimatesWhatALargeAudienceTakesFromTheCDN(t *testing.T) {
	const viewers = 24_000
	got := drawnRate(t, viewers, func(a mesh.Addr) float64 { return float64(a % 2) })
	if want := viewers / 2 * twoLayers.Rate(1); math.Abs(got.Base/want-1) > 0.15 || math.Abs(got.Upper/got.Base-4) > 0.01 {
		t.Errorf("it gave %+v bytes a second, for %v of base and four times that above it", got, want)
	}
}

func TestOneViewersWordOfTheCDNCountsForOnlyAFewStreams(t *testing.T) {
	got := drawnRate(t, 240, func(a mesh.Addr) float64 {
		if a == script.Crowd+1 {
			return 1e6
		}
		return 0
	})
	if streams := got.All() / twoLayers.Rate(2); streams < 1 || streams > 5 {
		t.Errorf("it counted for %.1f streams", streams)
	}
}
