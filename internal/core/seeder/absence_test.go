package seeder_test

import (
	"testing"
	"time"
)

func TestAChildsPlaceIsKeptOnlyIfTheOriginWasAwayAndOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		name         string
		frozen, gone time.Duration
		kept         bool
	}{
		{"it hangs up in a freeze, and is soon back", 2 * time.Second, time.Second, true},
		{"it is too long in coming", 2 * time.Second, 6 * time.Second, false},
		{"it leaves an origin that is well", 0, time.Second, false},
	} {
		s := newFixture(t, 2)
		s.join(ann, 100_000)
		s.crowd(11)
		s.run(3 * time.Second)
		s.Now += c.frozen
		s.Closed(s.Now, ann)
		s.join(bob, 100_000) // in the last place that the origin can afford
		s.run(c.gone)
		s.Wipe()
		if s.join(ann, 100_000); s.HungUp(ann) == c.kept || s.HungUp(bob) != c.kept {
			t.Errorf("%s: the origin hung up on %v", c.name, s.Left)
		}
	}
}
