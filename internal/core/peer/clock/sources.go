package clock

// What each source has said of the time, and the one interval that comes of it.

import (
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
)

// drift is the most by which two clocks are taken to part, as a divisor of the time passed: 100 parts in a million.
const drift = 10_000

// estimate bounds how far a named clock was ahead of the local one, at a local time.
type estimate struct {
	bounds.Interval
	name uint32
	at   mesh.Time
}

// aged returns the bounds as drift will have left them.
func (e estimate) aged(now mesh.Time) bounds.Interval {
	slack := max(now-e.at, 0) / drift
	return bounds.Interval{Least: e.Least - slack, Most: e.Most + slack}
}

// reading is all that one source has said of one clock, since it last contradicted itself.
type reading struct {
	estimate
	source mesh.Addr
}

// sources has a reading for each tracker or relay that has answered.
type sources []reading

// add takes in an answer, and reports whether it is well off the source's earlier ones, which agreed with some bounds.
func (s *sources) add(r reading, agreed bounds.Interval) (jumped bool) {
	i := slices.IndexFunc(*s, func(old reading) bool { return old.source == r.source && old.name == r.name })
	if i < 0 {
		*s = append(*s, r)
		return false
	}
	old := (*s)[i].aged(r.at)
	if both := meet(old, r.Interval); width(both) >= 0 {
		(*s)[i] = reading{estimate{both, r.name, r.at}, r.source}
	} else {
		(*s)[i] = r
	}
	return agrees(old, agreed) && !agrees(old, r.Interval)
}

// forget drops the readings for which a condition holds.
func (s *sources) forget(where func(reading) bool) { *s = slices.DeleteFunc(*s, where) }

// on returns the readings of one clock.
func (s sources) on(name uint32, now mesh.Time) (all []bounds.Interval) {
	for _, r := range s {
		if r.name == name {
			all = append(all, r.aged(now))
		}
	}
	return all
}

// agree returns what the readings of the majority share, and how many they are. A minority can so move the time only within
// the others' bounds. If there is no majority the interval spans all the readings, so that it holds if any is right.
func agree(readings []bounds.Interval) (_ bounds.Interval, votes int) {
	agreed := bounds.Agree(readings...)
	shared, span := agreed, agreed
	for _, r := range readings {
		if span.Least, span.Most = min(span.Least, r.Least), max(span.Most, r.Most); agrees(r, agreed) {
			shared, votes = meet(shared, r), votes+1
		}
	}
	if 2*votes <= len(readings) {
		return span, votes
	}
	return bounds.Interval{Least: min(shared.Least, shared.Most), Most: max(shared.Least, shared.Most)}, votes // they may just miss each other
}

// agrees reports whether two intervals overlap, or miss each other by too little to make a picture late.
func agrees(a, b bounds.Interval) bool { return width(meet(a, b)) > -LeastJump }

// meet returns what two intervals share. Its width is negative if they share nothing.
func meet(a, b bounds.Interval) bounds.Interval {
	return bounds.Interval{Least: max(a.Least, b.Least), Most: min(a.Most, b.Most)}
}

func width(i bounds.Interval) time.Duration { return i.Most - i.Least }
