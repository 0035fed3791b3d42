package httpd

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestWhatIsReservedGoesBeforeAnyCrowd(t *testing.T) {
	ls, promised := newLanes(1e6), new(conn)
	for source := range mesh.Source(100) {
		ls.light.turns.Push(source, turn{weight: quantum})
		ls.heavy.turns.Push(source, turn{weight: quantum})
	}
	ls.reserved.turns.Push(0, turn{conn: promised, weight: quantum})
	var first *conn
	if ls.step(func(t turn) bool { first = t.conn; return true }, nil); first != promised {
		t.Error("another went first")
	}
}

// After an outage a relay's children all catch up at once. Their
// places are counted to fill nine tenths of the port, and the rest is meant for newcomers and /healthz.
func TestChildrenWhoCatchUpLeaveANewConnectionItsTurn(t *testing.T) {
	const upload, children, began = 4 * mesh.Mbps, 7, time.Hour
	ls, now := newLanes(upload), began
	ask := func(c *conn) { ls.reserved.turns.Push(c.source, turn{conn: c, weight: quantum}) }
	for source := range mesh.Source(children) {
		ask(&conn{source: source})
	}
	ls.light.arrivals.Push(children, new(conn))
	for admitted := false; !admitted && now < began+time.Minute; {
		var served *conn
		ls.step(func(t turn) bool { served = t.conn; return true }, func(*conn) bool { admitted = true; return true })
		if served != nil {
			now += time.Duration(float64(time.Second) * quantum / upload)
			ask(served)
		}
	}
	if now-began > time.Second {
		t.Errorf("a new connection waited %v", (now - began).Round(100*time.Millisecond))
	}
}
