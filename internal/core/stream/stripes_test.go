package stream_test

import (
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

func TestEveryBlockOfTheBaseIsInOneStripeAndTheDealMovesOn(t *testing.T) {
	show := script.Final()
	carried := map[int]int64{}
	stripes := show.Segment(show.First).Stripes()
	for seq := show.First; seq < show.First+uint32(stripes.Len()); seq++ {
		m := show.Segment(seq).Manifest
		if m.Blocks(stripes) != m.Base() {
			t.Fatalf("the stripes of segment %d have %b, and its base is %b", seq, m.Blocks(stripes), m.Base())
		}
		for k := range stripes.All() {
			for piece := range m.Blocks(stream.Stripe(k)).All() {
				carried[k] += int64(m.Len(piece))
			}
		}
	}
	for k := range stripes.All() {
		if carried[k] != carried[0] {
			t.Errorf("stripe %d carried %d bytes, and the first %d", k, carried[k], carried[0])
		}
	}
}
