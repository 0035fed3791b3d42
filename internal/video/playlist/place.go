package playlist

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

const (
	// mostRemembered segments are known again. That is over an hour of them.
	mostRemembered = 4096
	// A packager has stopped if its list is mostStill older than two segments. That allows for caches, and for clocks.
	mostStill = 15 * time.Second
	// mostBacklog is how far behind a stall may leave a live feed.
	mostBacklog = 10 * time.Second
	// A list that stalls again within skipEvery comes in bursts, as from a cache. Its backlog is what carries the feed to the next.
	skipEvery = 2 * time.Minute
)

// label is what a list says of a segment. It leaves out all of the address but its name, since the rest may have a token that is new each time.
type label struct {
	number int64
	name   string
	length time.Duration
}

func (e entry) label(number int64) label {
	address, _, _ := strings.Cut(e.data.address, "?")
	return label{number, path.Base(address), e.length}
}

// history is the latest segments that have been fetched.
type history struct {
	sums  map[label][sha256.Size]byte
	order []label
	alike label // of one that has just been fetched again, and was as before
}

func (h *history) add(l label, data []byte) {
	if h.sums == nil {
		h.sums = map[label][sha256.Size]byte{}
	}
	if _, known := h.sums[l]; !known {
		h.order = append(h.order, l)
	}
	if h.sums[l], h.alike = sha256.Sum256(data), (label{}); len(h.order) > mostRemembered {
		delete(h.sums, h.order[0])
		h.order = h.order[1:]
	}
}

// join returns the number at which to begin a list.
func (l list) join() int64 {
	if l.ended {
		return l.first
	}
	return max(l.first, l.end()-fromEnd)
}

// reload reads the list again, and finds the follower's place in it.
func (f *Follower) reload(ctx context.Context) error {
	l, err := f.Client.load(ctx, f.Address)
	if l.unnumbered {
		l.number(f.list)
	}
	switch {
	case err != nil:
		return err
	case len(f.list.entries) == 0:
		f.begin(l)
		return nil
	case len(l.entries) == 0 && l.first != f.next: // it is being written
		return nil
	case len(l.entries) == 0:
		f.list.ended = l.ended
		return nil
	case f.next == l.first || f.next > l.first && f.next <= l.end() && l.entries[f.next-1-l.first].label(0) == f.last.label(0):
		f.keep(l)
		return nil
	}
	return f.judge(ctx, l)
}

// begin takes up the first list, unless it was left by a packager that has stopped. What is in that may be a rehearsal.
func (f *Follower) begin(l list) {
	if len(l.entries) == 0 {
		f.move(l, l.first)
		return
	}
	at := func(n int64) label { return l.entries[n-l.first].label(n) }
	stale := !l.written.IsZero() && !l.foreseen && cmp.Or(l.now, time.Now()).Sub(l.written) > 2*l.target+mostStill
	if f.left == (label{}) && (l.ended && f.Live || !l.ended && stale) {
		f.left = at(l.end() - 1)
	}
	switch n := f.left.number; {
	case n < l.first || n >= l.end() || at(n) != f.left:
		f.move(l, l.join())
	case n < l.end()-1:
		f.move(l, max(l.join(), n+1))
	}
}

// Resume is [Follower.Next] after a stall. If a live list has got far ahead meanwhile, or if it is told to, it skips to the present.
// The broadcast would otherwise stay that much behind, so a match would begin and end at the wrong moments.
func (f *Follower) Resume(ctx context.Context, skip bool) (_ Segment, skipped bool, _ error) {
	if len(f.list.entries) > 0 {
		_ = f.reload(ctx) // Next says if that goes on failing
	}
	s, err := f.Next(ctx)
	ahead := f.list.end() - f.next
	if err != nil || !s.Live || f.next > f.list.join() || !skip && (ahead < 2*fromEnd || time.Duration(ahead)*s.Length < mostBacklog || time.Since(f.skipped) < skipEvery) {
		return s, false, err
	}
	f.warn(fmt.Errorf("%d segments are left out, to catch up with the source", f.list.join()-s.Number))
	f.move(f.list, f.list.join())
	f.skipped = time.Now()
	s, err = f.Next(ctx)
	return s, true, err
}

// recognise returns the label of a list's newest segment that has been had, if any, and whether that still has the same bytes.
func (f *Follower) recognise(ctx context.Context, l list) (known label, alike bool, err error) {
	for i, e := range slices.Backward(l.entries) {
		known = e.label(l.first + int64(i))
		if sum, had := f.had.sums[known]; had && known == f.had.alike {
			return known, true, nil
		} else if had {
			data, _, err := f.Client.fetch(ctx, e.data.piece)
			if alike = err == nil && sha256.Sum256(data) == sum; alike {
				f.had.alike = known
			}
			return known, alike, err
		}
	}
	return label{}, false, nil
}

// keep takes up a list that has the follower's place.
func (f *Follower) keep(l list) {
	if l.end() != f.list.end() {
		f.grew = time.Now()
	}
	f.list, f.doubt = l, doubt{}
}

// move takes up another place.
func (f *Follower) move(l list, next int64) {
	f.keep(l)
	f.next, f.joined, f.last, f.broken, f.small = next, next, entry{}, f.broken || f.last != entry{}, nil
	if next > l.first {
		f.last = l.entries[next-1-l.first]
	}
}
