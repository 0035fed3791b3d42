package tracker

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// leisurelyVisit is what a newcomer costs the tracker's host if it is given every contact,
	// most of it in relayed handshakes. Newcomers may take leisureShare of the upload that way.
	leisurelyVisit = 9000
	leisureShare   = 0.4
	// leastCrowd is how many can come at once without it being a surge, however small the host.
	leastCrowd = 200
	// surgeLasts is how long after the latest excess a surge is over.
	surgeLasts = time.Second
	// In a surge, a viewer who knows nobody is given surgeContacts, and finds the rest
	// through them. Any other is given tokenContacts.
	surgeContacts = 3
	tokenContacts = 0
)

// surge notices when newcomers arrive faster than the tracker could relay all their handshakes.
type surge struct {
	newcomers tokenBucket
	until     mesh.Time
}

func newSurge(now mesh.Time, upload float64) surge {
	rate := leisureShare * upload / leisurelyVisit
	return surge{newcomers: tokenBucket{rate, max(rate, leastCrowd), max(rate, leastCrowd), now}}
}

// contacts notes a Hello, and returns how many contacts it may be given.
func (r *surge) contacts(now mesh.Time, m *wire.Hello) int {
	if m.First && r.newcomers.rate > 0 {
		if r.newcomers.refill(now); r.newcomers.tokens < 1 {
			r.until = now + surgeLasts
		} else {
			r.newcomers.tokens--
		}
	}
	switch {
	case now >= r.until:
		return wire.MaxContacts
	case m.First || m.Stranded:
		return surgeContacts
	}
	return tokenContacts
}
