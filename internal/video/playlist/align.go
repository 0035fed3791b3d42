package playlist

// Two lists of one programme need not number their segments alike (RFC 8216, 6.3.2), and a backup may be a list that a packager left long ago.

import (
	"context"
	"slices"
	"time"
)

const (
	// Two running packagers that count alike are up to countSlack segments apart.
	countSlack = 2
	// A segment of another list is looked for among the last recentRecords that have been had.
	recentRecords = 64
)

// align gives a candidate's list the follower's numbers, and reports whether it could. Bytes are proof. Failing those, it goes by
// a film's times, by dates, or by numbers, and last of all by how far the list's end must be from the follower's place by now.
func (f *Follower) align(ctx context.Context, c *candidate) bool {
	l := c.list
	next, sure := f.estimate(*c)
	if proved, found := f.byBytes(ctx, l, next); found {
		c.list, c.exact = l.shifted(f.next-proved), true
		return true
	}
	if l.ended && f.isOver() { // it is another film if it has taken this one's place, unless it is only the end of the same match
		next, sure = l.first-1, c.moved && (!f.wasLive || l.end() != f.list.shifted(0).end())
	}
	c.list = l.shifted(f.next - next)
	return sure
}

// estimate returns a list's own number for the follower's next segment, and whether that is more than a guess.
func (f *Follower) estimate(c candidate) (next int64, sure bool) {
	l := c.list
	if !f.wasLive && l.ended {
		return l.after(f.list.length() - f.list.from(f.next)), true
	}
	behind := f.list.from(f.next)
	if !l.ended {
		behind += time.Since(f.grew)
	}
	byClock := l.end() - int64(behind/l.mean())
	isNear := func(n int64, within time.Duration) bool { return max(n-byClock, byClock-n) <= int64(within/l.mean()) }
	if began := l.entries[0].date; !began.IsZero() && !f.last.date.IsZero() {
		byDate := l.dated(f.last.date.Add(f.last.length))
		if isNear(byDate, mostLag) {
			return byDate, true
		}
	}
	slack := countSlack * l.mean()
	if c.grown {
		slack = max(slack, mostLag)
	}
	for _, byNumber := range []int64{f.next - f.list.shift, f.next} {
		if isNear(byNumber, slack) {
			return byNumber, true
		}
	}
	return byClock, c.grown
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

// dated returns the number of the segment that begins nearest to a date, whether or not it is listed.
func (l list) dated(date time.Time) int64 {
	i := slices.IndexFunc(l.entries, func(e entry) bool { return e.date.Add(e.length / 2).After(date) })
	if i < 0 {
		i = len(l.entries) - 1
	}
	return l.first + int64(i) + int64(date.Sub(l.entries[i].date).Round(l.mean())/l.mean())
}

// byBytes looks near an estimate for a segment that has been had, and returns the list's own number for the next.
func (f *Follower) byBytes(ctx context.Context, l list, near int64) (next int64, found bool) {
	near = min(near, l.end())
	var tried []int64
	for _, number := range []int64{near - 1, f.next - f.list.shift - 1, near - 2, near, near - 3} {
		if !l.has(number) || slices.Contains(tried, number) {
			continue
		}
		tried = append(tried, number)
		sum, err := f.digestOf(ctx, l.at(number))
		if err != nil {
			continue
		}
		for _, r := range slices.Backward(latest(f.had.records, recentRecords)) {
			if r.sum == sum && r.number < f.next && r.number >= f.joined {
				return number + f.next - r.number, true
			}
		}
	}
	return 0, false
}
