package serving

import (
	"math"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/stream"
)

const (
	// askFade is the part of the count of requests that each review forgets.
	askFade = 0.3
	// A viewer that can send passSpeed times what it plays may pass on blocks of the layers above those.
	passSpeed = 2
	// It fetches up to passPart of what its children want beyond its own aim, and fills up to passUse of its download.
	passPart = 0.5
	passUse  = 0.9
)

// Demand takes a server's children as a sample of the audience: what they ask of it shows how the mesh fares.
type Demand struct {
	server     *Server
	rate       float64                   // as of the last review
	asks, ages [stream.MaxLayers]float64 // the fading sums behind Lateness
}

// NewDemand returns the demand on a server.
func NewDemand(s *Server) *Demand { return &Demand{server: s} }

// Rate returns the mean rate that the children aim for, or 0 if none is watching.
func (d *Demand) Rate() float64 { return d.rate }

// PassOn returns the rate at which a viewer should fetch blocks beyond its aim for its children's sake,
// and from how many layers. Its download is 0 if no limit to that has been met.
func (d *Demand) PassOn(aim int, upload, download float64) (rate float64, layers int) {
	f := d.server.newest.Format
	if !passesOn(f, aim, upload) {
		return 0, 0
	}
	for layers = aim; layers < len(f.Ladder) && f.Rate(layers) < d.rate; {
		layers++
	}
	rate = passPart * (d.rate - f.Rate(aim))
	if download > 0 {
		rate = min(rate, passUse*download-f.Rate(aim))
	}
	return max(rate, 0), layers
}

func passesOn(f stream.Format, aim int, upload float64) bool {
	return aim > 0 && upload > passSpeed*f.Rate(aim)
}

// hears returns how many layers a child is told of.
func (c *Child) hears(f stream.Format) int {
	if passesOn(f, c.Aim, c.Upload) {
		return stream.MaxLayers
	}
	return max(c.Aim, 1)
}

// Review takes stock of the children, and of their requests since the last. It is to be called twice a second.
func (d *Demand) Review(ageOf func(*stream.Manifest) float64) {
	d.rate = 0
	for _, c := range d.server.children {
		if !c.Throttled && d.server.newest != nil {
			d.rate += d.server.newest.Format.Rate(c.Aim) / float64(max(d.server.watching, 1))
		}
	}
	for k := range d.asks {
		d.asks[k], d.ages[k] = d.asks[k]*(1-askFade), d.ages[k]*(1-askFade)
		for slot := range d.server.All() {
			age := min(max(ageOf(slot.Manifest), 0), 1)
			d.asks[k] += float64(slot.Asked[k])
			d.ages[k] += float64(slot.Asked[k]) * math.Pow(age, knob.Power)
			slot.Asked[k] = 0
		}
	}
}

// Lateness returns how old, as a part of the delay, the older of the blocks are that children
// have lately asked for: a mean of fourth powers, in which they dominate. It goes by the layer
// that is furthest behind, or the many requests for the others would hide that one.
func (d *Demand) Lateness() (late float64) {
	for k := range d.asks {
		late = max(late, d.ages[k]/(d.asks[k]+askFade))
	}
	return math.Pow(late, 1/knob.Power)
}

// Takes reports whether the origin may offer a child a block of a layer. If others want the layer, one
// that passes blocks on takes a single block of each segment beyond its aim: no child spreads it sooner.
func (c *Child) Takes(slot *Slot, layer int, wanted bool) bool {
	return layer < max(c.Aim, 1) || wanted && passesOn(slot.Format, c.Aim, c.Upload) && c.Offer(slot.Seq).Pieces&^slot.Upto(c.Aim) == 0
}
