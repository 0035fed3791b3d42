package playlist

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"path"
	"slices"
	"strings"
	"time"
)

// mostRemembered segments are known again. That is over an hour of them.
const mostRemembered = 4096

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

// reload reads the list again, and finds the follower's place in it.
func (f *Follower) reload(ctx context.Context) error {
	l, err := f.Client.load(ctx, f.Address)
	if _, refused := errors.AsType[StatusError](err); refused && f.Moved != nil {
		f.Address = cmp.Or(f.Moved(ctx), f.Address)
	} else if l.unnumbered {
		l.number(f.list)
	}
	switch {
	case err != nil:
		return err
	case len(f.list.entries) == 0:
		f.begin(ctx, l)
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
		f.grew, f.burst = time.Now(), l.from(f.list.end())
	}
	f.away = max(f.away, time.Since(f.read))
	f.list, f.doubt, f.read, f.wasLive = l, doubt{}, time.Now(), f.wasLive || !l.ended
}

// move takes up another place.
func (f *Follower) move(l list, next int64) {
	f.keep(l)
	f.grew, f.burst, f.wasLive = f.read, 0, !l.ended
	f.next, f.joined, f.last, f.broken, f.small = next, next, entry{}, f.broken || f.last != entry{}, nil
	if next > l.first {
		f.last = l.entries[next-1-l.first]
	}
}
