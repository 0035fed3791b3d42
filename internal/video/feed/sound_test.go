package feed

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"layermesh/internal/video/media"
)

func TestSoundFollowsAClockThatDriftsOrJittersWithoutABreak(t *testing.T) {
	for name, c := range map[string]struct{ rate, jitterMs float64 }{"even": {1, 0}, "slow": {1.0005, 0}, "fast": {0.9995, 0}, "jittery": {1, 20}} {
		var s soundtrack
		random, taken, breaks := rand.New(rand.NewPCG(1, 2)), int64(0), 0
		const packets, settled = 10000, 100
		for i := range packets {
			due := float64(i*media.PacketSamples) * c.rate
			ms := math.Round(due/samplesPerMs + c.jitterMs*(2*random.Float64()-1))
			s.add(int64(ms)*samplesPerMs, bytes.Repeat([]byte{1}, media.PacketSamples*media.SampleLen))
			until := max(taken, s.end)
			if sound := s.take(taken, until); i > settled && bytes.IndexByte(sound, 0) >= 0 {
				breaks++
			}
			taken = until
			if off := math.Abs(float64(s.end-media.PacketSamples)-due) / samplesPerMs; i > settled && off > 4+c.jitterMs {
				t.Fatalf("%s: packet %d is %.1f ms from its place", name, i, off)
			}
		}
		if breaks > 0 || len(s.packets) != 0 {
			t.Errorf("%s: %d breaks, and %d bytes left", name, breaks, len(s.packets))
		}
	}
}
