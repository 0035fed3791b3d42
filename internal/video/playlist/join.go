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
	last    label     // the list's last segment
	since   time.Time // when that was first seen,
	written time.Time // and what its server said
	// A packager is running once its list has grown in time. One that is back from a stop may not have rewritten its other lists yet.
	running, stopped bool
	burst            time.Duration // that was kept, if the list comes in those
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

// unbroken returns the number at which to begin a first list, given the earliest. What comes before a discontinuity may be a rehearsal, unless its server dates it to just then.
func (f *Follower) unbroken(ctx context.Context, l list, join int64) int64 {
	for n := l.end() - 1; n > join && !l.ended; n-- {
		if before := l.entries[n-1-l.first]; before.period != l.entries[n-l.first].period {
			_, from, _ := f.Client.fetch(ctx, before.data.piece) // one that fails has no date
			if gap := l.written.Sub(from.written) - l.from(n); l.written.IsZero() || gap.Abs() > lateBy || !from.written.Before(l.written) {
				return n
			}
		}
	}
	return join
}

// begin takes up the first list: at once if it is a film or has only just been written, or else once it has grown.
// So every encoder of one list is about as far behind it, and a standby can take over with no pause.
func (f *Follower) begin(ctx context.Context, l list) {
	if f.read = time.Now(); len(l.entries) == 0 {
		f.move(l, l.first)
		return
	}
	v, now, age := &f.vigil, time.Now(), time.Duration(0)
	if !l.written.IsZero() {
		age = max(cmp.Or(l.now, now).Sub(l.written), 0)
	}
	at := func(n int64) label { return l.entries[n-l.first].label(n) }
	n, watching := v.last.number, v.last != label{}
	listed := watching && n >= l.first && n < l.end() && at(n) == v.last
	switch fresh := age <= lateBy; {
	case listed && n == l.end()-1:
	case listed && v.lasted(l) > l.from(n+1)+l.target/2+lateBy:
		f.move(l, max(l.join(), n+1))
	case listed:
		join := l.join()
		if v.running = !v.stopped; now.Sub(v.since) > l.from(join) && l.from(n+1) <= mostLag { // it comes in bursts, and each must last until the next
			join, v.burst = min(join, n+1), l.from(n+1)
		}
		f.move(l, f.unbroken(ctx, l, join))
	case l.ended && (watching || !f.Live):
		join := l.first
		for passed := l.entries[0].length; join+1 < l.end() && f.From > 0; join++ {
			if passed += l.entries[join+1-l.first].length; passed > f.From {
				break
			}
		}
		f.move(l, join)
	case l.foreseen, watching && n < l.first:
		v.running = !v.stopped && len(l.entries) >= fromEnd // as when a cache is refreshed
		f.move(l, f.unbroken(ctx, l, l.join()))
	case !l.ended && (v.running || fresh && !l.written.IsZero()):
		v.running = !watching
		join := l.join()
		for join > l.first && l.from(join) < v.burst {
			join--
		}
		f.move(l, f.unbroken(ctx, l, join))
	default:
		*v = vigil{last: at(l.end() - 1), since: now, written: l.written, stopped: watching}
	}
}

// Resume is [Follower.Next] after a stall. If a live list has got far ahead meanwhile, it skips to the present, or a match would lose its end.
// But a list that comes in bursts, as from a cache, keeps its backlog, since that is what carries the feed to the next.
func (f *Follower) Resume(ctx context.Context) (Segment, error) {
	if f.away, f.skipped = 0, false; len(f.list.entries) > 0 {
		_ = f.reload(ctx) // Next says if that goes on failing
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
	if f.Trust(other.Start()); other.skipped && len(f.list.entries) > 0 && f.reload(ctx) == nil {
		f.skip()
	}
	return f.Next(ctx)
}

// Start is what a follower learned of a packager as it took up its list.
type Start struct {
	running bool
	burst   time.Duration
}

// Start returns this one's.
func (f *Follower) Start() Start { return Start{f.vigil.running, f.vigil.burst} }

// Trust takes that of another of the packager's lists, so that this one need not be waited on too, and begins as far back.
func (f *Follower) Trust(s Start) { f.vigil.running, f.vigil.burst = s.running, s.burst }

// flows reports whether the list grows again within the time that a segment takes to make.
func (f *Follower) flows(ctx context.Context) bool {
	ctx, stop := context.WithDeadline(ctx, f.grew.Add(f.list.target+lateBy))
	defer stop()
	for end := f.list.end(); f.list.end() == end; _ = f.reload(ctx) {
		select {
		case <-time.After(f.pause()):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (f *Follower) skip() {
	if to := f.list.join(); to > f.next {
		f.warn(fmt.Errorf("%d segments are left out, to catch up with the source", to-f.next))
		f.move(f.list, to)
		f.skipped = true
	}
}
