package seeding

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

const (
	// A child costs childCost times the video that it takes, with headers, manifests and segments that are over their rate.
	childCost = 1.4
	// The public port may use only half of a small share. So a channel claims portGrowth times what that costs it, or its share would not grow with a crowd.
	portGrowth = 4
	// A gain of under leastGain is not taken up, since each change unsettles the seeder's pacing.
	leastGain = 0.01
	// leastUpload stands for a share of nothing, which the seeder and the limiter would take for no limit.
	leastUpload = 1000
)

// claim returns the channel's share of the upload, given its children. What they take is no guide, since they choose the layers that fit.
func (s *Seeding) claim(st ledger.Status, children int) float64 {
	demand := portGrowth * s.follower.portCost
	if st.Last.Due > st.Time {
		demand += childCost * float64(children+1) * ledger.WithLadder(st.Format).Rate(stream.MaxLayers)
	}
	return max(s.cfg.Share.Claim(demand), leastUpload)
}

// renewUpload holds the seeder to that share, and lends the port what it can spare, by the ladder and by what the line carries. The presence may be nil.
func (s *Seeding) renewUpload(g *presence, st ledger.Status) {
	f := ledger.WithLadder(st.Format)
	if g == nil {
		s.follower.portCost = s.cfg.Port.Offer(seeder.Spare(s.claim(st, 0), f))
		return
	}
	var spare float64
	g.loop.Do(func(now mesh.Time) {
		g.setShare(now, s.claim(st, g.Seeder.Stats().Children))
		g.Lent = s.cfg.Share.Part() / g.share
		spare = g.Seeder.Spare(now, g.upload()/paced, f)
		g.reserve.rate = spare
	})
	s.follower.portCost = s.cfg.Port.Offer(spare)
}

func (g *presence) setShare(now mesh.Time, share float64) {
	if share >= g.share && share < (1+leastGain)*g.share {
		return
	}
	g.share = share
	g.Seeder.SetUpload(paced * share)
	g.limiter.SetRate(now, share)
}
