package serving

// A parent grants no more lanes than its upload carries. A child with a place may take the lanes of one without, and never the other way round.

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var (
	kBack   = knob.F("back", 0)
	kNew    = knob.F("new", 0.96)
	kDrip   = knob.F("drip", 0.01)
	kBucket = knob.F("bucket", 2)
	kDelay  = knob.F("delay", 0.5)
	// The upload that can be granted follows the estimate over uploadMemory seconds.
	uploadMemory = knob.F("upmem", 3)
	kUse         = knob.F("use", 1)
	kShed        = knob.F("shed", 2)
	kOver        = knob.F("over", 0.5)
	kPos         = knob.F("pos", 0.5)
)

// lanes is what a parent has granted one child.
type lanes struct {
	turn      uint8
	whole     bool
	placed    bool
	held      stream.Stripes
	before    stream.Stripes // that it held before the changes
	changes   []change       // the latest, oldest first
	feeds     [stream.MaxStripes]uint8
	cancelled [16]wire.Ref // the latest
}

// change begins or ends some lanes, from a segment on.
type change struct {
	from    uint32
	stripes stream.Stripes
	begins  bool
}

const mostChanges = 32

func (l *lanes) change(c change, oldest uint32) {
	if c.begins {
		l.held |= c.stripes
	} else {
		l.held &^= c.stripes
	}
	l.changes = append(l.changes, c)
	for len(l.changes) > mostChanges || len(l.changes) > 0 && l.changes[0].from <= oldest {
		first := l.changes[0]
		if l.before &^= first.stripes; first.begins {
			l.before |= first.stripes
		}
		l.changes = l.changes[1:]
	}
}

func (l *lanes) carries(stripe int, seq uint32) bool {
	for _, c := range slices.Backward(l.changes) {
		if c.from <= seq && c.stripes.Has(stripe) {
			return c.begins
		}
	}
	return l.before.Has(stripe)
}

// oldest returns the number of the oldest segment that the cache can hold.
func (s *Server) oldest0() uint32 { return s.last - min(s.last, uint32(len(s.slots))) }

// grants is what it has granted them all.
type grants struct {
	slots    float64 // the lanes that its upload carries
	all      int
	fed      [stream.MaxStripes]int
	ages     [stream.MaxStripes]float64 // at which it has each stripe's blocks, or 0 if it offers none
	spare    float64                    // bytes that it may send of the base ahead of its lanes
	delay    float64                    // how long its lanes' last blocks wait, in segments
	reviewed mesh.Time
	shedAt   mesh.Time
}

// Fed returns how many children a stripe is granted to.
func (s *Server) Fed(stripe int) int { return s.grants.fed[stripe] }

// Reach returns how many viewers have a stripe by way of this one, as far as its children say.
func (s *Server) Reach(stripe int) (n int) {
	for _, c := range s.children {
		if c.lanes.held.Has(stripe) {
			n += 1 + int(c.lanes.feeds[stripe])
		}
	}
	return min(n, math.MaxUint8)
}

// Granted returns how many lanes are granted, and how many the upload carries.
func (s *Server) Granted() (lanes int, slots float64) { return s.grants.all, s.grants.slots }

// Offer says what video the viewer can send, in bytes a second, and at what age it has each stripe. It is to be called several times a second.
func (s *Server) Offer(now mesh.Time, goodput float64, ages *[stream.MaxStripes]float64) {
	g, f := &s.grants, s.newest.Format
	slots := kUse * goodput / f.StripeRate() * (1 - min(kBack*max(g.delay-0.5, 0), 0.3))
	if g.reviewed == 0 || slots == 0 {
		g.slots = slots
	}
	g.slots += min((now-g.reviewed).Seconds()/uploadMemory, 1) * (slots - g.slots)
	g.spare += (max(g.slots-float64(g.all), 0) + kDrip*g.slots) * f.StripeRate() * min(now-g.reviewed, time.Second).Seconds()
	g.spare = min(g.spare, kBucket*f.StripeRate()*f.Segment.Seconds())
	g.delay += min(float64(now-g.reviewed)/float64(2*f.Segment), 1) * (s.backlog(now) - g.delay)
	g.ages, g.reviewed = *ages, now
	for _, c := range s.children {
		for k := range c.lanes.held.All() {
			if !s.offers(c, k) {
				knob.Count("revoked: not offered")
				s.revoke(now, c, k)
			}
		}
	}
	if float64(g.all) > g.slots+kOver && s.backlog(now) > kShed*float64(1) && now-g.shedAt > f.Segment/2 {
		g.shedAt = now
		knob.Count("revoked: shed")
		c, k := s.leastValued(true)
		s.revoke(now, c, k)
	}
}

// offers reports whether a child may have a stripe, if there is room.
func (s *Server) offers(c *Child, stripe int) bool {
	return s.grants.ages[stripe] > 0 && !c.Throttled && (c.Offered == nil || c.Roots.Has(stripe))
}

// leastValued returns the lane to give up first, or nil: one of a child without a place, and one that feeds the fewest.
func (s *Server) leastValued(evenPlaced bool) (child *Child, stripe int) {
	least := math.MaxInt
	for _, c := range s.children {
		for k := range c.lanes.held.All() {
			value := int(c.lanes.feeds[k])
			if c.lanes.placed {
				value += math.MaxUint8
			}
			if value <= least && (evenPlaced || c.lanes.yields(k)) {
				child, stripe, least = c, k, value
			}
		}
	}
	return child, stripe
}

