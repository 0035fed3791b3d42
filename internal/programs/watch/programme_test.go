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

func TestTheCountdownIsInRoundWords(t *testing.T) {
	for left, want := range map[time.Duration]string{
		3076*time.Hour - 36*time.Second: "  starts in 128 days",
		3*time.Hour + 5*time.Minute:     "  starts in 3 h 5 min",
		10*time.Minute + time.Second:    "  starts in 10 min",
		45 * time.Second:                "  starts in 45 s",
		0:                               "  starts soon",
	} {
		const now = time.Hour
		bill := programme.Programme{Count: 1, Matches: []programme.Match{{ID: 1, State: programme.Scheduled, Planned: now + left}}}
		if got := countdown(bill.Showing(now, true)); got != want {
			t.Errorf("%v before the match: %q, want %q", left, got, want)
		}
	}
}
