package playlist

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	// switchAfter failures in a row send a follower to look for another route.
	switchAfter = 2
	// It looks every lookEvery at first, and at least every lookSeldom: each look may open a session.
	lookEvery, lookSeldom = time.Second, 5 * time.Second
	// briefly is about three round trips to another continent, which a new connection takes.
	briefly = 750 * time.Millisecond
	// A lesser variant stands in only after standInAfter, and the better one is then looked for every returnEvery.
	standInAfter, returnEvery = 2 * time.Second, 10 * time.Second
)

// route is one address at which a track's list may be read.
type route struct {
	address *url.URL
	imports variables  // the master playlist's
	part    string     // which of a DASH manifest's tracks it is
	among   []Identity // the sets of its kind that there were then, of which it is
	place   int
	rate    int  // its variant's
	standIn bool // it is a lesser variant's
}

func (r route) is(other route) bool {
	return r.address.String() == other.address.String() && r.part == other.part && r.place == other.place && maps.Equal(r.imports, other.imports)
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
	doubted       bool             // some route could not be judged, so one that is unchanged is still worth a look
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
	case f.isLesser(f.route):
		return lesser
	}
	return untroubled
}

// isLesser reports whether a route is worse than the follower is meant to have. A master playlist may drop a variant while that fails.
func (f *Follower) isLesser(r route) bool {
	return r.standIn || f.track.isBest && float64(r.rate) < (1-rateSlack)*float64(f.topRate)
}

// steer looks for another route now and then, for as long as there is a reason to.
func (f *Follower) steer(ctx context.Context) {
	s, now := &f.search, f.trouble()
	if s.trouble == untroubled || s.trouble == lesser && now != lesser {
		s.since, s.looked, s.doubted = time.Now(), time.Time{}, false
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
		brief, stop := f.glance(ctx, why)
		f.ladder.renew(brief, lookEvery, f.terms(f.listWait))
		stop()
	}
	desperate := why != lesser && f.search.trouble != untroubled && time.Since(f.search.since) >= standInAfter
	return f.takeAny(ctx, why, f.track.routes(f.ladder.offered()), func(r route) bool {
		return r.standIn && desperate || !r.standIn && !slices.ContainsFunc(known, r.is)
	})
}

// glance bounds the wait for another list while the follower's own works, or a server that has hung would hold that up.
func (f *Follower) glance(ctx context.Context, why trouble) (context.Context, context.CancelFunc) {
	limit := max(briefly, f.listWait)
	switch why {
	case failing:
		limit = fetchLimit
	case dry:
		limit = max(limit, time.Since(f.search.since)/4)
	}
	return context.WithTimeout(ctx, limit)
}

func (f *Follower) takeAny(ctx context.Context, why trouble, routes []route, wanted func(route) bool) bool {
	own := slices.IndexFunc(routes, f.route.is)
	if own >= 0 {
		f.route.standIn, f.index = routes[own].standIn, own
	}
	for i, r := range routes {
		if i == own || !wanted(r) || why == lesser && f.isLesser(r) {
			continue
		}
		c := candidate{route: r, index: i, why: why, moved: own < 0 && i == f.index}
		if f.consider(ctx, &c) {
			f.take(ctx, c)
			return true
		}
	}
	return false
}

// candidate is another route, with its list.
type candidate struct {
	route   route
	index   int
	why     trouble
	moved   bool // the ladder has it in place of the follower's own
	grown   bool // since it was last seen, so its packager is running
	list    list
	grounds grounds
}

// consider reads a route's list, and reports whether it would mend the trouble. If so, the list has been given the follower's numbers.
func (f *Follower) consider(ctx context.Context, c *candidate) bool {
	brief, stop := f.glance(ctx, c.why)
	defer stop()
	l, err := f.load(brief, c.route)
	if IsRefusal(err) {
		f.ladder.report("a backup cannot be used: " + err.Error())
	}
	if err != nil || len(l.entries) == 0 {
		return false
	}
	c.list = l
	if !f.search.sight(c) && c.why == dry && !f.search.doubted {
		return false
	}
	if !f.hasBegun() {
		return c.why == failing || c.grown
	}
	err = f.align(ctx, c)
	mends := c.grounds != noGrounds && (c.list.end() > f.next || c.list.end() == f.next && c.why != dry)
	if mends {
		_, _, err = f.obtain(ctx, c.list.at(min(max(f.next, c.list.first), c.list.end()-1)))
		mends = err == nil || err == errCut
	}
	f.search.doubted = f.search.doubted || err != nil
	return mends
}

// sight notes a candidate's list, and reports whether it has changed since it was last seen.
func (s *search) sight(c *candidate) bool {
	end := c.list.end() - 1
	now := sighting{c.route.address.Path, c.list.at(end).label(end), time.Now()}
	before := s.seen[c.index]
	if s.seen == nil {
		s.seen = map[int]sighting{}
	}
	s.seen[c.index] = now
	recent := now.at.Sub(before.at) <= 2*returnEvery
	c.grown = recent && now.last.number > before.last.number
	return !recent || now.path != before.path || now.last != before.last
}

// announce says that a route is being taken, unless that is only a new address for the same bytes.
func (f *Follower) announce(c candidate) {
	var news []string
	switch {
	case f.isLesser(c.route):
		news = append(news, "the best variant is failing, so a lesser one stands in for it")
	case f.isLesser(f.route):
		news = append(news, "the best variant is back")
	case !c.moved:
		news = append(news, "a playlist is failing, so its backup is read instead")
	case c.grounds == byGuess:
		news = append(news, "a playlist has moved")
	}
	if c.grounds == byGuess {
		news = append(news, "it has no dates to show the place, so a moment may be lost or repeated")
	}
	if news != nil {
		f.ladder.announce(strings.Join(news, "; "))
	}
}

func (f *Follower) take(ctx context.Context, c candidate) {
	f.announce(c)
	f.route, f.index, f.topRate = c.route, c.index, max(f.topRate, c.route.rate)
	f.failure, f.faults, f.miss, f.small = nil, 0, miss{}, nil
	f.gave, f.search = time.Now(), search{}
	if f.isLesser(c.route) {
		f.search = search{trouble: lesser, looked: time.Now()}
	}
	if c.grounds != byProof {
		f.had.unname()
		f.unproved = mostRepeats
	}
	switch l := c.list; {
	case !f.hasBegun():
		f.vigil = vigil{start: start{running: f.vigil.running || c.grown, burst: f.vigil.burst}}
		f.begin(ctx, l)
	case f.next < l.first && f.list.ended:
		f.warn(errBegunAgain)
		f.unproved = 0
		f.restart(l, l.join())
	case f.next < l.first:
		f.warn(expired(l.join() - f.next))
		f.leap(l, l.join())
	default:
		f.broken, f.seam.moved = f.broken || c.grounds != byProof, f.seam.moved || c.grounds != byProof
		f.keep(l)
	}
}

var errBegunAgain = errors.New("the playlist has begun again")

func expired(count int64) error {
	return fmt.Errorf("%d segments expired before they could be fetched", count)
}
