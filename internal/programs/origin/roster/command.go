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
	d := r.draft()
	if retired.Address != "" {
		d.list, d.memo.Commanded = without(d.list, same(retired)), with(d.memo.Commanded, retired)
	}
	if added.Address != "" {
		d.list, d.memo.Commanded = with(d.list, added), with(d.memo.Commanded, added)
	}
	d.memo.Withheld = without(without(d.memo.Withheld, same(retired)), same(added))
	if _, err := r.Link(d.list); err != nil {
		return ledger.Amendment{}, seat.Invalid("%v", err)
	}
	r.fillPorts(&d, false)
	return d.amendment()
}
