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
	// leastCrowd is how many can come at once without it being a rush, however small the host.
	leastCrowd = 200
	// rushLasts is how long after the latest excess a rush is over.
	rushLasts = time.Second
	// In a rush, a viewer who knows nobody is given rushContacts, and finds the rest
	// through them. Any other is given tokenContacts.
	rushContacts  = 3
	tokenContacts = 0
)

// rush notices when newcomers arrive faster than the tracker could relay all their handshakes.
type rush struct {
	newcomers allowance
	until     mesh.Time
}

func newRush(now mesh.Time, upload float64) rush {
	rate := leisureShare * upload / leisurelyVisit
	return rush{newcomers: allowance{rate, max(rate, leastCrowd), max(rate, leastCrowd), now}}
}

// contacts notes a Hello, and returns how many contacts it may be given.
func (r *rush) contacts(now mesh.Time, m *wire.Hello) int {
	if m.First && r.newcomers.rate > 0 {
		if r.newcomers.refill(now); r.newcomers.tokens < 1 {
			r.until = now + rushLasts
		} else {
			r.newcomers.tokens--
		}
	}
	switch {
	case now >= r.until:
		return wire.MaxContacts
	case m.First || m.Stranded:
		return rushContacts
	}
	return tokenContacts
}
