package ledger

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"

	"layermesh/internal/ledger/store"
)

// A log that is closed at every member is on no disk that has been rebuilt since, and would be in doubt once most had been.
// So such a disk catches up while it is closed, by the same rule as at a start: it hears from every member, and takes the fullest log.

// Closed is a member's disk of a log that it is not running. Its zero value is a blank one.
type Closed struct {
	Head     *head  `json:",omitzero"`
	Original bool   // as in [Remains]
	Backlog  []slip `json:",omitempty"`
}

// PeekClosed returns a folder's. One that is missing or damaged is blank.
func PeekClosed(fs store.FS) Closed {
	c, err := peekContents(fs)
	if err != nil {
		return Closed{}
	}
	closed := Closed{Head: &c.head, Original: c.original}
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		if s, err := readSlip(fs, numberOf(name)); err == nil && s.Record.file() == name {
			closed.Backlog = append(closed.Backlog, s)
		}
	}
	return closed
}

// IsUsed reports whether one from [PeekClosed] has had a segment or a match.
func (c Closed) IsUsed() bool {
	best, sound := fullestClosed([]Closed{c})
	return sound && (best.Book.tip().Last.Seq > 0 || best.Book.tip().Programme.Count > 0)
}

// ReadVideo returns one of a folder's, by the name that [CatchUpClosed] asks for.
func ReadVideo(fs store.FS, name string) ([]byte, error) {
	if !strings.HasSuffix(name, videoSuffix) || strings.ContainsAny(name, `/\`) {
		return nil, os.ErrNotExist
	}
	return fs.Read(name)
}

// A VideoFetcher calls [ReadVideo] at another member. Its error is [os.ErrNotExist] if that has none that it can read.
type VideoFetcher func(member, name string) ([]byte, error)

// ErrNotEnough says that the disks which were shown do not prove what a log has.
var ErrNotEnough = errors.New("some members have not answered, or most of their disks are blank or copies")

// CatchUpClosed returns a job that gives a folder which is blank or a copy the fullest log, and the video that any member has of it.
// The archives may lack that. The others' disks go by their addresses.
func CatchUpClosed(self string, own Closed, others map[string]Closed, fetch VideoFetcher) (func(store.FS) error, error) {
	best, sound := fullestClosed(append(slices.Collect(maps.Values(others)), own))
	if !sound || !isShown(best.Book.now.Members, self, others) || !isShown(best.Book.tip().Members, self, others) {
		return nil, ErrNotEnough
	}
	best.Book.Vote = raftID(self)
	return func(fs store.FS) error {
		if err := copyVideos(fs, &best.Book, others, fetch); err != nil {
			return err
		}
		names, err := fs.List()
		if err != nil {
			return err
		}
		c := contents{disk: disk{files: map[string]bool{}}}
		c.findFiles(fs, names)
		return c.commit(fs, head{Stream: best.Stream, Self: self, Fetched: true, Book: best.Book}, nil, nil, nil)
	}, nil
}

// copyVideos saves those that a book names, and the others' backlogs.
func copyVideos(fs store.FS, b *book, others map[string]Closed, fetch VideoFetcher) error {
	members := slices.Sorted(maps.Keys(others))
	for _, r := range slices.Concat(b.Base.Recent, b.wanted()) {
		if _, err := copyVideo(fs, r, members, fetch); err != nil {
			return err
		}
	}
	for _, member := range members {
		for _, s := range others[member].Backlog {
			has, err := copyVideo(fs, s.Record, members, fetch)
			if _, lacksSlip := readSlip(fs, s.Record.Seq); has && lacksSlip != nil {
				err = saveCopy(fs, slipFile(s.Record.Seq), seal(s))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// copyVideo reports whether the folder now has a sound one. It is no error if every member says that it has none.
func copyVideo(fs store.FS, r record, members []string, fetch VideoFetcher) (has bool, failure error) {
	if video, err := fs.Read(r.file()); err == nil && r.sum(video) == r.Sum {
		return true, nil
	}
	for _, member := range members {
		if video, err := fetch(member, r.file()); err == nil && r.sum(video) == r.Sum {
			err = saveCopy(fs, r.file(), video)
			return err == nil, err
		} else if !errors.Is(err, os.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
	}
	return false, failure
}

// saveCopy needs no draft, since a file that was cut short is fetched again. The head's save makes its name last.
func saveCopy(fs store.FS, name string, data []byte) error {
	if _, err := fs.MakeRoom(int64(len(data)) + jobSlack); err != nil {
		return err
	}
	finish, err := store.Draft(fs, name, data)
	if err != nil {
		return err
	}
	return finish()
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
