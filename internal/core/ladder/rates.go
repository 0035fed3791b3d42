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

// Layers returns the ladder of an encoder that gives each rendition one layer. See [stream.Format.Omits].
func (r Rates) Layers() []int { return []int{r.Base, max(r.Middle, 1), r.Top} }

// near reports whether two sets of rates differ by no more than an encoder's rounding.
func (r Rates) near(other Rates) bool {
	const rounding = 10
	return r.Base == other.Base && max(r.Middle-other.Middle, other.Middle-r.Middle, r.Top-other.Top, other.Top-r.Top) < rounding
}
