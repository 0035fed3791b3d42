package dashboard

import (
	"testing"

	"layermesh/internal/lab/bubble"
)

func TestAMemberThatHasBeenAwayShowsTheOthersAudience(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := group{}
		a, b, _ := g.start("a"), g.start("b"), g.start("c")
		feed := a.feeding("x", "10.0.0.1")
		g.pass(t, 30, feed)
		delete(g, "b")
		g.pass(t, 12, feed)
		g["b"], b.Census.Audience = b, 1
		if b.tick(); !b.facts.Counting {
			t.Error("it believes its own count at once")
		}
		g.pass(t, 1, feed)
		b.wantMetrics(t, "audience 10")
		a.wantMetrics(t, "audience 10")
		g.pass(t, 12, feed)
		b.wantMetrics(t, "audience 1")
	})
}
