// Package store keeps a broadcast's latest segments on disk, so that they and
// their numbers outlast a crash or a power cut.
//
// Each segment is one file, which gets its name only once it is whole and
// synced. So a file with a name may have been announced, whatever has happened
// to its bytes since, and a file without one never was.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"layermesh/internal/core/mesh"
)

// ErrDamaged says that a file no longer holds the bytes that were saved.
var ErrDamaged = errors.New("damaged")

// labelPrefix starts the name of the file that says whose folder this is. The
// name ends in the label's digest; the contents are only for people.
const labelPrefix = "broadcast-"

// sinceRecords ends a label on the disk, so that release 0.1 refuses the folder. It would save segments and leave the record as it was.
const sinceRecords = ", for release 0.2 or later"

// draftSuffix ends the name of a new segment's file until that is whole and synced. So one that the record tells of can be found.
const draftSuffix = ".draft"

// Store is one broadcast's folder. It is not safe for concurrent use.
type Store struct {
	fs      FS
	label   string
	keep    int
	claimed bool
	entries []Entry  // oldest first
	litter  []string // files that a save which failed may have left
	record  Record
	unnoted bool // a failed Note may have left another
}

// Open reads a folder's index. The label describes the broadcast, and a folder
// claimed under another is refused. The newest keep segments are kept.
func Open(fs FS, label string, keep int) (*Store, error) {
	// A process killed just after a rename leaves a name that a power cut could
	// still take away. Nothing may be announced on the strength of that.
	if err := fs.Sync(); err != nil {
		return nil, err
	}
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	// Room is made before each write, and must never cost the newest segment.
	s := &Store{fs: fs, label: label, keep: max(keep, 2)}
	var record []byte
	for _, name := range names {
		e, isSegment := parseName(name)
		switch {
		case isSegment && len(s.entries) > 0 && e.Seq == s.Last().Seq:
			return nil, fmt.Errorf("the folder has two segments numbered %d, so it is a mix of two disks", e.Seq)
		case isSegment:
			s.entries = append(s.entries, e)
		case strings.HasSuffix(name, ".seg"+draftSuffix):
			s.litter = append(s.litter, name)
		case name == recordFile:
			if record, err = fs.Read(name); err != nil {
				return nil, err
			}
		case name == s.labelFile():
			s.claimed = true
		case strings.HasPrefix(name, labelPrefix) && name != labelPrefix+digest([]byte(label)): // which an earlier release left
			was, _ := fs.Read(name) // the refusal stands even if it can't be explained
			return nil, fmt.Errorf("the folder holds %.200q, not %q", strings.TrimSuffix(string(was), sinceRecords), label)
		}
	}
	next, err := replaceOutdated(fs, record)
	if err != nil {
		return nil, err
	}
	s.record = cmp.Or(next, readRecord(fs, recordFile, record), readOlder(fs, record, s.Last()))
	if err := s.resume(); err != nil {
		return nil, err
	}
	return s, nil
}

// resume ends an Advance of whose two new names a power cut has kept only the record's.
func (s *Store) resume() error {
	for _, name := range s.litter {
		e, ok := parseName(strings.TrimSuffix(name, draftSuffix))
		if ok && s.record.Whole && e.Seq == s.record.Seq && e.Seq > s.Last().Seq {
			s.entries = append(s.entries, e)
			return cmp.Or(s.fs.Rename(name, e.name()), s.fs.Sync())
		}
	}
	return nil
}

func (s *Store) labelFile() string { return labelPrefix + digest([]byte(s.label+sinceRecords)) }

// Claim marks the folder as this broadcast's. Append does so too.
func (s *Store) Claim() error {
	if s.claimed {
		return nil
	}
	err := WriteFile(s.fs, s.labelFile(), []byte(s.label+sinceRecords))
	s.claimed = err == nil
	return err
}

// Entries returns the saved segments, oldest first, lent until the next Append.
func (s *Store) Entries() []Entry { return s.entries }

// Last returns the newest entry, or the zero Entry.
func (s *Store) Last() Entry {
	if len(s.entries) == 0 {
		return Entry{}
	}
	return s.entries[len(s.entries)-1]
}

// At returns the entry that has a number.
func (s *Store) At(seq uint32) (Entry, bool) {
	if i := slices.IndexFunc(s.entries, func(e Entry) bool { return e.Seq == seq }); i >= 0 {
		return s.entries[i], true
	}
	return Entry{}, false
}

// Unbroken reports whether the folder has every number from this one to its newest.
func (s *Store) Unbroken(from uint32) bool {
	i := len(s.entries) - 1 - int(int64(s.Last().Seq)-int64(from))
	return i >= 0 && i < len(s.entries) && s.entries[i].Seq == from
}

