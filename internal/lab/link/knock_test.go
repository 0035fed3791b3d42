package link

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/transport"
)

func TestADialReachesAnOriginAsSoonAsItsMachineIsBack(t *testing.T) {
	for down := 300 * time.Millisecond; down < 3*time.Second; down += 370 * time.Millisecond {
		w := newTestMesh(Config{Upload: fast}, Config{Upload: fast})
		w.do(ann, func(l *Link) { l.Send(tracker, control(10)) })
		w.run(2 * time.Second)
		w.links[mesh.Origin].Detach(w.now)
		for _, viewer := range []mesh.Addr{ann, bob} { // with a stale socket, and with none
			w.do(viewer, func(l *Link) { l.Dial(mesh.Origin, tracker) })
		}
		w.run(down)
		w.restart()
		w.run(transport.KnockEvery + (1+socketTrips+1+handshakeTrips)*2*oneWay)
		for _, viewer := range []mesh.Addr{ann, bob} {
			if !w.links[viewer].wire.connected(mesh.Origin) {
				t.Errorf("after an outage of %v, viewer %d is not back", down, viewer)
			}
		}
	}
}
