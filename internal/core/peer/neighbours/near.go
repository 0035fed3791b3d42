package neighbours

// Near first. A viewer keeps leastFar parents outside its provider, and takes the rest from inside as far as it can find them.
// While those outside tell of a richer mesh than its own, it takes more of them. So a provider imports what it cannot upload, and little else.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// With leastFar far parents each, no provider is an island, and liars inside one are never all that a viewer hears.
	leastFar = 2
	// A newcomer cannot yet tell whether its provider is poor, so it begins with firstExtra more.
	firstExtra = 4
	// At each review a viewer wants farRise more of them if their supply is over poorer times its own, and farFall fewer if it is not.
	poorer           = 1.15
	farRise, farFall = 0.25, 0.1
	// A far parent is always worth keeping if its share is farMargin times a near one's. Shares in one provider seldom differ so much.
	farMargin = 2
	// One that has the wrong mix asks for addresses every askEvery.
	askEvery = 2 * time.Second
	// namedFar is how many far neighbours are named to a near one.
	namedFar = 2
	// A viewer that follows its site's lead keeps parentsInReserve.
	parentsInReserve = 2
)

// provider is what a viewer knows of who is in its own.
type provider struct {
	*Config
	label     wire.Label
	near      []mesh.Addr // nodes that it is connected to, or lately was
	extra     float64     // far parents that it wants, beyond leastFar
	nearShare float64     // that is usual among the near ones
	asked     mesh.Time
}

func (p *provider) relabel(label wire.Label) {
	if label != 0 {
		p.label = label
	}
}

func (p *provider) has(addr mesh.Addr) bool { return slices.Contains(p.near, addr) }

// show sends a node the viewer's badge.
func (p *provider) show(now mesh.Time, to mesh.Addr) {
	if p.label != 0 && to != mesh.Origin && !p.related(to) {
		p.send(now, to, false)
	}
}

func (p *provider) send(now mesh.Time, to mesh.Addr, answer bool) {
	m := wire.Badge{Tag: p.label.Tag(p.Self, to), Answer: answer}
	p.Uplink.Send(now, to, m.Append(p.Uplink.Buffer()))
}

// see takes in a node's badge, and answers one that it has not asked for.
func (p *provider) see(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Badge
	if err := m.Decode(f); err != nil || p.label == 0 || m.Tag != p.label.Tag(from, p.Self) {
		return err
	}
	if !p.has(from) {
		p.near = append(p.near, from)
	}
	if p.mark(from); !m.Answer {
		p.send(now, from, true)
	}
	return nil
}

// mark tells the table if a parent is near.
func (p *provider) mark(addr mesh.Addr) {
	if i := p.Parents.Index(addr); i >= 0 && p.has(addr) {
		p.Parents.Bring(i)
	}
}

// sort returns an answer that names some parents and children. For one that is near, it names the far ones apart.
func (p *provider) sort(to mesh.Addr, parents, children []mesh.Addr) wire.Contacts {
	if !p.has(to) {
		return wire.Contacts{Parents: parents, Children: children}
	}
	isFar := func(a mesh.Addr) bool { return !p.has(a) }
	far := slices.DeleteFunc(slices.Concat(parents, children), p.has)
	return wire.Contacts{Parents: slices.DeleteFunc(parents, isFar), Children: slices.DeleteFunc(children, isFar), Far: far[:min(len(far), namedFar)]}
}

// far returns the parents that are not near, but for the origin and those that are queued.
func (p *provider) far() (set parents.Set) {
	for i, q := range p.Parents.Outside() {
		if !q.IsOrigin() && !q.Queued() {
			set |= parents.Only(i)
		}
	}
	return set &^ p.Parents.Near()
}

// rich returns those of them that are worth their distance.
func (p *provider) rich() (set parents.Set) {
	for i := range (p.far() & p.Parents.Trusted()).All() {
		if p.outweighs(p.Parents.At(i).Report().Share) {
			set |= parents.Only(i)
		}
	}
	return set
}

func (p *provider) outweighs(share float64) bool {
	return p.nearShare > 0 && share > farMargin*p.nearShare
}

// excess returns how many more far parents the viewer has than it wants.
func (p *provider) excess() int {
	if p.Parents.Near() == 0 {
		return p.far().Len() - leastFar
	}
	return p.far().Len() - max(min(leastFar+int(p.extra), p.Parents.Wanted()), p.rich().Len())
}

// abroad reports whether the viewer's own share would be worth its distance to those outside its provider, and returns the usual one to go by if so.
func (p *provider) abroad(own float64) (usual float64, poor bool) {
	if p.Parents.Near() == 0 {
		return 0, false
	}
	share := p.Parents.Median(p.far(), func(r wire.Report) float64 { return r.Share })
	return farMargin * share / unevenness, share > 0 && own > farMargin*share
}

// spared returns the parents that are on the side of which the viewer has none too many.
func (p *provider) spared() parents.Set {
	switch {
	case p.Parents.Near() == 0:
		return 0
	case p.excess() > 0:
		return p.Parents.Near() | p.rich()
	}
	return p.far()
}

// rivals returns the parents that an inviter may take the place of, and whether it is wanted in any case.
func (p *provider) rivals(inviter mesh.Addr, share float64) (set parents.Set, wanted bool) {
	switch {
	case p.has(inviter):
		return ^p.spared(), p.excess() > 0
	case p.Parents.Near() == 0, p.outweighs(share):
		return ^parents.Set(0), false
	}
	return p.far(), p.excess() < 0
}

// review forgets those that have gone, and weighs the viewer's provider against the rest of the mesh.
func (p *provider) review(s *Situation, dialling func(mesh.Addr) bool) {
	p.near = slices.DeleteFunc(p.near, func(a mesh.Addr) bool { return !p.related(a) && !dialling(a) })
	if p.Parents.Near() == 0 || s.Supply == 0 {
		return
	}
	p.nearShare = p.Parents.Median(p.Parents.Near(), func(r wire.Report) float64 { return r.Share })
	abroad := p.Parents.Median(p.far(), func(r wire.Report) float64 { return r.Supply })
	// More than the stream is of no use. A tight mesh has no margin to spend on being near.
	richer := min(abroad, poorer*poorer*s.Format.Rate(stream.MaxLayers)) > poorer*s.Supply
	if richer || !s.Room.Roomy() {
		p.extra = min(p.extra+farRise, float64(p.Parents.Wanted()))
	} else {
		p.extra = max(p.extra-farFall, 0)
	}
}

// mayAsk reports whether it is time to ask for addresses, and if so takes that to be done.
func (p *provider) mayAsk(now mesh.Time) bool {
	due := now-p.asked >= askEvery
	if due {
		p.asked = now
	}
	return due
}

// rebalance dials one parent more than the viewer needs, on the side of which it has too few. One of the others then goes.
func (m *Manager) rebalance(s *Situation) {
	excess, from := m.provider.excess(), &m.book.near
	if m.cfg.Parents.Near() == 0 || excess == 0 || s.queued() || s.Follows || s.Narrow || m.cfg.Parents.Short() != 0 || m.dialer.pending(s.Now, asChild) > 0 {
		return
	}
	if excess < 0 {
		from = &m.book.contacts
	}
	if c, ok := from.next(m.cfg.Rand); ok {
		m.dialer.dial(s.Now, c, asChild)
	} else if m.provider.mayAsk(s.Now) {
		m.exchange.askAny(s.Now)
	}
}
