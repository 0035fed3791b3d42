package playlist

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// mostBacklog is how far behind a stall may leave a live feed.
	mostBacklog = 10 * time.Second
	// lateBy allows for a packager's jitter, and for dates in whole seconds.
	lateBy = 1500 * time.Millisecond
)

// vigil is the wait for a sign that a list's packager is running. What one left when it stopped may be a rehearsal.
type vigil struct {
	start
	list    list
	last    label     // the list's last segment
	since   time.Time // when that was first seen,
	written time.Time // and what its server said
	stopped bool      // one that is back from a stop may not have rewritten its other lists yet
}

// start is what a follower learned of a packager as it took up its list, and holds for the packager's other lists too.
type start struct {
	running bool          // its list has grown in time
	burst   time.Duration // that was kept, if the list comes in those
}

func (v vigil) isWatching() bool { return v.last != label{} }

// isListedIn reports whether a list still has the segment that was its last. Only in a finished one does another name make it another.
func (v vigil) isListedIn(l list) bool {
	n := v.last.number
	return v.isWatching() && l.has(n) && l.at(n).length == v.last.length && (!l.ended || l.at(n).label(n) == v.last)
}

// lasted returns for how long the list had not grown, until this one.
func (v vigil) lasted(l list) time.Duration {
	if v.written.IsZero() {
		return time.Since(v.since)
	}
	return max(time.Since(v.since), l.written.Sub(v.written))
}

// join returns the number at which to begin a list.
func (l list) join() int64 {
	if l.ended {
		return l.first
	}
	return max(l.first, l.end()-fromEnd)
}

// isFresh reports whether its server says that it has only just been written.
func (l list) isFresh() bool {
	return !l.written.IsZero() && cmp.Or(l.now, time.Now()).Sub(l.written) <= lateBy
}

// before returns the number of the segment before the one that is some time into a film.
func (l list) before(into time.Duration) int64 {
	number, passed := l.first, l.entries[0].length
	for into > 0 && l.has(number+1) {
		passed += l.at(number + 1).length
		if passed > into {
			break
		}
		number++
	}
	return number
}

// unbroken returns the number at which to begin a first list, given the earliest. What comes before a discontinuity may be a rehearsal, unless its server dates it to just then.
func (f *Follower) unbroken(ctx context.Context, l list, join int64) int64 {
	for n := l.end() - 1; n > join && !l.ended; n-- {
		if l.at(n-1).period == l.at(n).period {
			continue
		}
		_, from, _ := f.fetch(ctx, l.at(n-1).data.piece, false) // one that fails has no date
		gap := l.written.Sub(from.written) - l.from(n)
		if l.written.IsZero() || gap.Abs() > lateBy || !from.written.Before(l.written) {
			return n
		}
	}
	return join
}

// begin takes up the first list: at once if it is a film or has only just been written, or else once it has grown.
// So every encoder of one list is about as far behind it, and a standby can take over with no pause.
func (f *Follower) begin(ctx context.Context, l list) {
	f.read = time.Now()
	v := &f.vigil
	switch {
	case len(l.entries) == 0:
		f.move(l, l.first)
	case v.isListedIn(l):
		f.beginIfGrown(ctx, l)
	case l.ended && (v.isWatching() || f.isFilm(l)):
		f.move(l, l.before(f.ladder.options.From))
	case l.foreseen, v.isWatching() && v.last.number < l.first:
		v.running = !v.stopped && len(l.entries) >= fromEnd // as when a cache is refreshed
		f.move(l, f.unbroken(ctx, l, l.join()))
	case !l.ended && (v.running || l.isFresh()):
		v.running = !v.isWatching()
		join := l.join()
		for join > l.first && l.from(join) < v.burst {
			join--
		}
		f.move(l, f.unbroken(ctx, l, join))
	default:
		*v = vigil{list: l, last: l.at(l.end() - 1).label(l.end() - 1), since: time.Now(), written: l.written, stopped: v.isWatching()}
	}
}

// isFilm reports whether a list that has ended before it is first read is to be played. What a live packager has left may be the last match, or a rehearsal.
func (f *Follower) isFilm(l list) bool {
	hasSlid := l.kind == "" && !l.unnumbered && l.first > 1
	if o := f.ladder.options; o.Live || o.Film || l.kind != "EVENT" && !hasSlid {
		return !o.Live
	}
	f.ladder.report("the playlist was live, and has ended, so it is waited for; to play what it still lists, add --film")
	return false
}

func (f *Follower) beginIfGrown(ctx context.Context, l list) {
	v, next, join := &f.vigil, f.vigil.last.number+1, l.join()
	if next == l.end() {
		return
	}
	if v.lasted(l) > l.from(next)+l.target/2+lateBy { // it had stopped
		f.move(l, max(join, next))
		return
	}
	v.running = !v.stopped
	if time.Since(v.since) > l.from(join) && l.from(next) <= mostLag { // it comes in bursts, and each must last until the next
		join, v.burst = min(join, next), l.from(next)
	}
	f.move(l, f.unbroken(ctx, l, join))
}

// Resume is [Follower.Next] after a stall. If a live list has got far ahead meanwhile, it skips to the present, or a match would lose its end.
// But a list that comes in bursts, as from a cache, keeps its backlog, since that is what carries the feed to the next.
func (f *Follower) Resume(ctx context.Context) (Segment, error) {
	f.away, f.skipped = 0, false
	if f.hasBegun() {
		f.reload(ctx)
	}
	s, err := f.Next(ctx)
	behind := err == nil && s.Live && f.list.end()-f.next >= 2*fromEnd && f.list.from(f.next) >= mostBacklog
	if !behind || f.away < mostBacklog/2 && !f.flows(ctx) {
		return s, err
	}
	f.skip()
	return f.Next(ctx)
}

// Beside is [Follower.Resume] for a list that goes with another of the same packager, which has just given a segment.
func (f *Follower) Beside(ctx context.Context, other *Follower) (Segment, error) {
	f.vigil.start = other.vigil.start
	if other.skipped && f.hasBegun() {
		f.reload(ctx)
		f.skip()
	}
	return f.Next(ctx)
}

// flows reports whether the list grows again within the time that a segment takes to make.
func (f *Follower) flows(ctx context.Context) bool {
	ctx, stop := context.WithDeadline(ctx, f.grew.Add(f.list.target+lateBy))
	defer stop()
	for end := f.list.end(); f.list.end() == end; f.reload(ctx) {
		sleep(ctx, f.pause())
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (f *Follower) skip() {
	if to := f.list.join(); to > f.next {
		f.warn(fmt.Errorf("%d segments are left out, to catch up with the source", to-f.next))
		f.leap(f.list, to)
		f.skipped = true
	}
}
