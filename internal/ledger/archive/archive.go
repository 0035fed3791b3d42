package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// saveEvery is how often a catalogue is saved while only the broadcast's place in it changes.
const saveEvery = time.Minute

// ErrNoRoom says that a segment was not kept, since that would have left the disk too little space.
var ErrNoRoom = errors.New("there is no room for the archive")

// addsNothing is the [Stock.Limit] of an archive that keeps whatever it has, and takes no more.
const addsNothing = math.MaxInt64

// Config says where an archive is, and how large it may be. Sizes are in bytes.
type Config struct {
	Root    string
	Current Label
	Limit   int64 // for all broadcasts together; nothing else deletes video, and with 0 none is added or deleted
	Spare   int64 // nothing is added that would leave less of the disk free
	Low     int64 // with less free than this, the operator is warned

	Free func(dir string) (float64, error) // [store.Free], if nil
}

// Archive is the recordings of all the broadcasts in one folder. It is a [Source], and is safe for concurrent use.
type Archive struct {
	cfg     Config
	writing sync.Mutex // is held while the disk is changed

	mu      sync.Mutex // is never held while the disk is waited for
	shelves map[Label]*shelf
	used    int64
	scanned bool  // the shelves are as the disk is
	unread  error // why an earlier broadcast's folder could not all be listed
	low     bool  // the disk had less free than [Config.Low]
	trimmed bool  // the limit has taken something since
}

// shelf is what is known of one broadcast's folder.
type shelf struct {
	Folder
	catalogue, saved Catalogue
	savedAt          time.Time

	files   Spans
	sound   Spans // of those, the ones that have been found to be as they were signed
	damaged Spans // and the ones that have been found not to be
	dropped Spans // segments that the limit leaves no room for
}

// New returns an archive that has yet to look at its disk.
func New(cfg Config) *Archive {
	if cfg.Free == nil {
		cfg.Free = store.Free
	}
	return &Archive{cfg: cfg, shelves: map[Label]*shelf{}}
}

func (a *Archive) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// shelf returns a broadcast's, which it makes if need be. It needs the lock.
func (a *Archive) shelf(label Label) *shelf {
	if a.shelves[label] == nil {
		a.shelves[label] = &shelf{Folder: FolderOf(a.cfg.Root, label)}
	}
	return a.shelves[label]
}

// scan finds what the disk holds, unless that is known. It takes a moment for each segment.
func (a *Archive) scan() error {
	scanned := false
	if a.locked(func() { scanned = a.scanned }); scanned {
		return nil
	}
	labels, err := Labels(a.cfg.Root)
	shelves, used := map[Label]*shelf{}, int64(0)
	var unread error
	for _, label := range labels {
		s := &shelf{Folder: FolderOf(a.cfg.Root, label)}
		failed := s.walk(func(seq uint32, file os.DirEntry) {
			if info, err := file.Info(); err == nil {
				s.files.Add(seq)
				used += blocks(info.Size())
			}
		})
		if unread = cmp.Or(unread, failed); label == a.cfg.Current {
			err = cmp.Or(err, failed)
		}
		s.removeDrafts()
		s.catalogue = s.readCatalogue(s.files)
		shelves[label] = s
	}
	if err != nil {
		return err
	}
	a.locked(func() {
		before := a.shelves
		a.shelves, a.used, a.scanned, a.trimmed, a.unread = shelves, used, true, false, unread
		if own := before[a.cfg.Current]; own != nil {
			a.shelf(a.cfg.Current).catalogue = a.shelf(a.cfg.Current).catalogue.Merge(own.catalogue)
		}
	})
	return nil
}

// Learn takes in a source's catalogues, and keeps to the limit.
// It must be called before any segment that they tell of is put, so that the disk has no match's segments without its title.
func (a *Archive) Learn(known Inventory) error { return a.learn(known, saveEvery) }

func (a *Archive) learn(known Inventory, saveAfter time.Duration) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	if labels, err := Labels(a.cfg.Root); err == nil {
		a.locked(func() {
			for label, s := range a.shelves {
				a.scanned = a.scanned && (len(s.files) == 0 && s.savedAt.IsZero() || slices.Contains(labels, label)) // or the operator has deleted it
			}
		})
	}
	if err := a.scan(); err != nil {
		return err
	}
	free, unknown := a.cfg.Free(a.cfg.Root)
	a.locked(func() { a.low = unknown == nil && a.cfg.Limit > 0 && int64(free) < a.cfg.Low })
	var errs error
	for label, stock := range known {
		if stock.At == 0 {
			continue
		}
		var s *shelf
		a.locked(func() {
			s = a.shelf(label)
			s.catalogue = s.catalogue.Merge(stock.Catalogue)
		})
		c := s.catalogue
		if c.Last.Seq == 0 || c.sameMatches(s.saved) && (c.Last == s.saved.Last || time.Since(s.savedAt) < saveAfter) {
			continue
		} else if err := s.writeCatalogue(c); err != nil {
			errs = cmp.Or(errs, err)
			continue
		}
		s.saved, s.savedAt = c, time.Now()
	}
	return cmp.Or(errs, a.trim())
}

