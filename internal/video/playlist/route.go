package playlist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"
)

const (
	// switchAfter failures in a row send a follower to look for another route.
	switchAfter = 2
	// It looks every lookEvery at first, and at least every lookSeldom: each look may open a session.
	lookEvery, lookSeldom = time.Second, 5 * time.Second
	// A lesser variant stands in only after standInAfter, and the better one is then looked for every returnEvery.
	standInAfter, returnEvery = 2 * time.Second, 10 * time.Second
)

// route is one address at which a track's list may be read.
type route struct {
	address *url.URL
	imports variables // the master playlist's
	part    string    // which of a DASH manifest's tracks it is
	standIn bool      // it is a lesser variant's
}

func (r route) is(other route) bool {
	return r.address.String() == other.address.String() && r.part == other.part && maps.Equal(r.imports, other.imports)
}

// trouble is a reason to look for another route.
type trouble int

const (
	untroubled trouble = iota
	failing            // the list, or its next segment, cannot be had
	dry                // the list has ended, or has stopped growing
	lesser             // all is well, but with a variant that stands in
)

// search is what a follower knows of its track's other routes.
type search struct {
	trouble       trouble
	since, looked time.Time
	seen          map[int]sighting // by their places among the routes, since their addresses may be new each time
}

// sighting is a reading of another route that was not taken.
type sighting struct {
	path string
	last label
	at   time.Time
}

// isOverdue reports whether a list should have grown by now: within one and a half target durations (RFC 8216, 6.2.1), or as it last did.
func (f *Follower) isOverdue() bool {
	return !f.list.has(f.next) && time.Since(f.gave) > max(f.stride*3/2, f.burst)+retryPause
}

func (f *Follower) trouble() trouble {
	switch {
	case f.isOver():
		return dry
	case f.faults >= switchAfter && (!f.list.has(f.next) || f.miss.err != nil), f.miss.all >= switchAfter, f.miss.err == errSilent:
		return failing
	case f.isOverdue():
		return dry
	case f.route.standIn:
		return lesser
	}
	return untroubled
}

// steer looks for another route now and then, for as long as there is a reason to.
func (f *Follower) steer(ctx context.Context) {
	s, now := &f.search, f.trouble()
	if s.trouble == untroubled || s.trouble == lesser && now != lesser {
		s.since, s.looked = time.Now(), time.Time{}
	}
	s.trouble = now
	every := min(max(time.Since(s.since)/4, lookEvery), lookSeldom)
	if now == lesser {
		every = returnEvery
	}
	if now != untroubled && time.Since(s.looked) >= every {
		f.divert(ctx, now)
	}
}

// divert reports whether it has taken another route. It tries those that it knows, and then those that the master playlist gives now.
func (f *Follower) divert(ctx context.Context, why trouble) bool {
	f.search.looked = time.Now()
	offered := f.ladder.offered()
	known := f.track.routes(offered)
	if f.takeAny(ctx, why, known, func(r route) bool { return !r.standIn }) {
		return true
	}
	if offered.isMaster || f.failure == errMaster {
		f.ladder.renew(ctx, lookEvery, f.terms(f.listWait))
	}
	desperate := why != lesser && f.search.trouble != untroubled && time.Since(f.search.since) >= standInAfter
	return f.takeAny(ctx, why, f.track.routes(f.ladder.offered()), func(r route) bool {
		return r.standIn && desperate || !r.standIn && !slices.ContainsFunc(known, r.is)
	})
}

func (f *Follower) takeAny(ctx context.Context, why trouble, routes []route, wanted func(route) bool) bool {
	own := slices.IndexFunc(routes, f.route.is)
	if own >= 0 {
		f.route.standIn = routes[own].standIn
	}
	for i, r := range routes {
		if i == own || !wanted(r) {
			continue
		}
		c := candidate{route: r, why: why, moved: own < 0 && !r.standIn}
		if f.consider(ctx, i, &c) {
			f.take(ctx, c)
			return true
		}
	}
	return false
}

// candidate is another route, with its list.
type candidate struct {
	route route
	why   trouble
	moved bool // the ladder no longer has the follower's own
	grown bool // since it was last seen, so its packager is running
	list  list
	exact bool // it has the very bytes that the follower has had
}

// consider reads a route's list, and reports whether it would mend the trouble. If so, the list has been given the follower's numbers.
func (f *Follower) consider(ctx context.Context, index int, c *candidate) bool {
	l, err := f.load(ctx, c.route)
	if IsRefusal(err) {
		f.ladder.report("a backup cannot be used: " + err.Error())
	}
	if err != nil || len(l.entries) == 0 {
		return false
	}
	c.list = l
	if !f.search.sight(index, c) && c.why == dry {
		return false
	}
	if !f.hasBegun() {
		return c.why == failing || c.grown
	}
	if !f.align(ctx, c) || c.list.end() < f.next || c.why == dry && c.list.end() == f.next {
		return false
	}
	_, data, _ := f.obtain(ctx, c.list.at(min(max(f.next, c.list.first), c.list.end()-1)))
	return data != nil
}

// sight notes a candidate's list, and reports whether it has changed since it was last seen.
func (s *search) sight(index int, c *candidate) bool {
	end := c.list.end() - 1
	now := sighting{c.route.address.Path, c.list.at(end).label(end), time.Now()}
	before := s.seen[index]
	if s.seen == nil {
		s.seen = map[int]sighting{}
	}
	s.seen[index] = now
	recent := now.at.Sub(before.at) <= 2*returnEvery
	c.grown = recent && now.last.number > before.last.number
	return !recent || now.path != before.path || now.last != before.last
}

func (f *Follower) take(ctx context.Context, c candidate) {
	switch {
	case c.route.standIn:
		f.ladder.announce("the best variant is failing, so a lesser one stands in for it")
	case f.route.standIn:
		f.ladder.announce("the best variant is back")
	case !c.moved:
		f.ladder.announce("a playlist is failing, so its backup is read instead")
	}
	f.route, f.search = c.route, search{}
	f.failure, f.faults, f.miss, f.small = nil, 0, miss{}, nil
	f.gave = time.Now()
	if c.route.standIn {
		f.search = search{trouble: lesser, looked: time.Now()}
	}
	switch l := c.list; {
	case !f.hasBegun():
		f.vigil = vigil{start: start{running: f.vigil.running || c.grown, burst: f.vigil.burst}}
		f.begin(ctx, l)
	case f.next < l.first && f.list.ended:
		f.warn(errBegunAgain)
		f.move(l, l.join())
	case f.next < l.first:
		f.warn(expired(l.join() - f.next))
		f.move(l, l.join())
	default:
		f.broken = f.broken || !c.exact
		f.keep(l)
	}
}

var errBegunAgain = errors.New("the playlist has begun again")

func expired(count int64) error {
	return fmt.Errorf("%d segments expired before they could be fetched", count)
}