// Find returns the entry that was appended under an encoder's id.
func (s *Store) Find(id string) (Entry, bool) {
	want := digest([]byte(id))
	if i := slices.IndexFunc(s.entries, func(e Entry) bool { return e.id == want }); i >= 0 {
		return s.entries[i], true
	}
	return Entry{}, false
}

func (s *Store) sum(e Entry, layers [][]byte) string {
	head := fmt.Appendf(nil, "%q %d %d\n", s.label, e.Seq, e.Due.Milliseconds())
	return digest(append([][]byte{head}, encode(layers)...)...)
}

// Holds reports whether the entry was made from exactly these layers.
func (s *Store) Holds(e Entry, layers [][]byte) bool { return s.sum(e, layers) == e.sum }

// Read returns an entry's layers, or an error if they are not as saved.
func (s *Store) Read(e Entry) ([][]byte, error) {
	data, err := s.fs.Read(e.name())
	if err != nil {
		return nil, err
	}
	layers, ok := decode(data)
	if !ok || !s.Holds(e, layers) {
		return nil, fmt.Errorf("segment %d is %w", e.Seq, ErrDamaged)
	}
	return layers, nil
}

// Repair rewrites an entry's file, if it is damaged, from layers that it Holds.
func (s *Store) Repair(e Entry, layers [][]byte) error {
	if _, err := s.Read(e); err == nil {
		return nil
	}
	return WriteFile(s.fs, e.name(), encode(layers)...)
}

// Fits reports whether a place is free, and is due in the order of its number.
func (s *Store) Fits(seq uint32, due mesh.Time) bool {
	return !slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Seq == seq || e.Seq > seq && e.Due <= due || e.Seq < seq && e.Due >= due })
}

// Append saves a segment under a number that is free. If it fails, the
// number is still free, and it is safe to try again.
func (s *Store) Append(seq uint32, due mesh.Time, id string, layers [][]byte) error {
	return s.save(Entry{Seq: seq, Due: due}, id, layers, s.record)
}

// Advance is Append for a segment that goes further than any, and so comes with a record that has its place.
// If it fails, the old record must be noted again before anything else is saved.
func (s *Store) Advance(r Record, id string, layers [][]byte) error {
	return s.save(Entry{Seq: r.Seq, Due: r.Due}, id, layers, r)
}

// save waits for the disk only twice. First both files are made to last, and the draft's name,
// and that the litter has gone. Only then do they get their own names, so a disk that is full uses no number.
func (s *Store) save(e Entry, id string, layers [][]byte, r Record) error {
	if _, held := s.At(e.Seq); held || e.Seq == 0 {
		return fmt.Errorf("the number %d is not free", e.Seq)
	}
	if err := s.tidy(); err != nil {
		return err
	}
	e.id = digest([]byte(id))
	e.sum = s.sum(e, layers)
	name, first, advances := e.name(), scratch, r != s.record
	if advances {
		first = name + draftSuffix
	}
	s.litter = []string{first}
	segment, err := draft(s.fs, first, func() [][]byte { return encode(layers) })
	if err != nil {
		return err
	}
	syncs := []func() error{segment.finish, s.fs.Sync}
	if advances {
		record, err := draft(s.fs, scratch, s.text(r))
		if err != nil {
			segment.Close()
			return err
		}
		syncs = append(syncs, record.finish)
	}
	if err := s.fs.Together(syncs...); err != nil {
		return err
	}

	s.litter = append(s.litter, name)
	if err = s.fs.Rename(first, name); err == nil && advances {
		err = s.fs.Rename(scratch, recordFile)
	}
	if err == nil {
		err = s.fs.Sync()
	}
	if err != nil && advances {
		// Nobody may ask again before a restart, which would count the number as used. If the new record
		// cannot be taken back, it must still find the segment, so that is made a draft again and not removed.
		s.unnoted = true
		_, _ = s.fs.Rename(name, first), s.Note(s.record)
	}
	if err != nil {
		return err
	}
	s.litter, s.record, s.entries = nil, r, append(s.entries, e)
	slices.SortFunc(s.entries, func(a, b Entry) int { return cmp.Compare(a.Seq, b.Seq) })
	return nil
}

// tidy makes the folder ready for one more segment.
func (s *Store) tidy() error {
	for _, name := range s.litter {
		if err := s.remove(name); err != nil {
			return err
		}
	}
	for len(s.entries) >= s.keep {
		if err := s.remove(s.entries[0].name()); err != nil {
			return err
		}
		s.entries = s.entries[1:]
	}
	return s.Claim()
}

func (s *Store) remove(name string) error {
	if err := s.fs.Remove(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
