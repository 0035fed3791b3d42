package playlist

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// mostLag is how far a mirror, or the clock of another packager, may be from the list that is followed.
	mostLag = 30 * time.Second
	// A live list is given up for one that may be an old copy only when so many readings in a row have not shown it.
	mostDoubts = 6
)

// doubt is a run of readings that lack the follower's place.
type doubt struct {
	first    list
	quiet    time.Duration // for which the true list had not grown, by then
	readings int
	warned   bool
}

// compare returns -1 if a list was made before the one that is followed, 1 if after, and 0 if nothing says.
func (f *Follower) compare(l list) int {
	if f.isOnDisk() { // no cache comes between
		return 1
	}
	for _, pair := range [][2]time.Time{{l.written, f.list.written}, {l.at(l.end() - 1).date, f.list.at(f.list.end() - 1).date}} {
		if order := pair[0].Compare(pair[1]); order != 0 && !pair[0].IsZero() && !pair[1].IsZero() {
			return order
		}
	}
	return 0
}

// isYoung reports whether the list in doubt was first seen as a packager's is that has begun again, well behind the follower.
// It is back at its first number, or holds no more than could have been made since. A mirror that lags has a full list.
func (f *Follower) isYoung(segment time.Duration) bool {
	l := f.doubt.first
	atFirst := l.first == l.shift && f.list.first > l.first
	isShort := len(l.entries) < len(f.list.entries) && l.length() <= f.doubt.quiet+fromEnd*segment
	return f.isOnDisk() || f.next-l.end() > fromEnd && (atFirst || isShort)
}

// evidence is what is known of a list that lacks the follower's place.
type evidence struct {
	known  label // its newest segment that has been had, if any,
	alike  bool  // and whether that has the same bytes
	behind int64 // its end, from the follower's place
	order  int   // see [Follower.compare]
	waited time.Duration
	older  bool // it is dated before the list that is followed
	lost   bool // that list has ended, or has not been seen for long
	grown  bool // and this one has grown meanwhile
	mirror bool // it could be another server's, which lags
}

func (f *Follower) weigh(l list, known label, alike bool) evidence {
	d := f.doubt
	e := evidence{known: known, alike: alike, behind: f.next - l.end(), order: f.compare(l), waited: time.Duration(d.readings) * f.pause()}
	e.older = e.order < 0 && !f.list.ended // after the end, an older film may be put in its place
	e.lost = f.list.ended || d.readings >= mostDoubts && (!e.older || e.waited > mostLag)
	e.grown = e.lost && l.end() > d.first.end()
	e.mirror = float64(e.behind)*l.mean().Seconds() <= mostLag.Seconds() && !f.isYoung(l.mean())
	return e
}

// judge takes a list that lacks the follower's place. It is either new or a cache's old copy, which is ignored. Numbers and names
// cannot tell which, since a packager that is restarted uses them again. Dates can, and bytes, and whether there has been time to make it.
func (f *Follower) judge(ctx context.Context, l list) error {
	known, alike, err := f.recognise(ctx, l)
	d := &f.doubt
	d.readings++
	if d.readings == 1 || l.end() < d.first.end() {
		d.first, d.quiet = l, time.Since(f.grew)
	}
	e := f.weigh(l, known, alike)
	if err != nil && !e.grown {
		return fmt.Errorf("it may be an old copy, since one of its segments cannot be fetched: %w", err)
	}
	f.decide(l, e)
	if d.readings > 2*mostDoubts && !d.warned {
		d.warned = true
		f.warn(errors.New("the server keeps giving what seems to be an old copy of the playlist, which is not broadcast; if it is meant to be, restart the encoder"))
	}
	return nil
}

func (f *Follower) decide(l list, e evidence) {
	join := max(l.first, min(l.join(), f.doubt.first.join()))
	goesFurther := e.known.number >= f.next && l.has(e.known.number+1)
	switch {
	case e.older && !e.grown:
	case e.alike && e.known.number < f.next && e.behind <= 0: // only its words for the last segment have changed
		f.keep(l)
	case e.alike && e.grown && goesFurther:
		f.warn(errors.New("an earlier playlist has come back, and goes on from where it was left"))
		f.move(l, e.known.number+1)
	case e.alike && (!e.grown || e.mirror):
	case f.mayBeOld(l, e):
	case f.next < l.first:
		f.warn(expired(join - f.next))
		f.leap(l, join)
	default:
		f.warn(errBegunAgain)
		f.restart(l, join)
	}
}

// mayBeOld reports whether a list has nothing that has been had, and yet could be an old copy.
func (f *Follower) mayBeOld(l list, e evidence) bool {
	if e.known != (label{}) {
		return false
	}
	if l.ended {
		return !f.list.ended && !e.grown && (!e.lost || e.order <= 0 && e.waited < l.length())
	}
	ahead := -float64(e.behind) * l.mean().Seconds()
	tooSoon := e.order <= 0 && ahead > (time.Since(f.grew)+l.length()+mostLag).Seconds()
	return !e.grown && (e.behind > 0 || tooSoon) || !f.list.ended && l.end() <= f.joined && e.mirror
}
