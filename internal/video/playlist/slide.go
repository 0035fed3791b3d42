package playlist

import (
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
)

// countSlide numbers a list of byte ranges that says that it begins at 0, from the last reading. ffmpeg says so however far one has slid.
func (l *list) countSlide(before list) {
	if l.first != 0 || len(l.entries) == 0 || len(before.entries) == 0 || l.entries[0].data.length == 0 {
		return
	}
	head, oldHead, oldTail := l.entries[0], before.entries[0], before.at(before.end()-1)
	if i := slices.IndexFunc(before.entries, head.isAlike); i >= 0 {
		l.first = before.first + int64(i)
		return
	}
	if i := slices.IndexFunc(l.entries, oldHead.isAlike); i >= 0 { // it is an old copy
		l.first = before.first - int64(i)
		return
	}
	missed := head.data.start - oldTail.data.start - oldTail.data.length
	if head.label(0).name == oldTail.label(0).name && missed >= 0 {
		l.first = before.end() + int64(math.Ceil(float64(missed)/float64(head.data.length)))
	}
}

func (e entry) isAlike(other entry) bool { return e.label(0) == other.label(0) }

// withUnwritten returns a list that still has any ranges which slid out of it before they were written. ffmpeg's file can be that far behind.
func (f *Follower) withUnwritten(l list) list {
	err, old := f.miss.err, f.list
	isShort := errors.Is(err, StatusError(http.StatusRequestedRangeNotSatisfiable)) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errEmpty)
	from := max(f.next-1, old.first)
	if !isShort || !old.has(f.next) || old.at(f.next).data.length == 0 || l.first <= from || l.first > old.end() || l.first-from > mostRemembered {
		return l
	}
	l.entries, l.first = slices.Concat(old.entries[from-old.first:l.first-old.first], l.entries), from
	return l
}
