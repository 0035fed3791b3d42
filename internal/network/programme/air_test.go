package programme

import (
	"testing"
	"time"
)

// To obey at once would seal what went out before, and give the rest of that to the new match.
func TestTheFirstOrderWaitsForAFeedThatMayOnlyBeHeldUp(t *testing.T) {
	const lastCame = time.Hour
	for _, action := range []Action{Schedule, Start} {
		for silence, want := range map[time.Duration]bool{time.Second: false, 5 * time.Second: true, 7 * time.Second: false} {
			air := Air{Now: lastCame + silence, Last: 6, Reached: lastCame, QuietFrom: lastCame + 3*time.Second, Until: lastCame + 9*time.Second}
			if got := new(Programme).Postpones(Order{Action: action, Title: "Final"}, air); got != want {
				t.Errorf("%s, after %v with no segment: it waits: %t", action, silence, got)
			}
		}
	}
}
