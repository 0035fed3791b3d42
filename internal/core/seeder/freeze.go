package seeder

// If the origin's whole machine is frozen, nothing on it shows the time that is lost. But each child
// sees a block that seems to have been sent before it was asked for, and says so.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
)

const (
	// One child's own clock may leap, and strangers may lie. So it takes over frozenShare of them,
	// which is more than the places that anyone can take at will.
	frozenShare = 2.0 / 3
	// A child finds out with its next block, which even one that takes few has within frozenSpan.
	frozenSpan = 15 * time.Second
)

// stoodStill reports, once, that most of the children have lately said that the origin's clock lost time.
func stoodStill(now mesh.Time, children []*serving.Child) bool {
	var said, all float64
	for _, c := range children {
		if all += c.Weight; c.Testimony.LostTime != 0 && now-c.Testimony.LostTime < frozenSpan {
			said += c.Weight
		}
	}
	if said <= frozenShare*all {
		return false
	}
	for _, c := range children {
		c.Testimony.LostTime = 0
	}
	return true
}