// yields reports whether a lane may be taken for a child with a place.
func (l *lanes) yields(stripe int) bool { return !l.placed && l.feeds[stripe] < 2 }

// room returns how many more lanes a child could have.
func (s *Server) room(c *Child) int {
	if c.Offered != nil {
		return (c.Roots &^ c.lanes.held).Len()
	}
	if !c.lanes.placed {
		return max(int(kNew*s.grants.slots)-s.grants.all, 0)
	}
	room := int(s.grants.slots) - s.grants.all
	for _, other := range s.children {
		for k := range other.lanes.held.All() {
			if other.lanes.yields(k) {
				room++
			}
		}
	}
	return max(room, 0)
}

// grant gives a child as many as it can of the lanes that it wants. It may always change one for another.
func (s *Server) grant(now mesh.Time, c *Child, m *wire.Lanes) {
	l := &c.lanes
	l.turn, l.placed, l.feeds = m.Turn, m.Placed, m.Feeds
	l.whole = m.Whole
	added, given := m.Stripes&^l.held, (l.held &^ m.Stripes).Len()
	s.release(c, l.held&^m.Stripes, m.From)
	for k := range added.All() {
		given--
		if !s.offers(c, k) || given < 0 && !s.makeRoom(now, c) {
			knob.Count("refused")
			continue
		}
		knob.Count("granted")
		s.open(now, c, k, m.From)
	}
	if added != 0 && s.ChargeAnswer(now, c.Addr) == nil {
		s.tellGrant(now, c)
	}
}

// makeRoom reports whether a child can have one more lane, if need be another's.
func (s *Server) makeRoom(now mesh.Time, c *Child) bool {
	if s.room(c) == 0 {
		return false
	}
	if s.grants.all >= int(s.grants.slots) && c.Offered == nil {
		other, k := s.leastValued(false)
		knob.Count("revoked: taken")
		s.revoke(now, other, k)
	}
	return true
}

// open begins a lane, with any of its blocks that have crossed with the request.
func (s *Server) open(now mesh.Time, c *Child, stripe int, from uint32) {
	c.lanes.change(change{from, stream.Stripe(stripe), true}, s.oldest0())
	s.grants.all++
	s.grants.fed[stripe]++
	for slot := range s.All() {
		for piece := range (slot.Have & slot.Base()).All() {
			if slot.StripeOf(piece) == stripe && slot.Seq >= from {
				s.pass(now, c, slot, piece)
			}
		}
	}
}

// release ends some of a child's lanes before a segment.
func (s *Server) release(c *Child, stripes stream.Stripes, until uint32) {
	for k := range stripes.All() {
		s.grants.all--
		s.grants.fed[k]--
	}
	if stripes != 0 {
		c.lanes.change(change{until, stripes, false}, s.oldest0())
	}
	for i := len(s.queue) - 1; i >= 0 && stripes != 0; i-- {
		if r := &s.queue[i]; r.lane && r.child == c && r.sent == 0 && r.held() && !c.lanes.carries(r.slot.StripeOf(r.Piece), r.Seq) {
			s.remove(i)
		}
	}
}

// revoke takes a lane back. It still brings the segments that are under way.
func (s *Server) revoke(now mesh.Time, c *Child, stripe int) {
	s.release(c, stream.Stripe(stripe), s.last+1)
	s.tellGrant(now, c)
}

func (s *Server) tellGrant(now mesh.Time, c *Child) {
	c.reported = now - reportGap
	s.Tell(now, c)
}

// ahead returns how many children would be sent a stripe's block before one.
func (s *Server) ahead(c *Child, stripe int) (n float64) {
	if s.grants.fed[stripe] == 0 {
		return 0
	}
	own := c.lanes.feeds[stripe]
	for _, other := range s.children {
		if feeds := other.lanes.feeds[stripe]; other != c && other.lanes.held.Has(stripe) && feeds > own {
			n++
		} else if other != c && other.lanes.held.Has(stripe) && feeds == own {
			n += 0.5
		}
	}
	return n
}

// grantFor returns what a child is to be told of its lanes.
func (s *Server) grantFor(c *Child) wire.Grant {
	g := &s.grants
	m := wire.Grant{Turn: c.lanes.turn, Stripes: c.lanes.held}
	if g.slots == 0 {
		return m
	}
	m.Room, m.Load = uint8(min(s.room(c), stream.MaxStripes)), float64(g.all)/g.slots
	if c.Offered != nil {
		m.Load = 0
	}
	f := s.newest.Format
	block := float64(time.Duration(float64(f.Segment)/max(g.slots, 1))) / float64(f.Delay)
	wait := kDelay * g.delay * float64(f.Segment) / float64(f.Delay)
	for k, age := range g.ages {
		if s.offers(c, k) {
			m.Ages[k] = uint8(min(max(1+(age+block*(1+kPos+s.ahead(c, k))+wait/(1+float64(c.lanes.feeds[k])))*wire.AgeParts, 1), math.MaxUint8))
		}
	}
	return m
}

// Feeds reports whether a stripe is granted to a node.
func (s *Server) Feeds(addr mesh.Addr, stripe int) bool {
	c := s.Child(addr)
	return c != nil && c.lanes.held.Has(stripe)
}