// List implements [Source]. Once the archive knows its disk, that is not read again.
func (a *Archive) List(ctx context.Context) (Inventory, error) {
	if all, scanned := a.known(); scanned {
		return all, nil
	}
	all, err := Disk(a.cfg.Root).List(ctx)
	for label, stock := range all {
		all[label] = a.keeping(stock)
	}
	return all, err
}

// keeping returns a stock that says how long this archive keeps it.
func (a *Archive) keeping(s Stock) Stock {
	s.Lasting, s.Limit = a.cfg.Limit > 0 || len(s.Held) > 0, cmp.Or(a.cfg.Limit, addsNothing)
	return s
}

func (a *Archive) known() (all Inventory, scanned bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all = Inventory{}
	for label, s := range a.shelves {
		all[label] = a.keeping(Stock{Catalogue: s.catalogue, Held: s.files.Without(s.damaged), Dropped: s.dropped})
	}
	return all, a.scanned
}

// Read implements [Source].
func (a *Archive) Read(_ context.Context, label Label, seq uint32) (stream.Segment, error) {
	listed := a.lists(label, seq)
	seg, err := FolderOf(a.cfg.Root, label).Read(seq)
	a.mu.Lock()
	defer a.mu.Unlock()
	switch s := a.shelves[label]; {
	case !listed || s == nil || !s.files.Has(seq):
	case errors.Is(err, os.ErrNotExist):
		a.scanned = false // somebody else has deleted it
	default:
		s.judge(seq, err == nil)
	}
	return seg, err
}

func (a *Archive) lists(label Label, seq uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.shelves[label] != nil && a.shelves[label].files.Has(seq)
}

func (s *shelf) judge(seq uint32, sound bool) {
	if sound {
		s.sound.Add(seq)
		s.damaged.Remove(seq)
	} else {
		s.sound.Remove(seq)
		s.damaged.Add(seq)
	}
}

// Owed reports whether the ledger must keep a segment of the current broadcast, since the archive wants it and has no copy that is known to be sound.
func (a *Archive) Owed(seq uint32) bool { return a.OwedOf(a.cfg.Current, seq) }

// OwedOf is [Archive.Owed] for any broadcast.
func (a *Archive) OwedOf(label Label, seq uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.shelves[label]
	return !a.scanned || s == nil || !s.sound.Has(seq) && !s.dropped.Has(seq)
}

// lot is some of one broadcast's segments.
type lot struct {
	label Label
	Spans
}

// wants returns those of a source's segments that are worth copying, the most valuable first. One whose file has yet to be checked waits for that.
func (a *Archive) wants(offered Inventory) (lots []lot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cfg.Limit == 0 {
		return nil
	}
	for label := range offered {
		a.shelf(label)
	}
	for _, rank := range slices.Backward(a.ranks()) {
		s := a.shelves[rank.label]
		have := s.files.Without(s.damaged)
		if wanted := offered[rank.label].Held.Among(rank.Spans).Without(have).Without(s.dropped); len(wanted) > 0 {
			lots = append(lots, lot{rank.label, wanted})
		}
	}
	return lots
}

// Put keeps segments that have been checked, in place of any copies, and then keeps to the limit. Once it returns nil, they outlast a power cut.
func (a *Archive) Put(label Label, segments ...stream.Segment) error {
	return a.put(label, segments, a.cfg.Spare)
}

func (a *Archive) put(label Label, segments []stream.Segment, spare int64) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	if err := a.scan(); err != nil {
		return err
	} else if len(segments) == 0 {
		return nil
	}
	var s *shelf
	a.locked(func() { s = a.shelf(label) })
	f, records, growth := s.Folder, map[uint32][]byte{}, int64(0)
	for _, seg := range segments {
		records[seg.Seq] = encode(seg)
		if growth += blocks(int64(len(records[seg.Seq]))); s.files.Has(seg.Seq) {
			growth -= f.size(seg.Seq)
		}
	}
	if err := cmp.Or(store.MakeDir(f.Path), a.roomFor(growth, spare)); err != nil {
		return err
	} else if err := f.write(records); err != nil {
		return err
	}
	a.locked(func() {
		for _, seg := range segments {
			s.files.Add(seg.Seq)
			s.judge(seg.Seq, true)
			s.catalogue = s.catalogue.filing(seg.Manifest)
		}
		a.used += growth
	})
	return a.trim()
}

func (a *Archive) roomFor(growth, spare int64) error {
	free, err := a.cfg.Free(a.cfg.Root)
	if err == nil && growth > 0 && int64(free)-growth < spare {
		return fmt.Errorf("%w: its disk has %.0f MB free, and must be left %d", ErrNoRoom, free/1e6, spare/1e6)
	}
	return err
}
