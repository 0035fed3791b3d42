package relay

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
)

// mostQueued bounds those who wait. Any more are hung up on, and come back later.
const mostQueued = 1000

// places decides who is served: first come, first served, but for a source that has taken more
// than its share. Addresses cost nothing to make, so one stranger could otherwise hold them all.
type places struct {
	limit, most int // to be given out, and to be kept
	held        fair.Table[*child]
	of          map[mesh.Source]int
	queue       []*child
}

// ask gives a newcomer a place, or queues it. Whoever must give up a place for it is
// returned, and is queued too.
func (p *places) ask(now mesh.Time, c *child) (displaced *child) {
	if p.held.Len() >= p.limit && p.held.Len() > 0 {
		if victim, held := p.held.Victim(now); held > p.of[c.source]+1 {
			displaced = p.demote(victim)
		}
	}
	if displaced != nil || p.held.Len() < p.limit && len(p.queue) == 0 {
		p.seat(now, c)
	} else {
		p.queue = append(p.queue, c)
	}
	return displaced
}

// adjust moves one between the places and the queue, if the limit calls for that, and returns it.
func (p *places) adjust(now mesh.Time) (moved *child) {
	switch {
	case p.held.Len() < p.limit && len(p.queue) > 0:
		moved, p.queue = p.queue[0], p.queue[1:]
		p.seat(now, moved)
	case p.held.Len() > p.most: // they came before the ladder was known
		victim, _ := p.held.Victim(now)
		moved = p.demote(victim)
	}
	return moved
}

func (p *places) seat(now mesh.Time, c *child) {
	if p.of == nil {
		p.of = map[mesh.Source]int{}
	}
	p.held.Add(now, c.source, c)
	p.of[c.source]++
	c.placed = true
}

func (p *places) demote(c *child) *child {
	p.remove(c)
	p.queue = append(p.queue, c)
	return c
}

func (p *places) remove(c *child) {
	if !c.placed {
		p.queue = slices.DeleteFunc(p.queue, func(d *child) bool { return d == c })
		return
	}
	p.held.Remove(c)
	if c.placed, p.of[c.source] = false, p.of[c.source]-1; p.of[c.source] == 0 {
		delete(p.of, c.source)
	}
}
