package playlist

// Two lists of one programme need not number their segments alike (RFC 8216, 6.3.2), and a backup may be a list that a packager left long ago.

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"
)

const (
	// Two running packagers that count alike are up to countSlack segments apart.
	countSlack = 2
	// A segment of another list is looked for among the last recentRecords that have been had.
	recentRecords = 64
	// A list whose earlier segments cannot be fetched is taken without their proof only after proofWait.
	proofWait = 5 * time.Second
	// After one is taken without proof, up to mostRepeats segments that have been had are passed over. A slate may be the same one for ever.
	mostRepeats = 8
)

// grounds are those on which the follower's place in another list is known.
type grounds int

const (
	noGrounds grounds = iota
	byGuess           // from numbers or the clock, which may be out by a segment or two
	byTime            // a date, or the time into a film
	byProof           // it has the very bytes that the follower has had
)

// align gives a candidate's list the follower's numbers, if there are any grounds for that. An error says that some proof was out of reach.
func (f *Follower) align(ctx context.Context, c *candidate) error {
	l := c.list
	next, known := f.estimate(*c)
	proved, found, err := f.byBytes(ctx, l, next)
	switch {
	case found:
		next, known = proved, byProof
	case err != nil && known < byTime && time.Since(f.search.since) < proofWait:
		known = noGrounds
	case l.ended && f.isOver(): // it is another film if it has taken this one's place, unless it is only the end of the same match
		next, known = l.first-1, noGrounds
		if err == nil && c.moved && (!f.wasLive || l.end() != f.list.shifted(0).end()) {
			known = byTime
		}
	}
	c.list, c.grounds = l.shifted(f.next-next), known
	return err
}

// estimate returns a list's own number for the follower's next segment. It goes by a film's times, by dates, or by numbers,
// and last of all by how far the list's end must be from the follower's place by now.
func (f *Follower) estimate(c candidate) (int64, grounds) {
	l := c.list
	if !f.wasLive && l.ended {
		return l.after(f.list.length() - f.list.from(f.next)), byTime
	}
	count := func(d time.Duration) int64 { return int64(d / l.mean()) }
	earliest := l.end() - count(f.list.from(f.next)+time.Since(f.grew))
	last := earliest
	if l.ended { // at any time since
		last = l.end() - count(f.list.from(f.next))
	}
	isNear := func(n, slack int64) bool { return n >= earliest-slack && n <= last+slack }
	if n, dated := l.datedAfter(f.last); dated && isNear(n, count(mostLag)) {
		return n, byTime
	}
	for _, n := range []int64{f.next - f.list.shift, f.next} {
		if isNear(n, countSlack) && (!l.ended || c.moved || n >= last-countSlack) {
			return n, byGuess
		}
	}
	if c.grown || l.ended && c.moved {
		return earliest, byGuess
	}
	return earliest, noGrounds
}

// after returns the number of the segment that begins nearest to some time into a list.
func (l list) after(into time.Duration) int64 {
	for i, e := range l.entries {
		if into < e.length/2 {
			return l.first + int64(i)
		}
		into -= e.length
	}
	return l.end()
}

// datedAfter returns the number of the segment that begins nearest to the end of another list's, whether or not it is listed. Both must have dates.
func (l list) datedAfter(other entry) (number int64, dated bool) {
	if l.entries[0].date.IsZero() || other.date.IsZero() {
		return 0, false
	}
	date := other.date.Add(other.length)
	i := slices.IndexFunc(l.entries, func(e entry) bool { return e.date.Add(e.length / 2).After(date) })
	if i < 0 {
		i = len(l.entries) - 1
	}
	return l.first + int64(i) + int64(date.Sub(l.entries[i].date).Round(l.mean())/l.mean()), true
}

// byBytes looks near an estimate for a segment that has been had, and returns the list's own number for the next.
// If it finds none, an error says that it could not see them all.
func (f *Follower) byBytes(ctx context.Context, l list, near int64) (next int64, found bool, unseen error) {
	near = min(near, l.end())
	var tried []int64
	for _, number := range []int64{near - 1, f.next - f.list.shift - 1, near - 2, near, l.first} {
		if !l.has(number) || l.at(number).gap || slices.Contains(tried, number) {
			continue
		}
		tried = append(tried, number)
		sum, err := f.digestOf(ctx, l.at(number))
		if err != nil {
			unseen = err
			continue
		}
		if r, had := f.had.recent(sum); had && r.number < f.next {
			return number + f.next - r.number, true, nil
		}
	}
	return 0, false, unseen
}

// repeats reports whether a segment that follows a change of route is one that has been had.
func (f *Follower) repeats(data []byte) bool {
	if f.unproved == 0 {
		return false
	}
	_, had := f.had.recent(sha256.Sum256(data))
	f.unproved--
	if !had {
		f.unproved = 0
	}
	return had
}
