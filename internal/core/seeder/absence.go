package seeder

// An honest child hangs up on an origin that is silent, and dials it again. A liar need not. So a freeze
// of the origin, or a cut in its line, would leave the liars as those who came first, and in the others' places.

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
)

const (
	// An origin that has heard no viewer for awayAfter may itself have been away. No liar can bring that about
	// while there is an audience, so none can hold a place and leave it to a friend too.
	awayAfter = 500 * time.Millisecond
	// placeKept covers a handshake or two. A child that only says nothing keeps its place as long.
	placeKept = 5 * time.Second
)

// absence keeps the places of those who were children when the origin was last away.
type absence struct {
	heard  mesh.Time // a viewer, last
	places map[mesh.Addr]keptPlace
}

type keptPlace struct {
	child *serving.Child
	until mesh.Time
}

// check is to be called before anything that may cost a child its place.
func (a *absence) check(now mesh.Time, children []*serving.Child) {
	if now-a.heard <= awayAfter {
		return
	}
	maps.DeleteFunc(a.places, func(_ mesh.Addr, p keptPlace) bool { return now > p.until })
	for _, c := range children {
		a.places[c.Addr] = keptPlace{c, now + placeKept}
	}
}

// former returns what a subscriber was as a child, if its place is kept.
func (a *absence) former(now mesh.Time, addr mesh.Addr) *serving.Child {
	if p, ok := a.places[addr]; ok && now <= p.until && !p.child.Throttled {
		return p.child
	}
	return nil
}
