package httpd

import (
	"net"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
	"layermesh/internal/network/node"
)

func TestANewEncoderGetsThroughAFloodFromManySources(t *testing.T) {
	if known.Bug(t, "new-26", `after 300 strangers, the encoder is turned away`) {
		return
	}
	const encoder = 1
	for _, strangers := range []mesh.Source{10, 300} {
		g := &Guard{places: maxStrangers, strangers: map[string]*guarded{}}
		// A bucket that has seen a later time does not refill, so all of this happens in one instant, however slow the machine is.
		g.public.turns.Spend(node.Now()+24*time.Hour, 0, 0, strangerRate, strangerRate)
		admits := func(source mesh.Source) bool {
			socket, _ := net.Pipe()
			c := &guarded{Conn: socket, guard: g, source: source}
			return g.enter(c) != c
		}
		for stranger := range strangers {
			admits(encoder + 1 + stranger)
		}
		if !admits(encoder) {
			t.Fatalf("after %d strangers, the encoder is turned away before it can show its token", strangers)
		}
	}
}
