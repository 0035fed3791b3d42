package fetch

import (
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

// onStandby reports whether the next block of a base is to be asked for on standby. A viewer without
// a place asks like any other for as much as it has lately given, in bytes a second.
func (p *Policy) onStandby(slot *serving.Slot, age float64, expected stream.Set, given float64) bool {
	if p.Waited > 0 && age > p.Waited {
		return true // it was made before the viewer came, and would only bring the first picture forward
	}
	base := slot.Base()
	return p.Standby && float64((base&(slot.Have|expected)).Len()+1) > given/slot.Format.Rate(1)*float64(base.Len())
}
