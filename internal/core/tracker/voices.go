package tracker

import (
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A large panel brings enough reports in any two seconds to show a fall in the supply. One of
	// up to fewSeats would take most of a period, so its viewers are asked to tell of a fall at once.
	fewSeats = 150
	// None is heard on that oftener than restateEvery, so that it cannot make the members talk much more.
	restateEvery = 300 * time.Millisecond
	// A viewer that keeps its appointment reports within punctual of its period's start.
	punctual = 1250 * time.Millisecond
)

// prompts reports whether they are.
func (c *census) prompts() bool { return c.steers && c.cutoff == 0 && c.seats.len() <= fewSeats }

// restate takes a seat's means between its reports, and says whether it did. That gives the seat no more say, and makes it no more recent.
func (c *census) restate(now mesh.Time, s *seat, m wire.Means) bool {
	if !c.prompts() || now < s.stated+restateEvery {
		return false
	}
	s.means, s.stated = m, now
	return true
}

// Voices returns the panel's fresh reports, of which there are never more than it has seats.
func (t *Tracker) Voices(now mesh.Time) (voices []ladder.Voice) {
	c := t.census
	for _, s := range c.seats.values {
		if now-s.reported <= freshFor {
			voices = append(voices, ladder.Voice{Means: s.means, At: s.dated(), Since: s.seated, Source: s.source, Layers: s.layers})
		}
	}
	return voices
}

// dated returns when a seat's report counts as made. Lateness makes it no newer, or liars would all be the newest by reporting together.
func (s *seat) dated() mesh.Time {
	return s.reported - max((s.reported+s.phase)%reportEvery-punctual, 0)
}
