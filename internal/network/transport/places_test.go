package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
)

// relayStack has a relay's upload.
type relayStack struct{ Stack }

func (relayStack) Capacity() float64 { return 100 * mesh.LeastFeed }

func TestARelayHasAConnectionMoreForEachChildThatItCanFeed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.stack = relayStack{r.stack}
	for range maxConns + 101 {
		r.neighbourAt("192.0.2.1").used = node.Now()
	}
	if len(r.conns) != maxConns+100 {
		t.Errorf("it has %d", len(r.conns))
	}
}
