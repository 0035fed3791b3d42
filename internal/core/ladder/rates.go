// Package ladder sizes a broadcast's renditions to its audience.
package ladder

// Rates are those of the renditions, each its own, in kbit/s. They include the boxes, and the base's includes the sound.
type Rates struct {
	Base   int
	Middle int // 0 if there is none, as is usual
	Top    int
}

// First returns the rates to begin with, when nothing is known of the audience. They suit a usual one.
func First() Rates { return Rates{Base: 400, Top: 2400} }

// Total returns what a viewer fetches to see the top.
func (r Rates) Total() int { return r.Base + r.Middle + r.Top }
