package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
)

const (
	// ClockMemory is how long a broadcast's clock is kept while no origin runs: the longest that a viewer
	// goes without asking the time. After that nobody plays by it, and the machine's is the better.
	ClockMemory = 20 * time.Minute
	// readingLife is how long a source's word counts. An encoder gives its own about every second.
	readingLife = 2 * time.Second
	// noticeable is the least move of the clock that viewers must hear of.
	noticeable = 100 * time.Millisecond
	// encoderLag is allowed for the way from the origin to an encoder and back, by which that one's time is behind.
	encoderLag = 50 * time.Millisecond
	// Requests that were held up come out together, so two confirm each other only if they are claimsApart. The last mostClaims are kept.
	claimsApart = 80 * time.Millisecond
	mostClaims  = 8
)

var errTimeAgain = fmt.Errorf("%w: it may have been held up, which would make its time wrong; send it again", ErrBusy)

// clock is the broadcast's: the steady count, plus an offset that is kept to what most sources agree on.
// The sources are the other members, or failing them, encoders and lone trackers.
//
// Until it is set, it goes by the wall clock, and has no vote. Any source that is set then sets it. If there is
// none by the time that something must be signed, the wall clocks are believed, and the clock takes a new name.
type clock struct {
	offset   time.Duration
	set      bool
	of       uint32 // the name that the log gave the clock when this was set
	rename   bool   // viewers' time may not be this one, so the next signature is to name another clock
	fresh    uint32 // that name
	readings map[string]reading
	claims   []reading // by encoders, that are unconfirmed
}

type reading struct {
	bounds.Interval
	at  mesh.Time
	set bool // it is of the broadcast's clock, and not of a wall clock
}

func (c *clock) time(now mesh.Time) mesh.Time { return now + c.offset }

// sure reports whether this is known to be the clock that the log names.
func (c *clock) sure() bool { return c.set && !c.rename }

// name returns the one to give with the time.
func (c *clock) name() uint32 {
	if c.sure() {
		return c.of
	}
	return c.fresh
}

// follow takes the name that the log gives the clock. If another member has chosen that, the time is now that member's.
func (c *clock) follow(logged uint32, alone bool) (changed bool) {
	if logged == c.of {
		return false
	}
	if c.of = logged; c.rename && logged == c.fresh {
		c.rename = false
	} else if !alone {
		c.set, c.rename = false, false
		clear(c.readings)
	}
	return true
}

// hear takes a source's reading, and returns how far that has moved a clock that was set.
func (c *clock) hear(source string, r reading) time.Duration {
	maps.DeleteFunc(c.readings, func(_ string, old reading) bool { return old.at < r.at-readingLife })
	c.readings[source] = r
	if !r.set {
		return 0
	}
	before, wasSet := c.offset, c.set
	if c.agree(true); !wasSet {
		return 0
	}
	return c.offset - before
}

// credits reports whether an encoder's reading may be heard. Nothing in a request shows how long it was held up, as while the origin
// was starting, and a clock that it set would be behind by as much. So it must agree with the wall clock, or with an earlier one, and none may be later.
func (c *clock) credits(r reading) bool {
	confirmed := slices.ContainsFunc(c.claims, func(old reading) bool { return r.at >= old.at+claimsApart && r.Least <= old.Most })
	overtaken := slices.ContainsFunc(c.claims, func(old reading) bool { return old.Least > r.Most })
	if c.set || !overtaken && (confirmed || r.Clamp(c.offset) == c.offset) {
		c.claims = nil
		return true
	}
	c.claims = append(c.claims[max(len(c.claims)+1-mostClaims, 0):], r)
	return false
}

// agree sets the clock by the readings of one kind. Its own is among them if it is of that kind.
func (c *clock) agree(set bool) {
	var all []bounds.Interval
	for _, r := range c.readings {
		if r.set == set {
			all = append(all, r.Interval)
		}
	}
	if c.set == set {
		all = append(all, bounds.Interval{Least: c.offset, Most: c.offset})
	}
	c.offset, c.set = bounds.Agree(all...).Clamp(c.offset), true
}

// guess sets a clock that no source has, to no earlier than the given time.
func (c *clock) guess(now, earliest mesh.Time) {
	if !c.set {
		c.agree(false)
		c.offset, c.rename = max(c.offset, earliest-now), true
	}
}

// notBefore keeps the clock from being earlier than a time by which something has been signed.
func (c *clock) notBefore(now, earliest mesh.Time) { c.offset = max(c.offset, earliest-now) }
