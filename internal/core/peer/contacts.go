package peer

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

const (
	// mostContacts and mostShunned bound what a peer remembers of other nodes.
	mostContacts = 24
	mostShunned  = 64
	// How many of its parents and children a node names when asked. Few from
	// each of many neighbours makes for a better mix than many from one.
	namedParents  = 3
	namedChildren = 4
	// shunning is how long a node that misbehaved is avoided.
	shunning = 2 * time.Minute
	// doubting is how long one that failed to serve is not taken as a parent. It
	// may only be slow, and then it needs to remain welcome as a child.
	doubting = 20 * time.Second
)

// contact is an address, and who can relay a handshake to it.
type contact struct{ addr, via mesh.Addr }

// pile is a bounded stack of contacts. The newest are the likeliest to answer.
type pile []contact

func (s *pile) add(c contact) {
	if len(*s) == mostContacts {
		*s = slices.Delete(*s, 0, 1)
	}
	*s = append(*s, c)
}

// contacts is what a peer knows of nodes that are not its neighbours.
type contacts struct {
	suppliers        pile // others' parents: likely to be fast
	audience         pile // viewers at random
	lost             pile // parents that fell silent, which may only have been cut off
	shunned, doubted blacklist
	strangers        pile // named by a tracker or a child, so perhaps far away; only ever invited
	ventures         int  // how many of them to invite on the off chance
}

type shunned struct {
	addr  mesh.Addr
	until mesh.Time
}

// blacklist is a bounded list of nodes to avoid for a while.
type blacklist []shunned

func (b blacklist) has(now mesh.Time, addr mesh.Addr) bool {
	return slices.ContainsFunc(b, func(s shunned) bool { return s.addr == addr && now < s.until })
}

func (b *blacklist) add(addr mesh.Addr, until mesh.Time) {
	if len(*b) == mostShunned {
		*b = slices.Delete(*b, 0, 1)
	}
	*b = append(*b, shunned{addr, until})
}

func (c *contacts) shuns(now mesh.Time, addr mesh.Addr) bool { return c.shunned.has(now, addr) }

// shun parts with a node and avoids it for a while. The origin is never
// shunned: it is too valuable, and cannot be impersonated.
func (p *Peer) shun(now mesh.Time, addr mesh.Addr) {
	if c := &p.contacts; addr != mesh.Origin && !c.shuns(now, addr) {
		c.shunned.add(addr, now+shunning)
	}
	p.forget(addr)
	p.up.Hangup(addr)
}

// pick takes one of the newest few contacts off a pile.
func (p *Peer) pick(s *pile) contact {
	i := len(*s) - 1 - p.rng.IntN(min(len(*s), wire.MaxContacts))
	c := (*s)[i]
	*s = slices.Delete(*s, i, i+1)
	return c
}

// askContacts asks a random parent for more addresses.
func (p *Peer) askContacts(now mesh.Time) {
	var chosen *parent
	seen := 0
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; q.answered && q.addr != mesh.Origin && !q.quiet(now) {
			if seen++; p.rng.IntN(seen) == 0 {
				chosen = q
			}
		}
	}
	if chosen != nil {
		p.askContactsOf(now, chosen)
	}
}

func (p *Peer) askContactsOf(now mesh.Time, q *parent) {
	q.referrals--
	p.up.Send(now, q.addr, wire.KindAskContacts.Append(p.up.Buffer()))
}

// sendContacts names a few neighbours that are known to be alive, and of the
// parents, to serve.
func (p *Peer) sendContacts(now mesh.Time, to mesh.Addr) {
	var room [maxParents + namedChildren]mesh.Addr
	m := wire.Contacts{Parents: room[:0:maxParents], Children: room[maxParents:maxParents]}
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; q.proven() && !q.helper() && !serving.Feeble(q.report.Upload) && q.addr != to && q.addr != mesh.Origin && !q.quiet(now) {
			m.Parents = append(m.Parents, q.addr)
		}
	}
	p.rng.Shuffle(len(m.Parents), func(i, j int) { m.Parents[i], m.Parents[j] = m.Parents[j], m.Parents[i] })
	m.Parents = m.Parents[:min(len(m.Parents), namedParents)]

	children := p.server.Children()
	for range min(len(children), namedChildren) {
		if c := children[p.rng.IntN(len(children))]; c.Addr != to && c.Aim > 0 && !c.Glutton && !serving.Feeble(c.Upload) && !slices.Contains(m.Children, c.Addr) {
			m.Children = append(m.Children, c.Addr)
		}
	}
	p.up.Send(now, to, m.Append(p.up.Buffer()))
}

func (p *Peer) onContacts(from mesh.Addr, f mesh.Frame) error {
	var m wire.Contacts
	if err := m.Decode(f); err != nil {
		return err
	}
	i := p.parents.index(from)
	if i < 0 && p.server.Child(from) != nil {
		for _, addr := range m.Children[:min(len(m.Children), namedChildren)] {
			p.contacts.strangers.add(contact{addr, from})
		}
	}
	// One may come unasked, from a parent that is full. Any more would let a single
	// parent fill the piles with its own friends.
	if i < 0 || p.parents.all[i].referrals > 0 {
		p.release(from)
		return nil
	}
	p.parents.all[i].referrals++
	for _, addr := range m.Parents[:min(len(m.Parents), namedParents)] {
		p.contacts.suppliers.add(contact{addr, from})
	}
	for _, addr := range m.Children[:min(len(m.Children), namedChildren)] {
		p.contacts.audience.add(contact{addr, from})
	}
	return nil
}
