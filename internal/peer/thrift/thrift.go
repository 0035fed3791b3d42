// Package thrift keeps the accounts of a viewer who has chosen to share nothing.
//
// Such a viewer must still ask for video and acknowledge it, and is promised that this takes
// no more than 15% of what it plays, plus 50 kbit/s. Its uplink is nearly idle, so the uplink
// sets no limit: looking for parents that are not to be had would take several times as much.
package thrift

import "layermesh/internal/mesh"

const (
	// The allowance is playedShare of what is played, and stipend bytes a second. Both are a fifth
	// under the promise, because requests and acknowledgements go out whatever is left.
	playedShare = 0.12
	stipend     = 40 * mesh.Kbps
	// advance pays for the first handshakes, and for a visit to a tracker.
	advance = 20_000
)

// Totals are a viewer's counts of bytes, from its arrival.
type Totals struct {
	Sent   int64 // of every kind, as the network charges them
	Played int64
}

// Allowance is what a viewer may send, from when it chose to share nothing.
type Allowance struct {
	since  mesh.Time
	before Totals
}

// New returns the allowance of a viewer that has just made that choice.
func New(now mesh.Time, t Totals) Allowance { return Allowance{now, t} }

// Left returns the bytes that are unspent. It is negative while the viewer is in debt.
func (a Allowance) Left(now mesh.Time, t Totals) float64 {
	earned := stipend*(now-a.since).Seconds() + playedShare*float64(t.Played-a.before.Played)
	return advance + earned - float64(t.Sent-a.before.Sent)
}
