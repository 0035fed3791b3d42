package fetch

// A viewer that follows its site's lead fetches from its mates. Its few other parents take it for one that is queued, and
// are asked only for a base that is late. Each viewer has its own time for that, so that the first to ask can feed the rest.

import (
	"math"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
)

// By lastOutsideAge every follower asks. For each outsideStep before that, e times fewer do, and none before firstOutsideAge.
// So a site of any size sends out only a few requests in the time that a block takes to come and to spread.
const (
	firstOutsideAge = 0.45
	lastOutsideAge  = 0.75
	outsideStep     = 0.045
)

// stated returns the aim and the upload to tell a parent of.
func (f *Fetcher) stated(i, aim int, upload float64) (int, float64) {
	if f.Parents.Reserve().Has(i) {
		return 0, 0
	}
	return aim, upload
}

// allowed returns the parents that may be asked for a piece.
func (f *Fetcher) allowed(now mesh.Time, slot *serving.Slot, seq uint32, piece int, p *Policy) parents.Set {
	mates := f.Parents.Mates()
	if f.Parents.Main() != mates || mates == 0 {
		return f.nearFirst(now, slot, seq, piece)
	}
	if f.lot == 0 {
		f.lot = 1 - f.Rand.Float64()
	}
	failures, _ := f.Window.Failures(seq, piece)
	offered := f.Window.Holders(seq, piece)&mates&^f.Parents.Quiet(now) != 0 && failures == 0
	switch {
	case slot == nil && !offered && (failures > 0 || p.Starved || seq < f.Window.Newest().Seq):
	case slot != nil && !offered && slot.LayerOf(piece) == 0 && f.Clock.Age(now, slot.Manifest) > max(lastOutsideAge+outsideStep*math.Log(f.lot), firstOutsideAge):
	default:
		return mates
	}
	return ^parents.Set(0)
}

// A block that nearHolders in the viewer's provider have is left to them until it is so old, or has failed so often.
// Upper layers are mostly fetched at an age of 0.5 to 0.7, and busy parents refuse many requests for them, so those wait longer.
const (
	nearHolders                     = 2
	nearBaseAge, nearBaseFailures   = 0.6, 2
	nearUpperAge, nearUpperFailures = 0.8, 4
)

// nearFirst returns the parents that one who does not follow may ask.
func (f *Fetcher) nearFirst(now mesh.Time, slot *serving.Slot, seq uint32, piece int) parents.Set {
	near := f.Parents.Near()
	if near == 0 || slot == nil || (f.Window.Holders(seq, piece)&near).Len() < nearHolders {
		return ^parents.Set(0)
	}
	mostAge, mostFailures := nearUpperAge, nearUpperFailures
	if slot.LayerOf(piece) == 0 {
		mostAge, mostFailures = nearBaseAge, nearBaseFailures
	}
	if failures, _ := f.Window.Failures(seq, piece); failures >= mostFailures || f.Clock.Age(now, slot.Manifest) > mostAge {
		return ^parents.Set(0)
	}
	return near | f.Parents.Mates()
}
