package dashboard

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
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

func TestAMachineThatIsNoMemberIsRedWhenTheMembersAre(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := group{}
		a, b, c, retired := g.start("a"), g.start("b"), g.start("c"), g.start("d")
		retired.Status, retired.Problem, retired.Census = Failing, "this is not a member", tracker.Census{}
		for _, member := range []*origin{a, b, c} {
			member.Census = tracker.Census{Audience: 10, Reports: 10, States: [5]int{mesh.Queued: 10}, Unreached: 10}
		}
		g.pass(t, 40, a.feeding("x", "10.0.0.1"))
		retired.wantMetrics(t, "audience 10", `verdict{level="bad"} 1`)
	})
}
