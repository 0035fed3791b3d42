package relay

import (
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A relay is strained when most sources, and at least leastShort children, go without a base that it had in time.
	leastShort = 4
	// So that it is found with video still in hand, a child that gets less than the base's rate counts as going without
	// once a base has been on offer for slowAge of the delay, or for slowSegments if that is longer.
	slowAge      = 0.25
	slowSegments = 2
	// It then keeps strainMargin of the places that it did serve. But children can go without on
	// purpose, so never fewer than one in mostShrink of those that it was said to have.
	strainMargin = 0.9
	mostShrink   = 8
	// Under both of those limits, it goes by a link that carries steadyShare of the most that it has served. Less may be a passing dip.
	steadyShare = 0.75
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
	few          ceiling // for those too, where it is under the least that the others can be
	proven       int     // the most children who have had a base at once, if there are still as many
	said         int     // places, by the operator's word
	past         uint32  // the last segment that was shared among too many, and so says nothing of those who are left
	slow         uint32  // the last that was judged before it was due

	left     int // bytes of blocks, since it was measured
	measured mesh.Time
	resumed  mesh.Time                 // when bases last came after a lull, in which nobody could get the base's rate
	carried  [slowSegments + 2]float64 // how many bases that came to, in each of the last segments' time
}

// ceiling is a limit on places, which wears off.
type ceiling struct {
	places int       // 0 for none
	among  int       // the most children with whom it was found, while it may be proved wrong
	raise  mesh.Time // when it may be raised
}

// judge takes a segment whose base was whole in time, and has been on offer for so long.
func (p *parent) judge(now mesh.Time, slot *serving.Slot, offered time.Duration, due bool) {
	s, f := &p.strain, slot.Format
	if slot.Seq <= s.past || !due && (slot.Seq <= s.slow || offered < slowAfter(f)) {
		return
	}
	var sent int64
	var short []*child
	sound, kept, votes := 0, false, map[mesh.Source]int{}
	for c := range p.places.held.All {
		left, whole := p.took(c, slot)
		if due {
			if c.use.sound = whole && c.use.outrun < slot.Seq; whole {
				sound++
			}
		}
		switch sent += left; {
		case !c.use.taking || due && now-s.began(c) < f.Delay+f.Segment || !due && !whole && !c.use.losing:
		case !whole && now-c.use.flowed >= offered/2: // it may be cut off: a strained link still carries something
		case !whole && p.stuck(c, slot) == 0 && now-c.use.helped < f.Delay: // it had no need to ask
		case whole:
			votes[c.source]--
			kept = true
		default:
			votes[c.source]++
			short = append(short, c)
		}
	}
	for _, c := range short {
		if kept {
			c.use.sound, c.use.outrun = false, max(c.use.outrun, slot.Seq)
		}
	}
	voters := len(votes)
	maps.DeleteFunc(votes, func(_ mesh.Source, v int) bool { return v <= 0 })
	steady := 2*min(s.carried[0], s.carried[1]) > slices.Max(s.carried[:]) // or the link has only paused
	if s.proven = min(max(s.proven, sound), p.places.held.Len()); !due && steady && len(votes) == voters && voters > 1 {
		p.crowded(now, len(short))
	}
	switch s.slow = max(s.slow, slot.Seq); {
	case len(short) < leastShort || 2*len(votes) <= voters:
		if due {
			s.all.ease(now, f.Delay, p.places.held.Len())
			s.wanting.ease(now, f.Delay, p.places.held.Len())
			s.few.ease(now, f.Delay, p.places.held.Len())
		}
	case due:
		p.shrink(now, float64(sent)/float64(max(slot.Bytes(baseOf(slot)), 1)))
		s.all.among = 0 // viewers have skipped, whatever the link may seem to carry
	case steady:
		p.shrink(now, (s.carried[0]+s.carried[1])/2) // since they are still busy with earlier ones
	}
}

// crowded takes how many children go without, when no source keeps up. If the link carries what it did, there are
// too many of them, however few that is. They may be feigning, so this binds only themselves.
func (p *parent) crowded(now mesh.Time, short int) {
	s, held := &p.strain, p.places.bySeniority()
	carried := (s.carried[0] + s.carried[1]) / 2
	served := max(int(strainMargin*carried), min(int(carried), s.proven, leastShort)) // among so few, a margin would be a whole place
	switch {
	case served < 1 || served >= min(len(held), ceiling{places: leastShort}.of(s.said)) || carried < steadyShare*float64(s.proven):
		return
	case short < leastShort && (short < len(held) || slices.ContainsFunc(held[:served], func(c *child) bool { return !c.use.sound })):
		return // each may have a bad link of its own
	}
	for _, c := range held {
		if !p.keepsUp(now, c, c.seated) {
			p.places.wanted.Add(now, c.source, wantMemory, wantMemory)
		}
	}
	s.few, s.past = ceiling{places: served, raise: now + strainMemory}, p.source.cache.Newest().Seq
}

