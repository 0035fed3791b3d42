package relay

import (
	"testing"

	"layermesh/internal/core/peer"
)

func TestABurstOfSkipsDoesNotCostTelevisionsTheNextSegment(t *testing.T) {
	p := player{&Relay{plays: make(chan peer.Play, mostWaiting)}}
	for seq := range uint32(100) {
		p.Play(0, peer.Play{Seq: seq})
	}
	waiting := len(p.plays)
	if p.Play(0, peer.Play{Seq: 100, Layers: 1}); len(p.plays) == waiting {
		t.Error("it was dropped")
	}
}
