//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"layermesh/internal/lab/rig"
)

// season runs three matches from the real encoder. Servers fail the moment that an order is confirmed, and each member then exports each match.
var season = archived(groupPlan("season", 3, func(s *script) {
	d := s.beginSeason(s.startEncoder)
	s.strike(10, 16, d.after("start", "first", death), 0)
	s.at(22, s.takeImages)
	s.strike(36, 38, d.after("end", "first", powerCut), 0, 1, 2)
	s.strike(54, 56, d.after("start", "second", powerCut), 0, 1, 2)

	var apart int // it does not hear that the second has ended
	s.at(70, func() { apart = s.ranks(1)[0] })
	s.strike(70, 90, severing, 1)
	s.at(82, func() { d.insist("end", "second") })
	s.at(86, func() { s.export(export{host: memberHost + apart, match: d.find("second"), layer: 1, cutOff: true}) })

	// This one wakes on an image from the first.
	s.at(96, func() {
		rollingBack(s, 0)()
		s.export(export{host: memberHost, match: d.find("first"), layer: 1, cutOff: true})
	})
	s.strike(104, 105, d.after("start", "third", blanking), 0)
	s.at(112, func() { s.exportAll(d.find("first")) }, func() { s.exportAll(d.find("second")) })
	s.at(135, func() { s.compareSummaries(d.find("first")) }, func() { s.compareSummaries(d.find("second")) })
	s.endGroup(140, 0, 1, 2)
}, ordersKept, onlyMatches, sameProgramme, sameSummary))

// orders has a short match for each fault of the leader, fed by an encoder that counts all that was refused as skipped.
// The last is started as the group comes back from a power cut, while the encoder holds what it made meanwhile.
var orders = groupPlan("orders", 3, func(s *script) {
	d := s.beginSeason(s.encoder.restart)
	s.at(8, s.takeImages)
	faults := []fault{death, blanking, rollingBack, freezing, severing, powerCut}
	for i, f := range faults {
		second, title := float64(10+19*i), fmt.Sprint("match ", i)
		s.strike(second, second+5, d.after("start", title, f), 0)
		s.strike(second+11, second+13, d.after("end", title, faults[(i+1)%len(faults)]), 0)
	}
	s.strike(124, 128, powerCut, 0, 1, 2)
	s.at(128, func() { d.insist("start", "last") })
	s.endGroup(150, 0, 1, 2)
}, ordersKept, onlyMatches, sameProgramme)

// A listedMatch is one of a programme's.
type listedMatch struct {
	ID          int
	Title       string
	State       string
	First, Last int `json:",omitempty"`
}

// desk is the operator of a group's programme.
type desk struct {
	*script
	token string
}

// beginSeason is beginGroup, off air. From then on, matches are scheduled at each member in turn, and each is asked for the programme.
func (s *script) beginSeason(feed func()) *desk {
	const mostScheduled = 100
	d := &desk{script: s}
	s.beginGroup(func() {
		d.token = rig.Token(memberDisk(0) + "/data")
		d.insist("schedule", "fixture 0")
		s.note(event{Kind: offAir})
		feed()
		s.note(event{Kind: noFeed})
		go func() {
			for i := 1; i < mostScheduled; i++ {
				time.Sleep(1400 * time.Millisecond)
				go d.give(i%s.plan.members, "schedule", fmt.Sprint("fixture ", i))
			}
		}()
		for m := range s.plan.members {
			go func() {
				for range time.Tick(segmentMs / 4 * time.Millisecond) {
					d.ask(m, event{Kind: read}, http.MethodGet, "")
				}
			}()
		}
	})
	return d
}

// ask makes a request of a member's /programme, and records the answer in an event.
func (d *desk) ask(m int, e event, method, body string) event {
	asked := time.Now()
	status, answer := rig.Admin{Client: &patient, URL: memberAdmin(m), Token: d.token}.Ask(method, "/programme", body)
	var said struct{ Matches []listedMatch }
	if json.Unmarshal(answer, &said) != nil {
		e.Reason = string(answer)
	}
	e.Node, e.Status, e.Matches, e.asked = memberName(m), status, said.Matches, asked
	d.note(e)
	return e
}

func (d *desk) give(m int, action, title string) (status int) {
	body := map[string]string{
		"schedule": fmt.Sprintf(`{"action": "schedule", "title": %q, "planned": %q}`, title, time.Now().Add(time.Hour).Format(time.RFC3339)),
		"start":    fmt.Sprintf(`{"action": "start", "title": %q}`, title),
		"end":      `{"action": "end"}`,
	}[action]
	return d.ask(m, event{Kind: ordered, Text: action, ID: title}, http.MethodPatch, body).Status
}

// insist gives the leader an order, which must be confirmed.
func (d *desk) insist(action, title string) {
	leader := d.group.leader()
	switch action {
	case "start":
		d.note(event{Kind: newFeed})
		defer d.note(event{Kind: onAir})
	case "end":
		d.note(event{Kind: offAir})
		defer d.note(event{Kind: noFeed})
	}
	status := d.give(leader, action, title)
	d.observe(ordersKept, status == http.StatusOK, "the order to %s %q got %d from the leader", action, title, status)
}

// after makes a fault come the moment that an order is confirmed.
func (d *desk) after(action, title string, f fault) fault {
	return func(s *script, members ...int) func() {
		d.insist(action, title)
		return f(s, members...)
	}
}

// find returns a match as the leader lists it.
func (d *desk) find(title string) listedMatch {
	matches := d.ask(d.group.leader(), event{Kind: read}, http.MethodGet, "").Matches
	i := slices.IndexFunc(matches, func(m listedMatch) bool { return m.Title == title })
	if i < 0 {
		must(fmt.Errorf("the leader does not list the match %q", title))
	}
	return matches[i]
}

// compareSummaries observes that each member's summary of a match that eight viewers watched is near the truth, and is the same.
func (s *script) compareSummaries(match listedMatch) {
	type figures struct {
		Peak    int     `json:"peak_audience"`
		Minutes float64 `json:"minutes_watched"`
	}
	const viewers, reportS = 8, 7 // a report that spans an end of the match may be put on either side
	got, seconds := make([]figures, s.plan.members), float64(match.Last-match.First+1)
	for m := range got {
		said, _ := s.operator(memberHost+m, "summary", "--json", "--match", fmt.Sprint(match.ID)).Output()
		err := json.Unmarshal(said, &got[m])
		s.observe(sameSummary, err == nil && got[m] == got[0] && got[m].Peak == viewers && math.Abs(got[m].Minutes*60/viewers-seconds) <= reportS,
			"%d viewers watched %q for %.0f s; %s gave %+v (%v), and m0 %+v", viewers, match.Title, seconds, memberName(m), got[m], err, got[0])
	}
}
