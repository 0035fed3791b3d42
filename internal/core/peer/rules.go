package peer

import "time"

// Rules replace parts of a viewer's policy, so that other designs can be measured
// on the same mesh. Each field's zero value leaves that part as it is.
type Rules struct {
	// Layers takes the place of the tide and of admission, and Parents sets how
	// many parents to keep. Each is called twice a second.
	Layers, Parents func(Stats) int
	// EvenDegree takes on about as many children as parents, whatever the upload.
	EvenDegree bool
	// AdvertPeriod sends adverts by the clock, whatever they cost.
	AdvertPeriod time.Duration
	// InTurn serves requests first come, first served, and lets them queue for
	// this long. It leaves to the scheduler how many to have open.
	InTurn time.Duration
}
