package serving

// A parent grants no more lanes than its upload carries. It takes one back for another child's sake only if that has a tree to feed,
// or the holder has over its share.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// Lanes may have grantShare of the upload, as estimated over uploadMemory. An uplink that is not always busy is overrated by about the rest.
	grantShare   = 0.94
	uploadMemory = 3 * time.Second
	// A parent that has granted more than that, and whose base has waited shedAfter segments, takes back two lanes in each segment.
	shedAfter = 1
	// A child that reaches TreeReach viewers may have the lane of one that reaches under half as many. The parents
	// that have a stripe early are always full, and a tree that had to hang from a late one would be late throughout.
	TreeReach = 3
	// A child may have leastShare lanes however many others there are, so that it has one to swap.
	leastShare = 2
	// A child that feeds nobody waits behind aheadShare of a stripe's other lanes.
	aheadShare = 0.6
)

// grants is what a parent has granted all its children. Rates are in bytes a second.
type grants struct {
	upload   float64
	ages     [stream.MaxStripes]float32 // at which it has each stripe's blocks
	offered  stream.Stripes
	lanes    int32
	fed      [stream.MaxStripes]int32 // children
	reach    [stream.MaxStripes]int32 // those, and all who have it by way of them
	reviewed mesh.Time
	shedAt   mesh.Time
}

// Fed returns how many children have a lane for a stripe.
func (s *Server) Fed(stripe int) int { return int(s.grants.fed[stripe]) }

// Reach returns how many viewers have a stripe by way of this node, as far as its children say.
func (s *Server) Reach(stripe int) int { return min(int(s.grants.reach[stripe]), math.MaxUint8) }

// Feeds reports whether a node has a lane for a stripe.
func (s *Server) Feeds(addr mesh.Addr, stripe int) bool {
	c := s.Child(addr)
	return c != nil && c.lanes.held.Has(stripe)
}

// Granted returns the bytes a second that lanes take, and that they could.
func (s *Server) Granted() (rate, upload float64) {
	return float64(s.grants.lanes) * s.newest.StripeRate(), s.grants.upload
}

// OfferStripe says at what age, as a part of the delay, the node has a stripe's blocks. At 0 the stripe is not on offer, and its lanes end.
func (s *Server) OfferStripe(stripe int, age float64) {
	s.grants.ages[stripe] = float32(age)
	s.grants.offered &^= stream.Stripe(stripe)
	if age > 0 {
		s.grants.offered |= stream.Stripe(stripe)
	}
}

// ReviewGrants takes the video that the node can send, and ends the lanes that it cannot keep up.
// It is to be called several times a second, if the cache is not empty.
func (s *Server) ReviewGrants(now mesh.Time, goodput float64) {
	g, f := &s.grants, s.newest.Format
	goodput *= grantShare
	span := min(now-g.reviewed, time.Second)
	g.reviewed = now
	if g.upload == 0 || goodput == 0 {
		g.upload = goodput
	}
	g.upload += float64(span) / float64(uploadMemory) * (goodput - g.upload)
	for _, c := range s.children {
		s.revoke(now, c, c.lanes.held&^s.offers(c)|s.surplus(c))
		c.lanes.forget(s.last - min(s.last, uint32(len(s.slots))))
	}
	s.dropLanes(func(r *request) bool { return !r.held() })

	granted, _ := s.Granted()
	if granted > g.upload+s.newest.StripeRate()/2 && s.baseBacklog(now) > shedAfter && now-g.shedAt > f.Segment/2 {
		g.shedAt = now
		s.shed(now, math.MaxInt, nil)
	}
}

// shed takes back the lane that matters least, which reaches the fewest, unless that is over some number. One child's may be spared.
func (s *Server) shed(now mesh.Time, most int, spared *Child) (freed bool) {
	var child *Child
	stripe, least := 0, most
	for _, c := range s.children {
		if c == spared || c.lanes.held == 0 {
			continue
		}
		if k := c.lanes.least(); c.Reach(k) <= least {
			child, stripe, least = c, k, c.Reach(k)
		}
	}
	if child != nil {
		s.revoke(now, child, stream.Stripe(stripe))
	}
	return child != nil
}

// offers returns the stripes that a child may have, if there is room. The origin chooses its own children's.
func (s *Server) offers(c *Child) stream.Stripes {
	switch {
	case c.Throttled || c.Aim == 0:
		return 0
	case c.Offered != nil:
		return s.grants.offered & c.Roots
	}
	return s.grants.offered
}

// room returns how many more lanes a child could have.
func (s *Server) room(c *Child) int {
	if c.Offered != nil {
		return (c.Roots &^ c.lanes.held).Len()
	}
	return max(min(s.unused(), s.fairRoom(c)), 0)
}

// unused returns how many more lanes the upload would carry.
func (s *Server) unused() int {
	return int(s.grants.upload/s.newest.StripeRate()) - int(s.grants.lanes)
}

// fairRoom returns how many more it could have if there were upload. None may have over an equal share,
// whatever it says that it reaches: that is its own word, and a lane is never refused.
func (s *Server) fairRoom(c *Child) int {
	share := s.grants.upload / s.newest.StripeRate() / float64(max(s.Taking(), 1))
	return max(int(math.Ceil(share)), leastShare) - c.lanes.held.Len()
}

