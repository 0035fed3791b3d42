package roster

import (
	"cmp"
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

// refill puts back the list from before one that such a member has emptied all the same, since it joined after the rest were upgraded.
// Nothing else takes a member off the list, and leaves its settings in the memo.
func (d *draft) refill(before draft) {
	emptied := slices.ContainsFunc(before.list.Servers, func(s servers.Server) bool {
		_, isKnown := d.memo.Settings[s.ID]
		return isMember(s) && isKnown && !has(d.list, s)
	})
	if !emptied {
		return
	}
	for _, s := range before.list.Servers {
		isDropped := has(d.memo.Dropped, s) && !has(before.memo.Dropped, s)
		if s.Direct = ""; !has(d.list, s) && !isDropped {
			d.list = with(d.list, s)
		}
	}
	if dropped := d.memo.Dropped.CDN; dropped != before.list.CDN || dropped == before.memo.Dropped.CDN {
		d.list.CDN = cmp.Or(d.list.CDN, before.list.CDN)
	}
}

func (r *Roster) fillPorts(d *draft, leads bool) {
	if r.direct != nil && d.direct {
		d.list = r.direct.Fill(d.list, readDraft(d.from).list, leads)
	}
}
