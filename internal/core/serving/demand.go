package serving

// A server's children are a sample of the audience, so what they ask of it shows how the mesh fares.

import (
	"math"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// askFade is the part of the count of requests that each call of Lateness forgets.
const askFade = 0.3

// Demand returns the mean rate that the children aim for, or 0 if none is watching.
func (s *Server) Demand() (rate float64) {
	for _, c := range s.children {
		if !c.Glutton && s.newest != nil {
			rate += s.newest.Format.Rate(c.Aim)
		}
	}
	return rate / float64(max(s.watching, 1))
}

// Promised returns the part by which a supply will grow when the children who have come since a given
// time have children too. Their uploads are only claims, and count for no more than the supply.
func (s *Server) Promised(since mesh.Time, supply float64) (part float64) {
	for _, c := range s.children {
		if c.Childless && c.Aim > 0 && !c.Glutton && c.Since > since {
			part += min(c.Upload/supply, 1)
		}
	}
	return part / float64(max(s.watching, 1))
}

// Lateness returns how old, as a part of the delay, the older of the blocks are that children
// have lately asked for: a mean of fourth powers, in which they dominate. The base is counted
// apart, or in a tight mesh its many requests would hide the rest.
func (s *Server) Lateness(ageOf func(*stream.Manifest) float64) (late float64) {
	for k := range s.asks {
		s.asks[k], s.ages[k] = s.asks[k]*(1-askFade), s.ages[k]*(1-askFade)
		for slot := range s.All() {
			age := min(max(ageOf(slot.Manifest), 0), 1)
			s.asks[k] += float64(slot.Asked[k])
			s.ages[k] += float64(slot.Asked[k]) * age * age * age * age
			slot.Asked[k] = 0
		}
		late = max(late, s.ages[k]/(s.asks[k]+askFade))
	}
	return math.Sqrt(math.Sqrt(late))
}
