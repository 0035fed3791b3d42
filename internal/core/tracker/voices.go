package tracker

import (
	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
)

// Voices returns the panel's fresh reports, of which there are never more than it has seats.
func (t *Tracker) Voices(now mesh.Time) (voices []ladder.Voice) {
	c := t.census
	for _, s := range c.seats.values {
		if now-s.reported <= freshFor {
			voices = append(voices, ladder.Voice{Means: s.means, At: s.reported, Since: s.seated, Source: s.source, Layers: s.layers})
		}
	}
	return voices
}
