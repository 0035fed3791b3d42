package ledger

import (
	"errors"
	"maps"
	"slices"

	"layermesh/internal/ledger/store"
)

// A log that is closed at every member is on no disk that has been rebuilt since, and would be in doubt once most had been.
// So such a disk catches up while it is closed, by the same rule as at a start: it hears from every member, and takes the fullest log.

// Closed is a member's disk of a log that it is not running. Its zero value is a blank one.
type Closed struct {
	Head     *head `json:",omitzero"`
	Original bool  // as in [Remains]
}

// PeekClosed returns a folder's. One that is missing or damaged is blank.
func PeekClosed(fs store.FS) Closed {
	c, err := peekContents(fs)
	if err != nil {
		return Closed{}
	}
	return Closed{&c.head, c.original}
}

// ErrNotEnough says that the disks which were shown do not prove what a log has.
var ErrNotEnough = errors.New("some members have not answered, or most of their disks are blank or copies")

// CatchUpClosed returns a job that gives a folder which is blank or a copy the fullest log, with no video. The others' disks go by their addresses.
func CatchUpClosed(self string, own Closed, others map[string]Closed) (func(store.FS) error, error) {
	best, sound := fullestClosed(append(slices.Collect(maps.Values(others)), own))
	if !sound || !isShown(best.Book.now.Members, self, others) || !isShown(best.Book.tip().Members, self, others) {
		return nil, ErrNotEnough
	}
	best.Book.Vote = raftID(self)
	return func(fs store.FS) error {
		names, err := fs.List()
		if err != nil {
			return err
		}
		c := contents{disk: disk{files: map[string]bool{}}}
		c.findFiles(fs, names)
		return c.commit(fs, head{Stream: best.Stream, Self: self, Fetched: true, Book: best.Book}, nil, nil, nil)
	}, nil
}

// fullestClosed returns that log, with the highest term of any. It reports whether there is one, and all are of one lineage.
func fullestClosed(all []Closed) (best head, sound bool) {
	all = slices.DeleteFunc(all, func(c Closed) bool { return c.Head == nil })
	var term uint64
	for _, c := range all {
		h := *c.Head
		if !h.Book.valid() || h.Version > headVersion {
			return best, false
		}
		h.Book.Pages = slices.Clone(h.Book.Pages)
		h.Book.open(0, nil)
		if best.Stream != "" && (h.Stream != best.Stream || h.Book.position().foreign(best.Book.position())) {
			return best, false
		}
		if term = max(term, h.Book.Term); best.Stream == "" || h.Book.isFuller(&best.Book) {
			best = h
		}
	}
	best.Book.Term = term
	return best, len(all) > 0
}

func (b *book) isFuller(than *book) bool {
	order := b.position().compare(than.position())
	return order > 0 || order == 0 && b.at > than.at
}

// isShown reports whether this member is one of some, all the rest have answered, and most have the disks that they had.
func isShown(members []string, self string, others map[string]Closed) bool {
	originals := 0
	for _, address := range members {
		other, answered := others[address]
		if !answered && address != self {
			return false
		} else if other.Original {
			originals++
		}
	}
	return slices.Contains(members, self) && len(members)-originals < majority(members)
}
