package ingest

import (
	"net/http"
	"testing"

	"layermesh/internal/core/ladder"
)

func TestAdviceComesWithEveryAnswer(t *testing.T) {
	withStation(t, func(s *station) {
		var given ladder.Rates
		s.handler.Advice = func() (ladder.Rates, bool) { return given, given.Top > 0 }
		f := s.feed()
		heard := func(after string, want ladder.Rates) {
			if got, ok := f.client.Advice(); got != want || ok != (want.Top > 0) {
				t.Errorf("after %s, the advice is %v, %t; want %v", after, got, ok, want)
			}
		}
		s.film(f, 1)
		heard("a segment of a fixed ladder", ladder.Rates{})

		given = ladder.Rates{Base: 400, Top: 2500}
		s.film(f, 1)
		heard("a segment", given)

		given.Middle = 600
		if _, err := f.client.Format(s.Context()); err != nil {
			t.Error(err)
		}
		heard("a question", given)

		given.Top = 1500
		if _, err := f.client.Put(s.Context(), Segment{Feed: "empty"}, ""); statusOf(err) == 0 {
			t.Errorf("a segment with no layers got %v", err)
		}
		heard("a refusal", given)
	})
}

func TestAdviceThatMakesNoSenseIsLeftOut(t *testing.T) {
	for _, text := range []string{"", "400", "400,0", "0,0,2500", "400,0,0", "400,-1,2500", "400,0,2500,1", "400,0,fast", "400,0,99999999999"} {
		c := clientOn(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(adviceHeader, text) })
		_, _ = c.Format(t.Context()) // the answer has no body
		if got, ok := c.Advice(); ok {
			t.Errorf("%q was taken for %v", text, got)
		}
	}
}

func TestASegmentGoesWithItsOwnLadder(t *testing.T) {
	var got string
	c := clientOn(func(_ http.ResponseWriter, r *http.Request) { got = r.Header.Get(ladderHeader) })
	c.Ladder = []int{400, 2400}
	for want, own := range map[string][]int{"400,2400": nil, "400,1800": {400, 1800}} {
		_, _ = c.Put(t.Context(), Segment{Feed: "f", Ladder: own}, "") // the answer has no body
		if got != want {
			t.Errorf("a segment made at %v was sent as %q", own, got)
		}
	}
}
