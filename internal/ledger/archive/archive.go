package archive

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

const (
	// A file takes a whole number of blocks, of usually this size.
	blockLen = 4096
	// draftFile is the name that a segment has until it is whole.
	draftFile = "unfinished"
)

// ErrNoRoom says that a segment was not kept, since that would have left the live broadcast too little space.
var ErrNoRoom = errors.New("there is no room for the archive")

// Config says where an archive is, and how large it may be. Sizes are in bytes.
type Config struct {
	Root    string
	Stream  stream.Identity
	Limit   int64 // for this broadcast and all earlier ones together
	Reserve int64 // is kept free on the disk, whatever else fills it

	Free func(dir string) (float64, error) // [store.Free], if nil
}

// Archive is a [Folder] that is being added to. Only one goroutine may change it, and any may read it.
type Archive struct {
	Folder
	cfg Config

	mu      sync.Mutex
	shelves []*shelf // oldest first, so this broadcast's is the last
	own     *shelf
	used    int64
	dropped uint32 // the last of its own that was deleted for want of room
}

type shelf struct {
	Folder
	held    Spans
	written time.Time
}

// Open finds what an archive holds. That takes a moment for each segment.
func Open(cfg Config) (*Archive, error) {
	if cfg.Free == nil {
		cfg.Free = store.Free
	}
	a := &Archive{Folder: FolderOf(cfg.Root, cfg.Stream), cfg: cfg}
	if err := store.MakeDir(a.Path); err != nil {
		return nil, err
	}
	folders, err := Folders(cfg.Root)
	for _, f := range folders {
		s := &shelf{Folder: f}
		err = cmp.Or(err, f.walk(All, func(seq uint32, file os.DirEntry) {
			if info, err := file.Info(); err == nil {
				s.held.Add(seq)
				s.written, a.used = info.ModTime(), a.used+blocks(info.Size())
			}
		}))
		if f.Path == a.Path {
			a.own = s
		} else {
			a.shelves = append(a.shelves, s)
		}
	}
	slices.SortFunc(a.shelves, func(s, t *shelf) int { return s.written.Compare(t.written) })
	a.own = cmp.Or(a.own, &shelf{Folder: a.Folder})
	a.shelves = append(a.shelves, a.own)
	return a, err
}

func blocks(size int64) int64 { return (size + blockLen - 1) / blockLen * blockLen }

// Held implements [Source], without reading the disk.
func (a *Archive) Held(_ context.Context, within Span) (Spans, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.own.held.Within(within), nil
}

// Status is how an archive is faring.
type Status struct {
	Segments int   // of this broadcast
	Bytes    int64 // of all broadcasts
	Problem  error // why new segments are not being kept
}

// Status never waits for the disk.
func (a *Archive) Status() Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Status{Segments: a.own.held.Len(), Bytes: a.used}
}

// lacks returns those of some segments that are worth copying.
func (a *Archive) lacks(offered Spans) Spans {
	a.mu.Lock()
	defer a.mu.Unlock()
	return offered.Within(Span{a.dropped + 1, All.Last}).Without(a.own.held)
}

// Put keeps a segment that has been checked, and deletes the oldest if that is needed to make room. After a crash or a power cut it is whole or absent.
func (a *Archive) Put(seg stream.Segment) error {
	if len(a.lacks(Spans{{seg.Seq, seg.Seq}})) == 0 {
		return nil
	}
	data := encode(seg)
	size := blocks(int64(len(data)))
	err := a.makeRoom(size, seg.Seq)
	if errors.Is(err, errOldest) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.dropped = seg.Seq
		return nil
	} else if err == nil {
		err = a.write(seg.Seq, data)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.own.held.Add(seg.Seq)
		a.used += size
	}
	return err
}

// write does not sync the name. If a power cut takes that, the ledger still has the segment.
func (a *Archive) write(seq uint32, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(a.file(seq)), 0o700); err != nil {
		return err
	}
	draft := filepath.Join(a.Path, draftFile)
	finish, err := store.Draft(store.Peek(a.Path), draftFile, data)
	if err == nil {
		err = finish()
	}
	if err != nil {
		os.Remove(draft) // or else the next write replaces it
		return err
	}
	return os.Rename(draft, a.file(seq))
}

// makeRoom deletes the oldest segments until so many more bytes would be within the limit, and leave the reserve.
// It deletes none that is newer than the segment that they are for.
func (a *Archive) makeRoom(size int64, seq uint32) error {
	free, err := a.cfg.Free(a.cfg.Root)
	if errors.Is(err, os.ErrNotExist) { // the operator has deleted it
		if err = store.MakeDir(a.Path); err == nil {
			free, err = a.cfg.Free(a.cfg.Root)
		}
	}
	if err != nil {
		return err
	}
	most := min(a.cfg.Limit, a.used+int64(free)-a.cfg.Reserve) - size
	for _, s := range a.shelves {
		for a.used > most && len(s.held) > 0 {
			if s == a.own && s.held[0].First > seq {
				return errOldest
			} else if err := a.dropOldest(s); err != nil {
				return err
			}
		}
	}
	if a.used > most {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.dropped = 0 // so that whatever can still be had is copied again, once there is room
		return ErrNoRoom
	}
	return nil
}

var (
	errOldest  = errors.New("the archive is full of newer segments")
	errChanged = errors.New("somebody else has deleted from the archive, so its size is unknown")
)

func (a *Archive) dropOldest(s *shelf) error {
	seq := s.held[0].First
	info, err := os.Stat(s.file(seq))
	if errors.Is(err, os.ErrNotExist) {
		return errChanged
	} else if err = cmp.Or(err, os.Remove(s.file(seq))); err != nil {
		return err
	}
	os.Remove(filepath.Dir(s.file(seq))) // which fails until it is empty
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.held[0].First++; seq == s.held[0].Last {
		s.held = s.held[1:]
	}
	if a.used -= blocks(info.Size()); s == a.own {
		a.dropped = seq
	}
	return nil
}
