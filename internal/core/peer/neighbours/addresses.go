package neighbours

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// mostContacts and mostBlocked bound what a viewer remembers of other nodes, in each list.
	mostContacts = 24
	mostBlocked  = 64
	// shunning is how long a node that misbehaved is avoided.
	shunning = 2 * time.Minute
	// doubting is how long one that failed to serve is not taken as a parent. It
	// may only be slow, and then it needs to remain welcome as a child.
	doubting = 20 * time.Second
)

// contact is an address, and who can relay a handshake to it.
type contact struct{ addr, via mesh.Addr }

// stack is a bounded stack of contacts. The newest are the likeliest to answer.
type stack []contact

func (s *stack) add(c contact) {
	if len(*s) == mostContacts {
		*s = slices.Delete(*s, 0, 1)
	}
	*s = append(*s, c)
}

// take removes one of the newest few.
func (s *stack) take(rng *rand.Rand) contact {
	i := len(*s) - 1 - rng.IntN(min(len(*s), wire.MaxContacts))
	c := (*s)[i]
	*s = slices.Delete(*s, i, i+1)
	return c
}

type blocked struct {
	addr  mesh.Addr
	until mesh.Time
}

// blocklist is a bounded list of nodes to avoid for a while.
type blocklist []blocked

func (b blocklist) has(now mesh.Time, addr mesh.Addr) bool {
	return slices.ContainsFunc(b, func(s blocked) bool { return s.addr == addr && now < s.until })
}

func (b *blocklist) add(addr mesh.Addr, until mesh.Time) {
	if len(*b) == mostBlocked {
		*b = slices.Delete(*b, 0, 1)
	}
	*b = append(*b, blocked{addr, until})
}

// contacts are those that neighbours and trackers have named.
type contacts struct {
	suppliers stack // others' parents: likely to be fast
	audience  stack // viewers at random
}

func (c *contacts) next(rng *rand.Rand) (contact, bool) {
	return firstOf(rng, &c.suppliers, &c.audience)
}

// firstOf takes from the first of some stacks that has any.
func firstOf(rng *rand.Rand, stacks ...*stack) (contact, bool) {
	for _, from := range stacks {
		if len(*from) > 0 {
			return from.take(rng), true
		}
	}
	return contact{}, false
}

// addressBook is what a viewer knows of nodes that are not its neighbours.
type addressBook struct {
	contacts
	near      contacts // those that are said to be in the viewer's provider
	hearsay   stack    // named by a parent that has delivered nothing, and may name only its like; a last resort
	lost      stack    // parents that fell silent, which may only have been cut off
	strangers stack    // named by a tracker or a child, so perhaps far away; only ever invited
	probes    int      // how many of those to invite on the off chance

	shunned, doubted, full blocklist
}

// nextParent returns a node to ask to be a parent, if any is known.
func (b *addressBook) nextParent(rng *rand.Rand, far bool) (contact, bool) {
	if far {
		return firstOf(rng, &b.suppliers, &b.audience, &b.near.suppliers, &b.near.audience, &b.hearsay)
	}
	return firstOf(rng, &b.near.suppliers, &b.near.audience, &b.suppliers, &b.audience, &b.hearsay)
}

// usual returns the contacts from which a viewer takes most of its neighbours.
func (b *addressBook) usual(hasNear bool) *contacts {
	if hasNear {
		return &b.near
	}
	return &b.contacts
}

// forgetNamed forgets those whom it would have asked first.
func (b *addressBook) forgetNamed() { b.contacts, b.near = contacts{}, contacts{} }

// forgetVia forgets those who could be reached only through a node.
func (b *addressBook) forgetVia(via mesh.Addr) {
	for _, s := range [...]*stack{&b.audience, &b.strangers} {
		*s = slices.DeleteFunc(*s, func(c contact) bool { return c.via == via })
	}
}

// shun avoids a node for a while. The origin is too valuable for that, and cannot be impersonated.
func (b *addressBook) shun(now mesh.Time, addr mesh.Addr) {
	if addr != mesh.Origin && !b.shunned.has(now, addr) {
		b.shunned.add(addr, now+shunning)
	}
}

func (b *addressBook) doubt(now mesh.Time, addr mesh.Addr) { b.doubted.add(addr, now+doubting) }

// turnedAway notes a node that has no room. In a small audience it would otherwise be dialled again every second, and spend its upload on saying so.
func (b *addressBook) turnedAway(now mesh.Time, addr mesh.Addr) { b.full.add(addr, now+doubting) }

// probeOnce has at least one stranger invited.
func (b *addressBook) probeOnce() { b.probes = max(b.probes, 1) }

// probeMore has n more invited, up to most.
func (b *addressBook) probeMore(n, most int) { b.probes = min(b.probes+n, most) }

// nextProbe returns a stranger to invite, if one is to be.
func (b *addressBook) nextProbe(rng *rand.Rand) (contact, bool) {
	if b.probes == 0 || len(b.strangers) == 0 {
		return contact{}, false
	}
	b.probes--
	return b.strangers.take(rng), true
}
