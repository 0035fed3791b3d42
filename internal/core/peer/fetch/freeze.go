package fetch

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// leastFreeze is the least that moves a picture by anything that counts.
	leastFreeze = 100 * time.Millisecond
	// Over stampMemory, two clocks drift apart by far less than that.
	stampMemory = 30 * time.Second
)

// originStamps watches the origin's clock, which cannot see for itself that its machine was frozen.
// It outlasts the link, since a child gives that up after a short silence.
type originStamps struct {
	transit  wire.Stamp // a short delay from the origin, plus the clocks' difference
	at       mesh.Time  // when that was seen, or 0
	lostTime bool       // and the origin has yet to be told
}

// answer takes the stamp of a slice. If by the clocks' old difference it was sent well before it was asked for, time was lost.
// No delay can feign that.
func (o *originStamps) answer(now, asked mesh.Time, sent wire.Stamp) {
	transit := wire.StampAt(now) - sent
	late, known := transit.Since(o.transit), o.at != 0 && now-o.at < stampMemory
	lost := known && late > now-asked+leastFreeze
	// The quickest is the best to go by, but is given up before it is too old to outlast a freeze.
	if o.lostTime = o.lostTime || lost; lost || !known || late <= 0 || now-o.at > stampMemory/2 {
		o.transit, o.at = transit, now
	}
}

// tell reports, once, that there is a loss to tell of.
func (o *originStamps) tell() (lostTime bool) {
	lostTime, o.lostTime = o.lostTime, false
	return lostTime
}