// surplus returns a lane that a child is to give back, if it has over its share and there is none for the others.
// Otherwise whoever came first would keep all that it took while it was alone.
func (s *Server) surplus(c *Child) stream.Stripes {
	if c.Offered != nil || c.lanes.held == 0 || s.unused() > 0 || s.fairRoom(c) >= 0 {
		return 0
	}
	return stream.Stripe(c.lanes.least())
}

// makeWay frees a lane for a child that has a tree to feed with a stripe, if it can. A newcomer cannot have one.
func (s *Server) makeWay(now mesh.Time, c *Child, stripe int) bool {
	deserves := c.Offered == nil && now-c.Since > settling && c.Reach(stripe) >= TreeReach && s.fairRoom(c) > 0
	return deserves && s.shed(now, (c.Reach(stripe)-1)/2, c)
}

// grant gives a child as many as it can of the lanes that it wants. It may always change one for another.
func (s *Server) grant(now mesh.Time, c *Child, m *wire.Lanes) {
	l := &c.lanes
	from := min(m.From, s.last+3) // or a child could keep lanes that are no longer counted
	wanted, given := m.Stripes&^l.held, l.held&^m.Stripes
	s.release(c, given, from)
	s.count(c, l.held, -1)
	l.turn, l.reach = m.Turn, m.Reach
	s.count(c, l.held, +1)

	room := max(s.room(c), given.Len())
	var added stream.Stripes
	for k := range (wanted & s.offers(c)).All() {
		if added.Len() < room || added == 0 && s.makeWay(now, c, k) {
			added |= stream.Stripe(k)
		}
	}
	s.open(now, c, added, from)
	if (wanted != 0 || c.Offered != nil && s.room(c) > 0) && s.ChargeAnswer(now, c.Addr) == nil {
		s.tellGrant(now, c)
	}
}

// count adds some of a child's lanes to the totals, or takes them off.
func (s *Server) count(c *Child, stripes stream.Stripes, sign int32) {
	for k := range stripes.All() {
		s.grants.lanes += sign
		s.grants.fed[k] += sign
		s.grants.reach[k] += sign * (1 + int32(c.lanes.reach[k]))
	}
}

// open begins some lanes at a segment. Any of their blocks that have crossed with the request count as asked for,
// or a child could have each of them again and again.
func (s *Server) open(now mesh.Time, c *Child, stripes stream.Stripes, from uint32) {
	if stripes == 0 {
		return
	}
	c.lanes.change(change{from, stripes, true})
	s.count(c, stripes, +1)
	for slot := range s.All() {
		if slot.Seq < from || slot.Seq+1 < s.last {
			continue
		}
		for piece := range (slot.Have & slot.Blocks(stripes)).All() {
			if s.queued(c, wire.Ref{Seq: slot.Seq, Piece: piece}) < 0 {
				c.requested += float64(slot.Len(piece))
				s.forward(now, c, slot, piece)
			}
		}
	}
}

// release ends some of a child's lanes before a segment.
func (s *Server) release(c *Child, stripes stream.Stripes, until uint32) {
	if stripes == 0 {
		return
	}
	s.count(c, stripes, -1)
	c.lanes.change(change{until, stripes, false})
	s.dropLanes(func(r *request) bool {
		return r.child == c && r.sent == 0 && r.held() && !c.lanes.carries(r.slot, r.Piece)
	})
}

// dropLanes takes some of the lanes' blocks out of the queue.
func (s *Server) dropLanes(which func(*request) bool) {
	for i := len(s.queue) - 1; i >= 0; i-- {
		if r := &s.queue[i]; r.lane && which(r) {
			s.remove(i)
		}
	}
}

// endLanes ends all of them at once.
func (s *Server) endLanes(c *Child) { s.release(c, c.lanes.held, 0) }

// revoke takes some lanes back. They still bring the segments that are under way.
func (s *Server) revoke(now mesh.Time, c *Child, stripes stream.Stripes) {
	if stripes != 0 {
		s.release(c, stripes, s.last+1)
		s.tellGrant(now, c)
	}
}

func (s *Server) tellGrant(now mesh.Time, c *Child) {
	c.reported = now - reportGap
	s.Tell(now, c)
}

// grantFor returns what a child is to be told of its lanes.
func (s *Server) grantFor(c *Child) wire.Grant {
	m := wire.Grant{Turn: c.lanes.turn, Stripes: c.lanes.held}
	granted, upload := s.Granted()
	if upload == 0 {
		return m
	}
	m.Room = uint8(min(s.room(c), stream.MaxStripes))
	if c.Offered == nil {
		m.Load = granted / upload
	}
	for k := range s.offers(c).All() {
		m.Ages[k] = uint8(min(math.Ceil(s.leavesAt(c, k)*wire.AgeParts), math.MaxUint8))
	}
	return m
}

// leavesAt returns how old a stripe's block would be when it had left for a child. The more that the child reaches, the less it waits
// for the stripe's other lanes. Half a block of some other stripe is usually under way.
func (s *Server) leavesAt(c *Child, stripe int) float64 {
	g, f := &s.grants, s.newest.Format
	others, reach := float64(g.fed[stripe]), 1+float64(c.lanes.reach[stripe])
	if c.lanes.held.Has(stripe) {
		others--
	}
	blocks := 1.5 + aheadShare*others/math.Sqrt(reach)
	segments := blocks * s.newest.StripeRate() / g.upload
	return float64(g.ages[stripe]) + segments*float64(f.Segment)/float64(f.Delay)
}
