package dashboard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// group is the members that are running, by address, and the link between them.
type group map[string]*origin

func (g group) RoundTrip(r *http.Request) (*http.Response, error) {
	if g[r.URL.Host] == nil {
		return nil, errors.New("no answer")
	}
	w := httptest.NewRecorder()
	g[r.URL.Host].Shares().ServeHTTP(w, r)
	return w.Result(), nil
}

func (g group) start(address string) *origin {
	o := newOrigin()
	o.Members, o.Self, o.Leader, o.Children, o.UploadLimit = []string{"a", "b", "c"}, address, "a", 2, 1e6
	g[address] = o
	return o
}

func (g group) pass(t *testing.T, seconds int, each ...func()) {
	for range seconds {
		time.Sleep(time.Second)
		for _, f := range each {
			f()
		}
		for _, o := range g {
			var asking sync.WaitGroup
			o.askMembers(t.Context(), &http.Client{Transport: g}, &asking)
			asking.Wait()
			o.SentBytes += 5000
			o.tick()
		}
	}
}

func TestEveryMemberShowsTheWholeGroup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, r := group{}, newRelay(5)
		a, b, c := g.start("a"), g.start("b"), g.start("c")
		c.trust(r)
		main, standby, report := a.feeding("x", "10.0.0.1"), b.standingBy("y", "10.0.0.2"), func() { r.reportTo(c) }
		g.pass(t, 30, main, standby, report)
		for _, o := range g {
			o.want(t, Good)
			o.wantMetrics(t, "audience 10", "encoders 2", "origin_children 2", `member_up{member="b"} 1`, `member_leader{member="a"} 1`)
			if p := o.now(); p.Children != 6 || p.Upload != 15_000 {
				t.Errorf("%s shows %d children and an upload of %v", o.Self, p.Children, p.Upload)
			}
		}

		delete(g, "b") // and the standby, which was on its machine
		g.pass(t, 60, main, report)
		for _, o := range g {
			wantWords(t, o.want(t, Warn, StandbyLost, MemberDown), "The member at b does not answer", "10.0.0.2")
			o.wantMetrics(t, `member_up{member="b"} 0`)
		}

		b = g.start("b")
		b.Status, b.Problem = Recovering, "it is catching up; wait a moment"
		g.pass(t, 5, main, b.standingBy("z", "10.0.0.2"), report)
		for _, o := range g {
			wantWords(t, o.want(t, Warn, MemberUnwell), "The member at b is recovering: it is catching up.")
		}
		if missed := a.savedTotal() - b.savedTotal(); missed > 0.1*a.savedTotal() {
			t.Errorf("a member that came back blank has saved %v, and the others %v", b.savedTotal(), a.savedTotal())
		}
	})
}

func TestAMemberWithNoMajoritySaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := group{}
		a := g.start("a")
		a.Status, a.NoMajority = Failing, true
		g.pass(t, 10)
		wantWords(t, a.want(t, Bad, NoMajority, MemberDown, MemberDown), "reaches 1 of the group's 3")
	})
}

func TestARetiredMemberIsNotGreen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := group{}
		g.start("a")
		g.start("b")
		g.start("c")
		d := g.start("d")
		d.Status, d.Problem = Failing, "it is not one of the group; stop it now"
		g.pass(t, 5)
		d.want(t, Warn, MemberUnwell)
	})
}

// Each member takes a snapshot once a second, and asks the others once a second. Those waits must not add up.
func TestAMemberThatHasRecoveredIsShownSoOnceItIsAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := group{}
		a, b, _ := g.start("a"), g.start("b"), g.start("c")
		b.Status = Recovering
		g.pass(t, 5)
		shown := func() bool {
			w := httptest.NewRecorder()
			a.state(w, httptest.NewRequest(http.MethodGet, "/state", nil))
			return strings.Contains(w.Body.String(), string(Recovering))
		}
		before := shown()
		b.Refresh(func(s *Snapshot) { s.Status = OnAir })
		var asking sync.WaitGroup
		a.askMembers(t.Context(), &http.Client{Transport: g}, &asking)
		if asking.Wait(); !before || shown() {
			t.Errorf("it was shown as recovering: %v before, and %v after", before, shown())
		}
	})
}
