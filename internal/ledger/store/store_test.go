package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

// Package publish tests the store's promises under faults, where they matter.

func TestKeepsTheNewestOnBothKindsOfDisk(t *testing.T) {
	dir, err := OpenDir(filepath.Join(t.TempDir(), "new", "folder"))
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	for _, fs := range []FS{dir, &Mem{}} {
		for seq := uint32(1); seq <= 12; seq++ {
			s, err := Open(fs, "final", 3)
			if err != nil {
				t.Fatal(err)
			}
			if s.Last().Seq != seq-1 || s.Append(seq-1, 0, "again", nil) == nil {
				t.Fatalf("after segment %d, the last is %d", seq-1, s.Last().Seq)
			}
			if err := s.Append(seq, time.Duration(seq)*time.Second, fmt.Sprint("id", seq), [][]byte{{byte(seq)}, nil}); err != nil {
				t.Fatal(err)
			}
		}
		s, _ := Open(fs, "final", 3)
		e, _ := s.Find("id10")
		if layers, err := s.Read(e); err != nil || e.Due != 10*time.Second || fmt.Sprint(layers) != "[[10] []]" || len(s.Entries()) != 3 {
			t.Errorf("%T: read %v, %v, from %d entries", fs, layers, err, len(s.Entries()))
		}
	}
}

func TestTwoOriginsCannotShareAFolder(t *testing.T) {
	path := t.TempDir()
	first, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := OpenDir(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("got %v", err)
	}
	first.Close()
	second, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
}

func FuzzFile(f *testing.F) {
	f.Add(Entry{1, time.Second, digest(), digest()}.name(), bytes.Join(encode([][]byte{{1, 2}, {3}}), nil))
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		parseName(name)
		if layers, ok := decode(data); ok && !bytes.Equal(bytes.Join(encode(layers), nil), data) {
			t.Fatal("decoding lost something")
		}
	})
}

func TestARecordWithAnyBitChangedKnowsNothing(t *testing.T) {
	disk := &Mem{}
	s, _ := Open(disk, "final", 2)
	want := Record{Mark: stream.Mark{Seq: 8, Due: time.Hour}, Began: time.Minute, Whole: true}
	s.Note(want)
	data, _ := disk.Read(recordFile)
	if got := readRecord(disk, recordFile, data); got != want {
		t.Fatalf("read %+v", got)
	}
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got := readRecord(disk, recordFile, damaged); got != (Record{}) {
			t.Fatalf("%q was read as %+v", damaged, got)
		}
	}
}

func TestEverySyncThatIsMadeTogetherIsHeard(t *testing.T) {
	for _, fs := range []FS{&Dir{}, &Mem{}} {
		for bad := range 3 {
			syncs := slices.Repeat([]func() error{func() error { return nil }}, 3)
			syncs[bad] = func() error { time.Sleep(time.Millisecond); return ErrIO }
			if err := fs.Together(syncs...); !errors.Is(err, ErrIO) {
				t.Errorf("%T: sync %d failed, and it said %v", fs, bad, err)
			}
		}
	}
}

func TestADraftIsNamedOnlyByItsOwnerAndIfAWholeRecordTellsOfIt(t *testing.T) {
	for _, c := range []struct {
		noted              uint32
		whole, held, named bool
	}{{2, true, false, true}, {2, false, false, false}, {1, true, false, false}, {3, true, false, false}, {2, true, true, false}} {
		dir, err := OpenDir(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		s, _ := Open(dir, "final", 2)
		if c.held {
			s.Append(2, time.Second, "other", nil)
		}
		name := Entry{2, time.Second, digest(), digest()}.name()
		if err := errors.Join(WriteFile(dir, name+draftSuffix), s.Note(Record{Mark: stream.Mark{Seq: c.noted}, Whole: c.whole})); err != nil {
			t.Fatal(err)
		}
		for _, fs := range []*Dir{Peek(dir.path), dir} {
			_, err := Open(fs, "final", 2)
			if names, _ := dir.List(); err != nil || slices.Contains(names, name) != (c.named && fs == dir) {
				t.Errorf("%+v: the folder has %v: %v", c, names, err)
			}
		}
	}
}