// began returns since when a child could have had the base's rate.
func (s *strain) began(c *child) mesh.Time { return max(c.seated, s.resumed, c.use.deaf) }

func slowAfter(f stream.Format) time.Duration {
	return max(time.Duration(slowAge*float64(f.Delay)), slowSegments*f.Segment)
}

// shrink takes how many bases a strained relay has carried.
func (p *parent) shrink(now mesh.Time, carried float64) {
	s, served, held, ahead := &p.strain, int(strainMargin*carried), p.places.held.Len(), 0
	if served >= held && p.layers == 1 { // or it was upper layers, which any ceiling stops
		return
	}
	for c := range p.places.held.All {
		if !p.keepsUp(now, c, c.seated) {
			p.places.wanted.Add(now, c.source, wantMemory, wantMemory)
		} else if p.keepsUp(now, c, 0) {
			ahead++
		}
	}
	spared := min(ahead, held-p.places.wantedHeld(now))
	if s.past = p.source.cache.Newest().Seq; ahead > 0 && served < s.said/2 {
		s.wanting = ceiling{max(served-spared, leastShort), held, now + strainMemory}
	} else {
		s.all, s.wanting = ceiling{max(served, leastShort), max(held, served+served/4, s.all.among), now + strainMemory}, ceiling{}
	}
}

// measure notes what the link has carried, and who is losing ground.
func (p *parent) measure(now mesh.Time) {
	s, newest := &p.strain, p.source.cache.Newest()
	if newest == nil || now-s.measured < newest.Format.Segment {
		return
	}
	var bases, bytes float64
	for slot := range p.source.cache.All() {
		bases, bytes = bases+1, bytes+float64(slot.Bytes(baseOf(slot)))
	}
	base := max(bytes/bases, 1) * float64(now-s.measured) / float64(newest.Format.Segment) // for the time that has passed
	copy(s.carried[1:], s.carried[:])
	s.carried[0] = float64(s.left) / base
	for c := range p.places.held.All {
		c.use.measure(base, now-s.began(c) > slowSegments*newest.Format.Segment)
	}
	s.left, s.measured = 0, now
	s.all.prove(int(strainMargin * (s.carried[0] + s.carried[1]) / 2))
}

func baseOf(slot *serving.Slot) stream.Set { return slot.Upto(1) &^ slot.Upto(0) }

// took returns how many bytes of a segment have left for a child, and whether all of the base has.
func (p *parent) took(c *child, slot *serving.Slot) (bytes int64, whole bool) {
	l, stuck := p.ledger(c, slot.Seq), p.stuck(c, slot)
	return max(slot.Bytes(l.once)-int64(stuck), 0), baseOf(slot)&^l.once == 0 && stuck == 0
}

// stuck returns how many bytes must yet leave for a child, before it has what it asked for of a base.
func (p *parent) stuck(c *child, slot *serving.Slot) int {
	if end := p.ledger(c, slot.Seq).baseEnd; end > 0 {
		return max(end-max(c.use.left, c.use.sent-p.net.Backlog(c.addr)), 0) // the backlog has later adverts in it too
	}
	return 0
}

// keepsUp reports whether a child has taken every timely base that came after a moment, in half of the time that would make it slow.
func (p *parent) keepsUp(now mesh.Time, c *child, from mesh.Time) bool {
	for seq, since := range p.timely {
		if slot := p.source.cache.Slot(seq); slot != nil && since > from && now-since >= slowAfter(slot.Format)/2 {
			if _, whole := p.took(c, slot); !whole {
				return false
			}
		}
	}
	return true
}

// prove takes how many places the link has just been seen to serve.
func (c *ceiling) prove(served int) {
	switch {
	case c.among == 0:
	case served >= c.among:
		*c = ceiling{}
	default:
		c.places = max(c.places, served)
	}
}

// ease takes a segment that showed no strain.
func (c *ceiling) ease(now mesh.Time, delay time.Duration, held int) {
	if c.places > 0 && now >= c.raise {
		if c.places, c.raise = c.places+1+c.places/regainStep, now+delay; c.places > 2*held {
			*c = ceiling{} // the crowd has gone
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
	if s.few.places > 0 {
		wanting = min(wanting, s.few.places)
	}
	if min(most, wanting) < p.most {
		p.places, p.most, p.layers = min(p.places, most), most, 1
	}
	return p, min(most, wanting)
}
