package relay

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// A viewer checks only a parent's notice, and shuns it for the first that is forged. To check anyone's
// would cost a signature each, on the loop that serves every child. So even a genuine one is left to the peer.
func TestARelayChecksNoNoticeItself(t *testing.T) {
	show := script.Final()
	s := newSource(show.Identity)
	notice := wire.Notice(stream.Notice{At: time.Hour}.Sign(show.PrivateKey(), show.Name))
	if s.received(1, script.Eve, mesh.Frame{Head: notice.Append(nil)}); s.notice.At != 0 {
		t.Error("it took a stranger's")
	}
}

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
