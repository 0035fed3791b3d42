// Package thrift keeps the accounts of a viewer who has chosen to share nothing.
//
// Such a viewer must still ask for video and acknowledge it, and is promised that this takes
// no more than 15% of what it plays, plus 50 kbit/s. Its uplink is nearly idle, so the uplink
// sets no limit: looking for parents that are not to be had would take several times as much.
package thrift

import "layermesh/internal/core/mesh"

const (
	// The promise is playedShare of what is played, and stipend bytes a second.
	playedShare = 0.15
	stipend     = 50 * mesh.Kbps
	// Handshakes stop at dialShare of that, which leaves the rest for fetching.
	dialShare = 0.8
	// advance pays for the first handshakes, and for a visit to a tracker.
	advance = 20_000
	// reserve pays for acknowledging what has been asked for already, and for the base.
	reserve = 10_000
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

// Left returns the bytes that may be spent on handshakes. It is negative while the viewer is in debt.
func (a Allowance) Left(now mesh.Time, t Totals) float64 { return a.balance(now, t, dialShare) }

// Strained reports whether the viewer should fetch only the base. Video costs as it comes and earns
// only when it is played, so a newcomer that filled its buffer with every layer might leave in debt.
func (a Allowance) Strained(now mesh.Time, t Totals) bool { return a.balance(now, t, 1) < reserve }

// balance returns what is unspent of the advance and a share of the promise.
func (a Allowance) balance(now mesh.Time, t Totals, share float64) float64 {
	earned := stipend*(now-a.since).Seconds() + playedShare*float64(t.Played-a.before.Played)
	return advance + share*earned - float64(t.Sent-a.before.Sent)
}
