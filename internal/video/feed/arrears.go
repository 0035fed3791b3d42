package feed

import "time"

// arrears is how far a source that can wait has been left behind, by the times that it or the encoder was held up.
// Viewers would notice that being made up. But while nothing goes out it costs nothing, and a standby that stayed behind would repeat that much.
type arrears struct {
	owed   time.Duration
	paying bool
}

// add takes a hold-up. One that follows a payment shows that the source has no more to give: it lost that time itself.
func (a *arrears) add(late time.Duration) {
	if a.paying {
		*a = arrears{}
		return
	}
	a.owed += late
}

// pay returns how much of a wait to leave out, up to the most that is given.
func (a *arrears) pay(most time.Duration) time.Duration {
	paid := max(min(a.owed, most), 0)
	a.owed -= paid
	a.paying = a.owed > 0 && (a.paying || paid > 0)
	return paid
}
