package published

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
)

const (
	// memory is the time over which rates are smoothed.
	memory = 3 * time.Second
	// margin is the part of its links' shares that a viewer hopes to play.
	margin = 0.95
	// hysteresis is how far a viewer's means must pass a layer's rate to change its aim.
	hysteresis = 0.03
	// leastParents is as few as a slow download may bring a viewer down to.
	leastParents = 4
)

// viewer is what the published designs have in common: rounds by the clock, a budget for
// each link, and as many layers as the links together can carry.
type viewer struct {
	design
	format stream.Format
	last   mesh.Time // the latest round
	links  []link    // indexed as the sources are
	block  float64   // the usual size of a block that it asks for
	share  float64   // the usual share of an uplink behind a link
	layers int
	kept   int     // parents
	lot    float64 // drawn once, from 0 to 1: it places the viewer's marks

	ranking []ranked
	solver  Solver
}

// link is what a viewer has seen of one parent.
type link struct {
	addr      mesh.Addr
	delivered int
	rate      float64 // bytes a second
}

// Schedule implements [schedule.Scheduler].
func (v *viewer) Schedule(r *schedule.Round) {
	blocks := r.Wants[:0]
	for _, w := range r.Wants {
		if w.Piece == stream.ManifestPiece {
			askManifest(r, &w)
		} else {
			blocks = append(blocks, w)
		}
	}
	r.Wants = blocks
	if r.Now-v.last < period || len(blocks) == 0 {
		return
	}
	if v.block == 0 {
		v.format, v.block, v.lot = r.Format, float64(blocks[0].Size), r.Rand.Float64()
	}
	v.budget(r)
	asked := len(r.Asks)
	v.assign(v, r)
	for _, a := range r.Asks[asked:] {
		v.block += (float64(a.Size) - v.block) / stream.MaxPieces
	}
}

// askManifest fetches a manifest without waiting for a round. The papers have
// none, so they should not pay a round for it at every hop.
func askManifest(r *schedule.Round, w *schedule.Want) {
	if i := best(r, w, func(i int) float64 { return -r.Sources[i].RTT.Seconds() }); i >= 0 {
		r.Ask(w, i, 0)
	}
}

// budget estimates each link's rate from what it has delivered, and cuts its slots
// down to match. A link always gets one request, or a low estimate would stand for ever.
func (v *viewer) budget(r *schedule.Round) {
	elapsed := min(r.Now-v.last, memory)
	weight := float64(elapsed) / float64(memory)
	v.last = r.Now
	v.links = append(v.links, make([]link, max(len(r.Sources)-len(v.links), 0))...)
	shares, viewers := 0.0, 0.0
	for i := range r.Sources {
		s, l := &r.Sources[i], &v.links[i]
		if s.Addr == 0 {
			continue
		}
		if l.addr != s.Addr || l.delivered > s.Delivered {
			*l = link{s.Addr, s.Delivered, s.Share}
		} else {
			l.rate += weight * (float64(s.Delivered-l.delivered)*v.block/elapsed.Seconds() - l.rate)
			l.delivered = s.Delivered
		}
		if !s.Origin { // which rations by what it offers
			s.Slots = min(s.Slots, max(dither(r, l.rate*v.horizon.Seconds()/v.block), 1)-s.Open)
			shares, viewers = shares+s.Share, viewers+1
		}
	}
	if viewers > 0 {
		v.share += weight * (shares/viewers - v.share)
	}
}

// dither rounds at random, so that a slow link's budget is right on average.
func dither(r *schedule.Round, x float64) int { return int(x + r.Rand.Float64()) }

// chooseLayers aims for what the parents' bandwidth adds up to, as PALS does.
func (v *viewer) chooseLayers(s peer.Stats) int {
	means := margin * v.share * float64(v.kept)
	for v.layers < len(v.format.Ladder) && means > v.mark(v.layers+1)*(1+hysteresis) {
		v.layers++
	}
	for v.layers > 1 && means < v.mark(v.layers)*(1-hysteresis) {
		v.layers--
	}
	return v.layers
}

// mark returns the means at which the viewer takes so many layers. The papers'
// layers are thin. Ours are thick, and much upload would idle if all rounded down.
func (v *viewer) mark(layers int) float64 {
	return v.format.Rate(layers-1)*v.lot + v.format.Rate(layers)*(1-v.lot)
}

// chooseParents is the receiver's half of PRIME's bandwidth-degree condition. The
// other half, children in proportion to upload, is how the mesh is built anyway.
func (v *viewer) chooseParents(s peer.Stats) int {
	v.kept = v.parents
	if v.matched && s.Download > 0 && v.share > 0 {
		v.kept = min(max(int(math.Ceil(s.Download/v.share)), leastParents), v.parents)
	}
	return v.kept
}

// best returns the source with the highest score among those that hold a block,
// have a slot, and are near enough to send it in time; or -1.
func best(r *schedule.Round, w *schedule.Want, score func(source int) float64) int {
	chosen, top := -1, math.Inf(-1)
	for set := usable(r, w); set != 0; set &= set - 1 {
		if i := set.First(); r.Sources[i].Slots > 0 && score(i) > top {
			chosen, top = i, score(i)
		}
	}
	return chosen
}

// usable returns the sources that may be asked for a block and could send it in time.
func usable(r *schedule.Round, w *schedule.Want) parents.Set {
	set := w.Free
	for i := range r.Sources {
		if s := &r.Sources[i]; set&(1<<i) != 0 && s.RTT+s.Time(w.Size) > w.Left {
			set &^= 1 << i
		}
	}
	return set
}
