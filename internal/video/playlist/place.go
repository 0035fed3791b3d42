package playlist

import (
	"context"
	"crypto/sha256"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
)

// mostRemembered segments are known again. That is over an hour of them.
const mostRemembered = 4096

// label is what a list says of a segment. A segment is known by its number. Its name may have a token that is new each time,
// so one that is the same shows that a segment is, but one that differs shows nothing.
type label struct {
	number int64
	name   string
	length time.Duration
	start  int64 // of its range of bytes
}

func (e entry) label(number int64) label {
	address, _, _ := strings.Cut(e.data.address, "?")
	return label{number, path.Base(address), e.length, e.data.start}
}

type digest = [sha256.Size]byte

type record struct {
	label
	sum digest
}

// history is the latest segments that have been fetched.
type history struct {
	records []record
	alike   label // of one that has just been fetched again, and was as before
	renamed bool  // one has been found under another name
}

func (h *history) add(l label, sum digest) {
	h.records = append(latest(h.records, mostRemembered-1), record{l, sum})
	h.alike = label{}
}

// recent returns the last record of some bytes, if they have been had lately.
func (h *history) recent(sum digest) (record, bool) {
	for _, r := range slices.Backward(latest(h.records, recentRecords)) {
		if r.sum == sum {
			return r, true
		}
	}
	return record{}, false
}

// unname is for when the names in it may be given to other bytes, by another packager.
func (h *history) unname() {
	h.records = slices.Clone(h.records)
	for i := range h.records {
		h.records[i].name = ""
	}
}

// load reads a list, with its own numbers.
func (f *Follower) load(ctx context.Context, r route) (list, error) {
	address := undirected(r.address)
	text, from, err := f.fetch(ctx, piece{address: address.String()}, true)
	if err != nil {
		return list{}, err
	}
	l, err := f.parse(text, r, from)
	if err != nil {
		return list{}, err
	}
	l.provenance = from
	f.stride = max(l.target, l.mean())
	if f.isUnderWay(r) && !f.ladder.options.Decrypt {
		l.encrypted = false
	}
	return l, f.ladder.admit(l.remarks)
}

// isUnderWay reports whether a route is being followed. Its list is then no longer refused for the segments that cannot be used, but each of those is.
func (f *Follower) isUnderWay(r route) bool { return f.hasBegun() && r.is(f.route) }

func (f *Follower) parse(text []byte, r route, from provenance) (list, error) {
	if r.part != "" {
		return parseDASH(text, r, from)
	}
	d, err := readDocument(text, r.address, from.address, r.imports)
	if err != nil {
		return list{}, err
	}
	if d.sealed = f.isUnderWay(r); !r.is(f.route) {
		return parseList(d, list{})
	}
	if !f.hasBegun() {
		return parseList(d, f.vigil.list)
	}
	return parseList(d, f.list)
}

// reload reads the list again, and finds the follower's place in it.
func (f *Follower) reload(ctx context.Context) {
	f.fresh = f.miss.err != nil || f.failure != nil || f.isOverdue()
	l, err := f.load(ctx, f.route)
	if err == nil {
		err = f.place(ctx, l)
	}
	switch {
	case ctx.Err() != nil:
	case err == nil, err == StatusError(http.StatusNotModified) && f.hasBegun():
		f.failure, f.faults = nil, 0
	case err == errSilent: // which has cost as much time as many tries
		f.failure, f.faults = err, f.faults+switchAfter
	default:
		f.failure, f.faults = err, f.faults+1
	}
}

func (f *Follower) place(ctx context.Context, l list) error {
	if l.unnumbered && f.hasBegun() {
		l.number(f.list)
	} else if l.unnumbered {
		l.number(f.vigil.list)
	}
	l = f.withUnwritten(l.shifted(f.list.shift))
	switch {
	case !f.hasBegun():
		f.begin(ctx, l)
	case len(l.entries) == 0 && l.first != f.next: // it is being written
	case len(l.entries) == 0:
		f.list.ended = l.ended
	case f.goesOnIn(l):
		f.keep(l)
	default:
		return f.judge(ctx, l)
	}
	return nil
}

// goesOnIn reports whether a list's numbers are those of the last. They are, unless it may be that of a packager that has begun again.
func (f *Follower) goesOnIn(l list) bool {
	if !l.has(f.next - 1) {
		return f.next == l.first
	}
	if l.at(f.next-1).label(0) == f.last.label(0) {
		return true
	}
	slides := !f.list.ended && f.doubt.readings == 0 && l.first >= f.list.first && l.end() >= f.list.end()
	return slides && (l.first-l.shift > 1 || f.had.renamed) // one that begins again does so at 0 or 1
}

// recognise returns the label of a list's newest segment that has been had, if any, and whether that still has the same bytes.
// One that has only its number in common with what was had is not known.
func (f *Follower) recognise(ctx context.Context, l list) (known label, alike bool, err error) {
	records := slices.DeleteFunc(slices.Clone(f.had.records), func(r record) bool { return !l.has(r.number) })
	if len(records) == 0 {
		return label{}, false, nil
	}
	number := slices.MaxFunc(records, func(a, b record) int { return int(a.number - b.number) }).number
	known = l.at(number).label(number)
	if known == f.had.alike {
		return known, true, nil
	}
	sum, err := f.digestOf(ctx, l.at(number))
	named := slices.ContainsFunc(records, func(r record) bool { return r.label == known })
	alike = err == nil && slices.ContainsFunc(records, func(r record) bool { return r.number == number && r.sum == sum })
	switch {
	case alike:
		f.had.alike = known
		f.had.renamed = f.had.renamed || !named
	case !named:
		return label{}, false, nil
	}
	return known, alike, err
}

func (f *Follower) digestOf(ctx context.Context, e entry) (digest, error) {
	data, err := f.media(ctx, e.data)
	if err == errCut && f.ragged >= mostRagged {
		err = nil
	}
	return sha256.Sum256(data), err
}

// keep takes up a list that has the follower's place.
func (f *Follower) keep(l list) {
	if l.end() != f.list.end() {
		f.grew = time.Now()
		f.burst = l.from(f.list.end())
	}
	if l.has(f.next - 1) { // a packager may drop a discontinuity and not count it
		f.last = l.at(f.next - 1)
	}
	f.away = max(f.away, time.Since(f.read))
	f.read = time.Now()
	f.list, f.doubt = l, doubt{}
	f.wasLive = f.wasLive || !l.ended
}

// move takes up another place.
func (f *Follower) move(l list, next int64) {
	f.broken = f.broken || f.last != entry{}
	f.next, f.joined, f.last = next, next, entry{}
	f.keep(l)
	f.grew, f.burst, f.wasLive = f.read, 0, !l.ended
	f.small, f.miss = nil, miss{}
}
