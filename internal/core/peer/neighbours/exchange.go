package neighbours

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

// How many of its parents and children a node names when asked. Few from
// each of many neighbours makes for a better mix than many from one.
const (
	namedParents  = 3
	namedChildren = 4
)

// openWitnesses is how many children must say that they are walled in, for a viewer to take itself for open to all.
const openWitnesses = 2

// exchange is peer exchange: neighbours name their own neighbours.
type exchange struct {
	*Config
	book     *addressBook
	dialer   *dialer
	provider *provider
	walled   []mesh.Addr      // children that have said they are
	answers  [parents.Max]int // Contacts that each parent has sent, less those asked for
}

// begin starts the count for a new parent.
func (e *exchange) begin(parent int) { e.answers[parent] = 0 }

// askAny asks a random parent for more addresses: one that serves, if any does, and a mate if there is no other.
func (e *exchange) askAny(now mesh.Time) {
	chosen, seen := -1, 0
	var present parents.Set
	for i, q := range e.Parents.Outside() {
		if q.Answered() && !q.IsOrigin() && !q.Quiet(now) {
			present |= parents.Only(i)
		}
	}
	for i := range cmp.Or(present.Prefer(e.Parents.Serving(now)), e.Parents.Mates()).All() {
		if seen++; e.Rand.IntN(seen) == 0 {
			chosen = i
		}
	}
	if chosen >= 0 {
		e.askParent(now, chosen)
	}
}

func (e *exchange) askParent(now mesh.Time, i int) {
	e.answers[i]--
	e.ask(now, e.Parents.At(i).Addr())
}

func (e *exchange) ask(now mesh.Time, addr mesh.Addr) {
	m := wire.AskContacts{Walled: e.dialer.walled(now)}
	e.Uplink.Send(now, addr, m.Append(e.Uplink.Buffer()))
}

// asked answers a neighbour's question.
func (e *exchange) asked(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.AskContacts
	if err := m.Decode(f); err != nil || !e.related(from) {
		return err
	}
	if m.Walled && e.Server.Child(from) != nil && !slices.Contains(e.walled, from) {
		e.walled = append(e.walled, from)
	}
	e.answer(now, from)
	return nil
}

// open reports whether the viewer has children that can reach few others.
func (e *exchange) open() bool {
	e.walled = slices.DeleteFunc(e.walled, func(a mesh.Addr) bool { return e.Server.Child(a) == nil })
	return len(e.walled) >= openWitnesses
}

// answer names a few neighbours that are known to be alive, and of the parents, to serve.
func (e *exchange) answer(now mesh.Time, to mesh.Addr) {
	var room [parents.Max + namedChildren]mesh.Addr
	suppliers, audience := room[:0:parents.Max], room[parents.Max:parents.Max]
	for i := range (e.Parents.Serving(now) | e.Parents.Reserve()&^e.Parents.Quiet(now)).All() {
		if q := e.Parents.At(i); !q.Queued() && !serving.TooSlow(q.Report().Upload) && q.Addr() != to && !q.IsOrigin() {
			suppliers = append(suppliers, q.Addr())
		}
	}
	e.Rand.Shuffle(len(suppliers), func(i, j int) { suppliers[i], suppliers[j] = suppliers[j], suppliers[i] })
	if slices.Contains(e.walled, to) {
		e.openFirst(suppliers)
	}

	children, givesNothing := e.Server.Children(), e.givesNothing(to)
	for range min(len(children), namedChildren) {
		c := children[e.Rand.IntN(len(children))]
		if givesNothing && c.Upload == 0 {
			continue // neither could serve the other
		}
		if c.Addr != to && c.Aim > 0 && !c.Throttled && !serving.TooSlow(c.Upload) && !slices.Contains(audience, c.Addr) {
			audience = append(audience, c.Addr)
		}
	}
	m := e.provider.sort(to, suppliers, audience)
	m.Parents = m.Parents[:min(len(m.Parents), namedParents)]
	e.Uplink.Send(now, to, m.Append(e.Uplink.Buffer()))
}

// openFirst moves to the front those parents that a child which is walled in can reach.
func (e *exchange) openFirst(named []mesh.Addr) {
	front := 0
	for i, addr := range named {
		if e.Parents.Find(addr).Report().Open {
			named[front], named[i] = addr, named[front]
			front++
		}
	}
}

// givesNothing reports whether a neighbour would serve none that it was told of. A mate that asks is a follower.
func (e *exchange) givesNothing(addr mesh.Addr) bool {
	c := e.Server.Child(addr)
	return c != nil && c.Upload == 0 || e.inSite(addr)
}

// hear takes in an answer.
func (e *exchange) hear(s *Situation, from mesh.Addr, f mesh.Frame) error {
	var m wire.Contacts
	if err := m.Decode(f); err != nil {
		return err
	}
	add := func(to *stack, named []mesh.Addr, most int) {
		for _, addr := range named[:min(len(named), most)] {
			to.add(contact{addr, from})
		}
	}
	switch i := e.Parents.Index(from); {
	case i < 0 && e.Server.Child(from) != nil:
		add(&e.book.strangers, m.Children, namedChildren)
	case i >= 0 && (e.answers[i] <= 0 || e.Parents.Mates().Has(i) && e.Parents.Short() > 0):
		// One may come unasked, from a parent that is full. Any more would let a single
		// parent fill the book with its own friends.
		e.answers[i]++
		if s.Teased || !e.Parents.At(i).Proven() && (s.Dry || !s.newcomer()) {
			add(&e.book.hearsay, m.Children, namedChildren)
			add(&e.book.hearsay, m.Parents, namedParents)
			break
		}
		named := e.book.usual(e.provider.has(from))
		add(&named.suppliers, m.Parents, namedParents)
		add(&named.audience, m.Children, namedChildren)
		add(&e.book.suppliers, m.Far, namedFar)
	}
	return nil
}
