package relay

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A relay is strained when most sources, and at least leastShort children, go without a base that it had in time.
	leastShort = 4
	// It then keeps strainMargin of the places that it did serve. But children can go without on
	// purpose, so never fewer than one in mostShrink of those that it was said to have.
	strainMargin = 0.9
	mostShrink   = 8
	// After strainMemory it tries one place more in regainStep, for each delay. Trying too many costs
	// everyone, so that is slow.
	strainMemory = time.Minute
	regainStep   = 32
	// A source is remembered for wantMemory as one that went without.
	wantMemory = 10 * time.Minute
)

// strain finds how many places a relay really has, when its link or its cores are less than it was told.
// Children can feign that. So if any keeps up, and under half of the upload was drawn, the others speak only for themselves.
type strain struct {
	all, wanting ceiling // for every source, and for those that went without
	said         int     // places, by the operator's word
	past         uint32  // the last segment that was shared among too many, and so says nothing of those who are left
}

// ceiling is a limit on places, which wears off.
type ceiling struct {
	places int       // 0 for none
	raise  mesh.Time // when that may be
}

// judge takes a segment that has just fallen due, and whose base was on offer in time.
func (p *parent) judge(now mesh.Time, slot *serving.Slot) {
	var sent int64
	s, short, votes := &p.strain, 0, map[mesh.Source]int{}
	for c := range p.places.held.All {
		left, whole := p.took(c, slot)
		switch sent += left; {
		case !c.use.taking || now-c.seated < slot.Format.Delay+slot.Format.Segment:
		case whole:
			votes[c.source]--
		default:
			votes[c.source]++
			short++
		}
	}
	voters := len(votes)
	if maps.DeleteFunc(votes, func(_ mesh.Source, v int) bool { return v <= 0 }); short < leastShort || 2*len(votes) <= voters {
		s.all.ease(now, slot.Format.Delay, p.places.held.Len())
		s.wanting.ease(now, slot.Format.Delay, p.places.held.Len())
		return
	}
	served := int(strainMargin * float64(sent) / float64(max(slot.Bytes(baseOf(slot)), 1)))
	if served >= p.places.held.Len() { // it was upper layers, which viewers give up by themselves
		return
	}
	found := &s.all
	for c := range p.places.held.All {
		if !p.keepsUp(c) {
			p.places.wanted.Add(now, c.source, wantMemory, wantMemory)
		} else if served < s.said/2 {
			found = &s.wanting
		}
	}
	*found, s.past = ceiling{max(served, leastShort), now + strainMemory}, p.source.cache.Newest().Seq
}

func baseOf(slot *serving.Slot) stream.Set { return slot.Upto(1) &^ slot.Upto(0) }

// took returns how many bytes of a segment have left for a child, and whether all of the base has.
func (p *parent) took(c *child, slot *serving.Slot) (bytes int64, whole bool) {
	l, stuck := p.ledger(c, slot.Seq), 0
	if l.baseEnd > 0 {
		stuck = max(l.baseEnd-(c.use.sent-p.net.Backlog(c.addr)), 0)
	}
	return max(slot.Bytes(l.once)-int64(stuck), 0), baseOf(slot)&^l.once == 0 && stuck == 0
}

// keepsUp reports whether a child has taken every base that was on offer in time, but for the latest two.
func (p *parent) keepsUp(c *child) bool {
	for seq, timely := range p.timely {
		if slot := p.source.cache.Slot(seq); timely && slot != nil && seq+1 < p.baseSeq {
			if _, whole := p.took(c, slot); !whole {
				return false
			}
		}
	}
	return true
}

// ease takes a segment that showed no strain.
func (c *ceiling) ease(now mesh.Time, delay time.Duration, held int) {
	if c.places > 0 && now >= c.raise {
		if c.places, c.raise = c.places+1+c.places/regainStep, now+delay; c.places > 2*held {
			c.places = 0 // the crowd has gone
		}
	}
}

// of returns how many places it leaves of those that the relay was said to have.
func (c ceiling) of(said int) int {
	if c.places == 0 {
		return said
	}
	return min(max(c.places, said/mostShrink), said)
}

// limit lowers a plan to the ceilings, and returns the one for sources that went without.
func (s *strain) limit(p plan) (_ plan, wanting int) {
	s.said = p.most
	most, wanting := s.all.of(p.most), s.wanting.of(p.most)
	if min(most, wanting) < p.most {
		p.places, p.most, p.layers = min(p.places, most), most, 1
	}
	return p, min(most, wanting)
}
