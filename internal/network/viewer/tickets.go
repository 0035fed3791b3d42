package viewer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
	"layermesh/internal/network/ticket"
)

// KeepTicket gets the viewer a ticket from a source, and renews it until the viewer leaves. If the
// rule has an issuer, the viewer contacts nobody until it has one. Otherwise this does nothing.
func (v *Viewer) KeepTicket(rule ticket.Rule, source ticket.Source) {
	if rule.Issuer == nil {
		return
	}
	ask := func(r ticket.Request) {
		go func() {
			token, err := source(r)
			v.loop.Do(func(now mesh.Time) { v.tickets.Answer(now, token, err) })
		}()
	}
	v.loop.Do(func(mesh.Time) {
		v.tickets = ticket.NewHolder(rule, v.endpoint, ask, node.Rand())
		v.loop.Add(v.tickets)
	})
}

// Ticket says how the viewer's ticket stands.
func (v *Viewer) Ticket() (s ticket.Status) {
	v.loop.Do(func(now mesh.Time) {
		if v.tickets != nil {
			s = v.tickets.Status(now)
		}
	})
	return s
}

// OriginTime returns what the origin's clock shows, once a tracker has said.
func (v *Viewer) OriginTime() (origin mesh.Time, known bool) {
	v.loop.Do(func(now mesh.Time) { origin, known = v.endpoint.OriginTime(now) })
	return origin, known
}
