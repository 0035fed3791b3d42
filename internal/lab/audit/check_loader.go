//go:build linux

package main

import (
	"fmt"
	"strings"
)

const (
	// control is a player with no loader, which shows what the machine's load does by itself.
	control = "control"
	// mostLostMs is how far a player's picture may fall behind the clock unnoticed, since its reports take time to come.
	mostLostMs = 2000
)

// checkLoader holds each tab to what the CDN had for its own token, and to a picture that keeps moving.
func (c *checker) checkLoader(events []event) {
	type file struct{ token, name, sum string }
	offered, moving, latest, gone := map[file]bool{}, map[string]event{}, map[string]event{}, map[string]bool{}
	for _, e := range events {
		if e.Kind == faltered && e.Node == control {
			c.notes = append(c.notes, fmt.Sprintf("at %.1f s, the player with no loader faltered: %s", c.second(e.At), e.Text))
		}
		if !strings.HasPrefix(e.Node, "tab") {
			continue
		}
		switch e.Kind {
		case started:
			latest[e.Node] = e
		case killed:
			gone[e.Node] = true
		case fetched:
			offered[file{e.Node, e.ID, e.Text}] = true
		case given:
			c.expect(ownBytes, offered[file{e.Node, e.ID, e.Text}], e.At, "%s was given other bytes than the CDN had for it, or did not ask there, for %s", e.Node, e.ID)
		case faltered:
			c.expect(playsOn, false, e.At, "%s faltered: %s", e.Node, e.Text)
		case reached:
			if latest[e.Node] = e; moving[e.Node].Bytes == 0 {
				moving[e.Node] = e // until the mesh first gives it something
			}
		}
	}
	end := events[len(events)-1].At
	for name, last := range latest {
		first := moving[name]
		lost := end - first.At - (last.Ms - first.Ms)
		c.expect(playsOn, gone[name] || lost <= mostLostMs, end, "%s had fallen %d ms behind by the end", name, lost)
	}
}
