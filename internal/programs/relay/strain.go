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
// Those hold back every child. So while any keeps up, the others speak only for themselves: they may be feigning.
type strain struct {
	all, wanting ceiling // for every source, and for those that went without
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
	base, short, votes, found := baseOf(slot), 0, map[mesh.Source]int{}, &p.strain.all
	for c := range p.places.held.All {
		l := p.ledger(c, slot.Seq)
		stuck := max(l.baseEnd-(c.use.sent-p.net.Backlog(c.addr)), 0) // asked for in time, and has yet to leave
		switch sent += max(slot.Bytes(l.once)-int64(stuck), 0); {
		case !c.use.taking || now-c.seated < slot.Format.Delay+slot.Format.Segment:
		case l.once&base == base && stuck == 0:
			if votes[c.source]--; found == &p.strain.all && p.keepsUp(c) {
				found = &p.strain.wanting
			}
		default:
			votes[c.source]++
			short++
		}
	}
	voters := len(votes)
	if maps.DeleteFunc(votes, func(_ mesh.Source, v int) bool { return v <= 0 }); short < leastShort || 2*len(votes) <= voters {
		p.strain.all.ease(now, slot.Format.Delay, p.places.held.Len())
		p.strain.wanting.ease(now, slot.Format.Delay, p.places.held.Len())
		return
	}
	served := int(strainMargin * float64(sent) / float64(max(slot.Bytes(base), 1)))
	if served < p.places.held.Len() { // or it was upper layers, which viewers give up by themselves
		*found, p.strain.past = ceiling{max(served, leastShort), now + strainMemory}, p.source.cache.Newest().Seq
		for source := range votes {
			p.places.wanted.Add(now, source, wantMemory, wantMemory)
		}
	}
}

func baseOf(slot *serving.Slot) stream.Set { return slot.Upto(1) &^ slot.Upto(0) }

// keepsUp reports whether a child has taken every base that was on offer in time, but for the latest.
func (p *parent) keepsUp(c *child) bool {
	for seq, timely := range p.timely {
		if slot := p.source.cache.Slot(seq); timely && slot != nil && seq+1 < p.baseSeq && baseOf(slot)&^p.ledger(c, seq).once != 0 {
			return false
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
	most, wanting := s.all.of(p.most), s.wanting.of(p.most)
	if min(most, wanting) < p.most {
		p.places, p.most, p.layers = min(p.places, most), most, 1
	}
	return p, min(most, wanting)
}
