//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
)

// stages ranks the orders, and the states that they lead to.
var stages = map[string]int{"schedule": 1, "scheduled": 1, "start": 2, "live": 2, "end": 3, "ended": 3}

// checkProgramme holds the operator's orders, and each programme that a member gave, to docs/operators/matches.md.
func (c *checker) checkProgramme(events []event) {
	var confirmed []event
	var between spans // from a confirmed end until the next order to start
	known, latest := map[int]listedMatch{}, map[string]event{}
	for _, e := range events {
		if e.Kind != ordered && e.Kind != read || e.Status != http.StatusOK {
			continue
		}
		if e.Kind == ordered {
			if confirmed = append(confirmed, e); e.Text == "start" {
				between.shut(e.At - e.Ms)
			} else if e.Text == "end" || len(between) == 0 {
				between.open(e.At)
			}
			c.expect(ordersKept, shows(e, e), e.At, "%s confirmed the order to %s %q with a programme that lacks it", e.Node, e.Text, e.ID)
		}
		lacks := slices.IndexFunc(confirmed, func(o event) bool { return o.At < e.At-e.Ms-noticeMs && !shows(e, o) })
		var o event
		if lacks >= 0 {
			o = confirmed[lacks]
		}
		c.expect(sameProgramme, lacks < 0, e.At, "%s answered 200 without the order to %s %q, confirmed %d ms before", e.Node, o.Text, o.ID, e.At-o.At)
		c.checkListing(e, known)
		latest[e.Node] = e
	}
	for _, e := range latest {
		for _, o := range confirmed {
			c.expect(ordersKept, o.At > e.At-noticeMs || shows(e, o), o.At, "in the end, %s lacked the order to %s %q", e.Node, o.Text, o.ID)
		}
		for _, a := range c.acked {
			has := func(m listedMatch) bool {
				return m.First > 0 && m.First <= a.Seq && (a.Seq <= m.Last || m.State == "live")
			}
			c.expect(onlyMatches, a.At > e.At-noticeMs || slices.ContainsFunc(e.Matches, has), a.At, "%s lists segment %d in no match", e.Node, a.Seq)
		}
	}
	for _, v := range c.viewers {
		c.checkBilling(v, known)
	}
	for _, a := range c.acked {
		for _, gap := range between {
			// The segment that is being handed over as a match starts may be its first.
			c.expect(onlyMatches, a.ready <= gap.from || a.At >= gap.to && a.ready >= gap.to-segmentMs, a.At,
				"segment %d went out, though it was ready %d ms before the order to start", a.Seq, gap.to-a.ready)
		}
	}
}

// shows reports whether a programme has the effect of an order.
func shows(programme, order event) bool {
	return slices.ContainsFunc(programme.Matches, func(m listedMatch) bool { return m.Title == order.ID && stages[m.State] >= stages[order.Text] })
}

// checkListing checks that a programme's matches follow each other with no gap, and are as they were when last listed.
func (c *checker) checkListing(e event, known map[int]listedMatch) {
	titles, last := map[string]bool{}, 0
	for _, m := range e.Matches {
		was := cmp.Or(known[m.ID], m)
		was.First, was.Last = cmp.Or(was.First, m.First), cmp.Or(was.Last, m.Last)
		same := m.Title == was.Title && cmp.Or(m.First, was.First) == was.First && cmp.Or(m.Last, was.Last) == was.Last
		c.expect(ordersKept, same && !titles[m.Title], e.At, "%s listed %+v twice, or it had been %+v", e.Node, m, was)
		if m.First > 0 && known[m.ID].First == 0 {
			c.expect(numbering, m.First == last+1, e.At, "%q begins at %d, and the match before it ended at %d", m.Title, m.First, last)
		}
		known[m.ID], titles[m.Title], last = was, true, max(last, m.Last)
	}
}

// checkBilling checks that a viewer had been told that a match was live, at each of its pictures.
func (c *checker) checkBilling(v *node, matches map[int]listedMatch) {
	for _, e := range v.said {
		for _, m := range matches {
			if e.Kind != played || e.Layers == 0 || m.First == 0 || e.Seq < m.First || m.Last > 0 && e.Seq > m.Last {
				continue
			}
			var line struct {
				Status struct{ Programme listedMatch }
			}
			err := json.Unmarshal(v.status(e.At).Said, &line)
			on := line.Status.Programme
			c.expect(toldTruly, err == nil && on.Title == m.Title && on.State == "live", e.At, "%s played %d, of %q, and had been told %+v", v.name, e.Seq, m.Title, on)
		}
	}
}
