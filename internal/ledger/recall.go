package ledger

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"os"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// peekTries allows for a running origin, which renames its marker at each save.
const peekTries = 4

// History is what a ledger had committed at one moment. It never changes, so any goroutine may use it.
type History struct {
	Format    stream.Format
	Last      stream.Mark
	At        mesh.Time // of the last entry
	Programme programme.Programme
	Doubt     bool   // numbers after Last may have been used
	Jumped    uint32 // the first number after the last jump, or 0
	Shared    bool   // the broadcast has had more than one member

	cfg Config
	id  stream.Identity // if that has no key
	// A segment that has just left the recent ones has no slip until the next save, but the book's base still tells of it.
	now, base state
}

// History returns it as it is now.
func (l *Ledger) History() History { return historyOf(l.cfg, l.member.book.now, l.member.book.Base) }

func historyOf(cfg Config, s, base state) History {
	return History{s.Format, s.Last, s.At, s.Programme, s.Doubt, s.Jumped, len(s.Members) > 1 || len(s.Former) > 0, cfg, stream.Identity{}, s, base}
}

func (h History) find(seq uint32) (_ slip, recent bool) {
	for _, s := range []*state{&h.now, &h.base} {
		if i, held := s.find(seq); held {
			return slip{s.Recent[i], s.Format}, true
		}
	}
	return slip{}, false
}

// Remains is what a ledger's folder says of its bulletins.
type Remains struct {
	Doubts   uint32 // as in [Status]
	Original bool   // the folder is not seen to be a copy
	Fetched  bool   // it was taken from other members while it was closed, so this one has yet to see what it says

	tip state
}

// Bulletin returns the last on a topic. It need not have been committed, since no disk need know of that when a change is confirmed.
func (r Remains) Bulletin(topic stream.Topic) Bulletin { return r.tip.bulletin(topic) }

// PeekRemains returns those of a folder that no ledger is using, whatever its broadcast and its key.
func PeekRemains(fs store.FS) (Remains, error) {
	c, err := peekContents(fs)
	if c == nil {
		return Remains{}, err
	}
	c.Book.open(0, nil)
	tip := c.Book.tip()
	return Remains{tip.Doubts, c.original, c.Fetched, tip}, err
}

// peekContents returns nil unless the folder has a head that is sound. Its book is not opened.
func peekContents(fs store.FS) (*contents, error) {
	data, err := fs.Read(HeadFile)
	if err != nil {
		return nil, err
	}
	c := &contents{disk: disk{files: map[string]bool{}}}
	if intact, err := unseal(data, &c.head); !intact || err != nil || !c.Book.valid() {
		return nil, fmt.Errorf("the file %q is damaged", HeadFile)
	}
	names, err := fs.List()
	c.findFiles(fs, names)
	return c, err
}

// PeekHistory returns that of a folder, which may be a running origin's. Without the broadcast's key, only segments whose manifests were saved can be read.
func PeekHistory(fs store.FS, id stream.Identity, key ed25519.PrivateKey) (History, error) {
	var c contents
	for try := 0; try < peekTries && !c.original; try++ {
		names, _ := fs.List() // the head tells of that too
		c = contents{disk: disk{files: map[string]bool{}}}
		if err := c.readHead(fs, id); err == errForeign {
			return History{}, os.ErrNotExist
		} else if err != nil || c.damage != nil {
			return History{}, cmp.Or(err, c.damage)
		}
		c.findFiles(fs, names)
	}
	c.Book.open(math.MaxInt, nil)
	s := c.Book.now
	if tip := c.Book.tip(); len(s.Members) == 1 && len(tip.Members) == 1 {
		s = tip // whatever is on the only disk is committed
	}
	if len(s.Members) == 1 && !c.original {
		s.suspect()
	}
	if key != nil && !id.Key.Equal(key.Public()) {
		key = nil
	}
	history := historyOf(Config{Key: key, Name: id.Name}, s, c.Book.Base)
	history.id = id
	return history, nil
}

// Held returns, in order, the segments whose video is in the ledger's folder. A member that was away lacks some.
func (h History) Held(fs store.FS) (numbers []uint32, _ error) {
	names, err := fs.List()
	for _, name := range names {
		if s, recent := h.find(numberOf(name)); recent && s.Record.file() == name || hasSlip(names, name) {
			numbers = append(numbers, numberOf(name))
		}
	}
	return numbers, err
}

// Read signs a segment again, from the ledger's folder, with the same bytes as before. The error is
// [os.ErrNotExist] if its video has gone since, or if this member was away and never had it.
func (h History) Read(fs store.FS, seq uint32) (_ stream.Segment, err error) {
	s, recent := h.find(seq)
	if !recent {
		if s, err = readSlip(fs, seq); err != nil {
			return stream.Segment{}, err
		}
	}
	r := s.Record
	video, err := fs.Read(r.file())
	if err != nil {
		return stream.Segment{}, err
	}
	if _, whole := cut(video, r.Sizes); !whole || r.sum(video) != r.Sum {
		return stream.Segment{}, fmt.Errorf("segment %d is damaged, or is still being saved", seq)
	}
	if h.cfg.Key == nil {
		return readSigned(fs, h.id, r, video)
	}
	return s.sign(h.cfg, video)
}
