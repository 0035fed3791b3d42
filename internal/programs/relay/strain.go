package relay

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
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
)

// strain finds how many places a relay really has, when its link or its cores are less than it was told.
type strain struct {
	ceiling int       // 0 if it has met none
	raise   mesh.Time // when that may be
	past    uint32    // the last segment that was shared among too many, and so says nothing of those who are left
}

// judge takes a segment that has just fallen due, and whose base was on offer in time.
func (p *parent) judge(now mesh.Time, slot *serving.Slot) {
	var sent int64
	base, short, votes := slot.Upto(1)&^slot.Upto(0), 0, map[mesh.Source]int{}
	for c := range p.places.held.All {
		took := p.ledger(c, slot.Seq).once
		switch sent += slot.Bytes(took); {
		case !c.use.taking || now-c.seated < slot.Format.Delay+slot.Format.Segment:
		case took&base == base:
			votes[c.source]--
		default:
			votes[c.source]++
			short++
		}
	}
	failed := 0
	for _, v := range votes {
		if v > 0 {
			failed++
		}
	}
	if s := &p.strain; short >= leastShort && 2*failed > len(votes) {
		served := int(strainMargin * float64(sent) / float64(max(slot.Bytes(base), 1)))
		if served < p.places.held.Len() { // or it was upper layers, which viewers give up by themselves
			s.ceiling, s.raise = max(served, leastShort), now+strainMemory
			s.past = p.source.cache.Newest().Seq
		}
	} else if s.ceiling > 0 && now >= s.raise {
		if s.ceiling, s.raise = s.ceiling+1+s.ceiling/regainStep, now+slot.Format.Delay; s.ceiling > 2*p.places.held.Len() {
			s.ceiling = 0 // the crowd has gone
		}
	}
}

// limit lowers a plan to the ceiling.
func (s *strain) limit(p plan) plan {
	if most := max(s.ceiling, p.most/mostShrink); s.ceiling > 0 && most < p.most {
		p.places, p.most, p.layers = min(p.places, most), most, 1
	}
	return p
}
