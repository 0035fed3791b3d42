package roster

import "layermesh/internal/programs/origin/direct"

// Publish has the list say how trackers are called by UDP. It may wait for their names to be looked up.
func (r *Roster) Publish(own direct.Own) {
	own.ID = r.own.ID
	r.direct = direct.New(r.key, r.template.Stream, own, with(r.settings, r.own))
}

func (r *Roster) fillPorts(d *draft, leads bool) {
	if r.direct != nil {
		d.list = r.direct.Fill(d.list, readDraft(d.from).list, leads)
	}
}
