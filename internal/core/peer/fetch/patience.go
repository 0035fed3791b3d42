package fetch

// A viewer has more requests open than its parents can serve within their usual patience. One that was refused would only be made
// again, of a parent that is as busy. So a request that is in no hurry says how long it can wait. See journal/patient-requests.md.

import (
	"time"

	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A block above the base may queue until patientAge. It is then asked for again, with the priority that its age has earned.
	patientAge = 0.65
	// It queues for at most longestPatience, which is answered before a keepalive is due.
	longestPatience = 1600 * time.Millisecond
)

// patience returns how long this round's asks of a parent may queue, or 0 if no longer than usual.
func (f *Fetcher) patience(i int, p *Policy) time.Duration {
	r, q := &f.round, f.Parents.At(i)
	if q.IsOrigin() || q.Delivered() < serving.MaxOpen || q.Unreliable() || p.Starting || p.CatchingUp || r.Cramped || baseIsShort(r) {
		return 0
	}
	patience, asks := longestPatience, false
	for k := range r.Asks {
		a := &r.Asks[k]
		if a.Source != i || a.Piece == stream.ManifestPiece {
			continue
		}
		if a.Layer() == 0 && !r.Format.Sliced {
			return 0
		}
		patience, asks = min(patience, time.Duration((patientAge-a.Age())*float64(r.Format.Delay))), true
	}
	if !asks || patience <= f.Server.Patience() {
		return 0
	}
	return patience
}

// baseIsShort reports whether the viewer has too little of the base in hand. Its patient requests then keep no other from being made.
func baseIsShort(r *schedule.Round) bool { return r.Ease < 1 && !r.Format.Sliced }

// passable returns how many of the requests that are open with a parent take no slot.
func (f *Fetcher) passable(i int) int {
	if !baseIsShort(&f.round) {
		return 0
	}
	return f.requests.patient(i)
}
