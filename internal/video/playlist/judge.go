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

// length returns how long a list plays.
func (l list) length() time.Duration { return l.from(l.first) }

// from returns how long it plays from a number on.
func (l list) from(number int64) (sum time.Duration) {
	for _, e := range l.entries[min(max(number, l.first), l.end())-l.first:] {
		sum += e.length
	}
	return sum
}

// compare returns -1 if a list was made before the one that is followed, 1 if after, and 0 if nothing says.
func (f *Follower) compare(l list) int {
	if f.Address.Scheme == "file" { // no cache comes between
		return 1
	}
	for _, pair := range [][2]time.Time{{l.written, f.list.written}, {l.entries[len(l.entries)-1].date, f.list.entries[len(f.list.entries)-1].date}} {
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
	return f.Address.Scheme == "file" || f.next-l.end() > fromEnd &&
		(l.first == 0 && f.list.first > 0 || len(l.entries) < len(f.list.entries) && l.length() <= f.doubt.quiet+fromEnd*segment)
}

// judge takes a list that lacks the follower's place. It is either new or a cache's old copy, which is ignored. Numbers and names
// cannot tell which, since a packager that is restarted uses them again. Dates can, and bytes, and whether there has been time to make it.
func (f *Follower) judge(ctx context.Context, l list) error {
	known, alike, err := f.recognise(ctx, l)
	d := &f.doubt
	if d.readings++; d.readings == 1 || l.end() < d.first.end() {
		d.first, d.quiet = l, time.Since(f.grew)
	}
	var (
		segment = l.length() / time.Duration(len(l.entries))
		behind  = f.next - l.end()
		lag     = float64(behind) * segment.Seconds()
		waited  = time.Duration(d.readings) * f.pause()
		order   = f.compare(l)
		older   = order < 0 && !f.list.ended // after the end, an older film may be put in its place
		lost    = f.list.ended || d.readings >= mostDoubts && (!older || waited > mostLag)
		grown   = lost && l.end() > d.first.end()
		unknown = known == label{}
		mirror  = lag <= mostLag.Seconds() && !f.isYoung(segment)
	)
	switch {
	case err != nil && !grown:
		return err
	case older && !grown:
	case alike && known.number < f.next && behind < 0: // only its words for the last segment have changed
		f.keep(l)
	case alike && grown && known.number >= f.next && known.number < l.end()-1:
		f.warn(errors.New("an earlier playlist has come back, and goes on from where it was left"))
		f.move(l, known.number+1)
	case alike && (!grown || mirror):
	case unknown && l.ended && !f.list.ended && !grown && (!lost || order <= 0 && waited < l.length()):
	case unknown && !l.ended && !grown && (behind > 0 || order <= 0 && -lag > (time.Since(f.grew)+l.length()+mostLag).Seconds()):
	case unknown && !l.ended && !f.list.ended && l.end() <= f.joined && mirror:
	case f.next < l.first:
		next := max(l.first, min(l.join(), d.first.join()))
		f.warn(fmt.Errorf("%d segments expired before they could be fetched", next-f.next))
		f.move(l, next)
	default:
		f.warn(errors.New("the playlist has begun again"))
		f.move(l, max(l.first, min(l.join(), d.first.join())))
	}
	if d.readings > 2*mostDoubts && !d.warned {
		d.warned = true
		f.warn(errors.New("the server keeps giving what seems to be an old copy of the playlist, which is not broadcast; if it is meant to be, restart the encoder"))
	}
	return nil
}
