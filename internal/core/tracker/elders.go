package tracker

// False addresses can say all that real viewers do, and vouch for each other. What they cannot do is to have come
// first. So the first to be vouched for have seats, and each leaves its seat to a viewer that has served it.

import (
	"slices"

	"layermesh/internal/core/mesh"
)

const (
	// There are so many seats, and no source has two.
	elderSeats = 64
	// A viewer that is stranded for a second time running is given elderContacts of their holders.
	elderContacts = 3
	// But the holders are named only elderRate times a second each, or a large audience would swamp them.
	elderRate = 4
	// They take the places of others, and may be false too. So none is named until the sources
	// are elderOdds times the seats, and a draw by lot has become unlikely to find the audience.
	elderOdds = 4
)

// elders is the seats.
type elders struct {
	seats []elder
	named tokenBucket
}

type elder struct {
	holder, heir mesh.Addr
	source       mesh.Source
}

func (e *elders) index(addr mesh.Addr) int {
	return slices.IndexFunc(e.seats, func(s elder) bool { return s.holder == addr })
}

// seat gives a visitor one, if one is free.
func (e *elders) seat(v visitor) {
	if len(e.seats) < elderSeats && !slices.ContainsFunc(e.seats, func(s elder) bool { return s.source == v.source }) {
		e.seats = append(e.seats, elder{holder: v.addr, source: v.source})
	}
}

// bequeath notes who has served a visitor, in case that has a seat.
func (e *elders) bequeath(from, to mesh.Addr) {
	if i := e.index(from); i >= 0 && to != 0 && e.index(to) < 0 {
		e.seats[i].heir = to
	}
}

// vacate frees a visitor's seat, if it has one, and returns its heir, or 0.
func (e *elders) vacate(addr mesh.Addr) (heir mesh.Addr) {
	if i := e.index(addr); i >= 0 {
		heir = e.seats[i].heir
		e.seats = slices.Delete(e.seats, i, i+1)
	}
	return heir
}

// drawElder is like draw, of those who have seats, unless they are not needed or have been named too often.
func (d *directory) drawElder(now mesh.Time) visitor {
	if d.vouched.sources.len() < elderOdds*elderSeats {
		return visitor{}
	}
	e := &d.elders
	e.named.rate = float64(elderRate * len(e.seats))
	e.named.most = e.named.rate
	for e.named.refill(now); len(e.seats) > 0 && e.named.tokens >= 1; {
		if v := *d.visitors.find(e.seats[d.rng.IntN(len(e.seats))].holder); d.present(now, v) {
			e.named.tokens--
			return v
		}
	}
	return visitor{}
}
