package serving

import (
	"testing"
	"time"

	"layermesh/internal/core/wire"
)

func TestAnUplinkHasFallenOnlyIfMuchVideoIsStuckOnTheWayToEveryChild(t *testing.T) {
	const now = time.Hour
	for _, c := range []struct {
		why             string
		children, bytes int
		delay           time.Duration // in the first child's receipt, which has just come
		want            bool
	}{
		{"a trickle gets through", 5, 50_000, 900 * time.Millisecond, true},
		{"one child is reached promptly", 5, 50_000, 20 * time.Millisecond, false},
		{"two could be slow on purpose", 2, 500_000, 900 * time.Millisecond, false},
		{"little was sent", 5, 5000, 900 * time.Millisecond, false},
	} {
		var children []*Child
		for range c.children {
			children = append(children, &Child{Seeded: Seeded{Testimony: Testimony{Awaited: now - time.Second, unseen: c.bytes}}})
		}
		children[0].Testimony.note(now, wire.Receipt{Sent: wire.StampAt(now - time.Second), Delay: c.delay})
		if got := Fallen(now, children); got != c.want {
			t.Errorf("%s: fallen is %v", c.why, got)
		}
	}
}
