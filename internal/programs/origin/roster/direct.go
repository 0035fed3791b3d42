package roster

import (
	"slices"

	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/origin/direct"
)

// Publish has the list say how trackers are called by UDP. It may wait for their names to be looked up.
func (r *Roster) Publish(own direct.Own) {
	own.ID = r.own.ID
	r.direct = direct.New(r.key, r.template.Stream, own, with(r.settings, r.own))
}

// takesDirect reports whether the list may say that. A member of release 0.4 cannot read one that does, and would replace it with an empty one.
func takesDirect(signed servers.List, st ledger.Status) bool {
	return slices.ContainsFunc(signed.Servers, func(s servers.Server) bool { return s.Direct != "" }) ||
		!slices.ContainsFunc(st.Members, func(m ledger.Member) bool { return m.Earlier })
}

func (r *Roster) fillPorts(d *draft, leads bool) {
	if r.direct != nil && d.direct {
		d.list = r.direct.Fill(d.list, readDraft(d.from).list, leads)
	}
}
