package serving

import (
	"math"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// askFade is the part of the count of requests that each call of Lateness forgets.
const askFade = 0.3

// Demand takes a server's children as a sample of the audience: what they ask of it shows how the mesh fares.
type Demand struct {
	server     *Server
	asks, ages [2]float64 // the fading sums behind Lateness
}

// NewDemand returns the demand on a server.
func NewDemand(s *Server) *Demand { return &Demand{server: s} }

// Rate returns the mean rate that the children aim for, or 0 if none is watching.
func (d *Demand) Rate() (rate float64) {
	for _, c := range d.server.children {
		if !c.Throttled && d.server.newest != nil {
			rate += d.server.newest.Format.Rate(c.Aim)
		}
	}
	return rate / float64(max(d.server.watching, 1))
}

// Queue returns how many of the children are queued for each that is watching, up to 1.
// It leaves one out, since it is the queued who want to know, and of the others.
func (d *Demand) Queue() float64 {
	others := -1
	for _, c := range d.server.children {
		if c.Aim == 0 && !c.Throttled {
			others++
		}
	}
	return min(float64(max(others, 0))/float64(max(d.server.watching, 1)), 1)
}

// Promised returns the part by which a supply will grow when the children who have come since a given
// time have children too. Their uploads are only claims, and count for no more than the supply.
func (d *Demand) Promised(since mesh.Time, supply float64) (part float64) {
	for _, c := range d.server.children {
		if c.Childless && c.Aim > 0 && !c.Throttled && c.Since > since {
			part += min(c.Upload/supply, 1)
		}
	}
	return part / float64(max(d.server.watching, 1))
}

// Lateness returns how old, as a part of the delay, the older of the blocks are that children
// have lately asked for: a mean of fourth powers, in which they dominate. The base is counted
// apart, or in a tight mesh its many requests would hide the rest.
func (d *Demand) Lateness(ageOf func(*stream.Manifest) float64) (late float64) {
	for k := range d.asks {
		d.asks[k], d.ages[k] = d.asks[k]*(1-askFade), d.ages[k]*(1-askFade)
		for slot := range d.server.All() {
			age := min(max(ageOf(slot.Manifest), 0), 1)
			d.asks[k] += float64(slot.Asked[k])
			d.ages[k] += float64(slot.Asked[k]) * age * age * age * age
			slot.Asked[k] = 0
		}
		late = max(late, d.ages[k]/(d.asks[k]+askFade))
	}
	return math.Sqrt(math.Sqrt(late))
}
