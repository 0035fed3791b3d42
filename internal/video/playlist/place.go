package playlist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

const (
	// mostRemembered segments are known again. That is over an hour of them.
	mostRemembered = 4096
	// A list that grows through what has been had is a mirror that will catch up, if it is within mostLag. Otherwise it is being played again.
	mostLag = 30 * time.Second
	// A live list is given up for one that may be an old copy only when so many readings in a row have not shown it.
	mostDoubts = 6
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

// reload reads the list again, and finds the follower's place in it. One that lacks the place is either new or a cache's old copy, which is ignored.
// Numbers and names cannot tell which, since a packager that is restarted uses them again. But a new list has other bytes, and old copies soon give way to the true list.
func (f *Follower) reload(ctx context.Context) error {
	l, err := f.Client.load(ctx, f.Address)
	switch {
	case err != nil:
		return err
	case len(f.list.entries) == 0:
		f.move(l, l.join())
		return nil
	case len(l.entries) == 0 && l.first != f.next: // it is being written
		return nil
	case len(l.entries) == 0:
		f.list.ended = l.ended
		return nil
	case f.next == l.first || f.next > l.first && f.next <= l.end() && l.entries[f.next-1-l.first].label(0) == f.last.label(0):
		f.list, f.doubted = l, list{}
		return nil
	}
	known, alike, err := f.recognise(ctx, l)
	if len(f.doubted.entries) == 0 {
		f.doubts = 0
	}
	if f.doubts++; f.doubts == 1 || l.end() < f.doubted.end() {
		f.doubted = l
	}
	lost := f.list.ended || f.doubts >= mostDoubts
	behind, grown := f.next-l.end(), lost && l.end() > f.doubted.end()
	// A mirror that lags has a full list. A packager that has begun again has next to nothing at first.
	young := len(f.doubted.entries) < min(fromEnd, len(f.list.entries)) && f.next-f.doubted.end() > fromEnd
	switch {
	case err != nil && !grown:
		return err
	case alike && known.number < f.next && behind < 0: // only its words for the last segment have changed
		f.list, f.doubted = l, list{}
	case alike && (!grown || !young && time.Duration(behind)*known.length <= mostLag):
	case known == label{} && (l.ended && !lost || !l.ended && behind > 0 && !grown):
	case f.next < l.first:
		f.warn(fmt.Errorf("%d segments expired before they could be fetched", l.join()-f.next))
		f.move(l, l.join())
	default:
		f.warn(errors.New("the playlist has begun again"))
		f.move(l, max(l.first, min(l.join(), f.doubted.join())))
	}
	return nil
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

// move takes up another place.
func (f *Follower) move(l list, next int64) {
	f.list, f.doubted, f.next, f.last, f.broken, f.small = l, list{}, next, entry{}, f.broken || f.last != entry{}, nil
	if next > l.first {
		f.last = l.entries[next-1-l.first]
	}
}
