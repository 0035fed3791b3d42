package roster

import (
	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/origin/seat"
)

// Knows reports whether a tracker or relay is listed, or withheld.
func (r *Roster) Knows(s servers.Server) bool {
	d := r.draft()
	return has(d.list, s) || has(d.memo.Withheld, s)
}

// Replace drafts the operator's command to retire one tracker or relay, and to add another. Either may have no address.
func (r *Roster) Replace(retired, added servers.Server) (ledger.Amendment, error) {
	return r.replace(retired, added, false)
}

// ReplaceEverywhere is [Roster.Replace] for a command that the origin's other channels are to follow.
func (r *Roster) ReplaceEverywhere(retired, added servers.Server) (ledger.Amendment, error) {
	return r.replace(retired, added, true)
}

func (r *Roster) replace(retired, added servers.Server, whole bool) (ledger.Amendment, error) {
	d := r.draft()
	if retired.Address != "" {
		d.command(retired, false, r.after(&d, retired, whole))
	}
	if added.Address != "" {
		d.command(added, true, r.after(&d, added, whole))
	}
	if _, err := r.Link(d.list); err != nil {
		return ledger.Amendment{}, seat.Invalid("%v", err)
	}
	r.fillPorts(&d, false)
	return d.amendment()
}

// after returns a stamp that is later than any channel's for a server, whatever their clocks say.
func (r *Roster) after(d *draft, s servers.Server, whole bool) stamp {
	when := d.next(subject(s), whole)
	for _, c := range r.ofOrigin() {
		if same(s)(r.server(c)) {
			when.At = max(when.At, c.At+1)
		}
	}
	return when
}
