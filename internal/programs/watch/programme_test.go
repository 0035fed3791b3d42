package watch

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/programme"
)

func TestAStatusIsDueAsAMatchLeavesTheScreen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const end = statusEvery * 13 / 10
		bill := programme.Programme{Count: 2, Matches: []programme.Match{{ID: 1, State: programme.Ended, End: end}, {ID: 2, State: programme.Live}}}
		began, ticker := time.Now(), &statusTicker{Ticker: time.NewTicker(statusEvery)}
		defer ticker.Stop()
		for _, want := range []time.Duration{statusEvery, end, end + statusEvery, end + 2*statusEvery} {
			<-ticker.C
			if got := time.Since(began); got != want {
				t.Fatalf("a status came at %v, want %v", got, want)
			}
			ticker.follow(bill.Showing(want, false))
		}
	})
}
