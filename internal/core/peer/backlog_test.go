package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// The manifests of a backlog come before its blocks, and the tracker's answer comes with them.
func TestParentsAreNotBlamedForWhatAnOutageHeldBack(t *testing.T) {
	t.Parallel()
	all := []mesh.Addr{ann, bob, cat, dan, eve}
	for i := range mesh.Addr(3) {
		all = append(all, script.Crowd+i)
	}
	v := watching(t, all...)
	for _, q := range v.parents {
		q.holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	}
	v.offAir = v.Now
	v.run(5500 * time.Millisecond)
	v.wipe()
	v.offAir = 0
	v.run(2500 * time.Millisecond)
	for _, addr := range all {
		if v.Told(addr, wire.KindUnsubscribe) {
			t.Errorf("it left %v just as the backlog was on its way", addr)
		}
	}
}
