//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

func TestOnlyTheOriginalFolderIsWhole(t *testing.T) {
	open := func(path string) *Store {
		dir, err := OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		s, err := Open(dir, "final", 2)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	for name, c := range map[string]struct {
		move  func(from, to string) error
		whole bool
	}{
		"renamed": {os.Rename, true},
		"copied":  {func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }, false},
		"linked": {func(from, to string) error {
			os.Mkdir(to, 0o700)
			return os.Link(filepath.Join(from, recordFile), filepath.Join(to, recordFile))
		}, false},
	} {
		from, to := filepath.Join(t.TempDir(), "from"), filepath.Join(t.TempDir(), "to")
		if err := open(from).Note(Record{Whole: true}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond) // a file's times are only so fine
		if err := c.move(from, to); err != nil {
			t.Fatal(err)
		}
		if got := open(to).Record().Whole; got != c.whole {
			t.Errorf("a folder that was %s: whole is %v", name, got)
		}
	}
}

func TestABackupOfHardLinksIsWholeOnlyUntilItIsOutOfDate(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	reopen := func() *Store {
		s, err := Open(dir, "final", 2)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	backup, old := filepath.Join(t.TempDir(), "backup"), Record{Mark: stream.Mark{Seq: 4}, Whole: true}
	reopen().Note(old)
	os.Link(dir.join(recordFile), backup)
	if !reopen().Record().Whole {
		t.Error("to make a backup spoils the folder")
	}
	if reopen().Note(Record{Mark: stream.Mark{Seq: 8}, Whole: true}); !reopen().Record().Whole {
		t.Error("to have made one spoils the folder")
	}
	os.Rename(backup, dir.join(recordFile))
	if got := reopen().Record(); got.Whole || got.Mark != old.Mark {
		t.Errorf("the backup says %+v", got)
	}
}

// A crash leaves the scratch file, and a backup of hard links then shares it, and may make it read-only.
func TestAFileThatABackupSharesIsNotWrittenAgain(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	backup := filepath.Join(t.TempDir(), "backup")
	if err := errors.Join(os.WriteFile(backup, []byte("left"), 0o400), os.Link(backup, dir.join(scratch)), WriteFile(dir, "next", []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if data, _ := os.ReadFile(backup); string(data) != "left" {
		t.Errorf("the backup now has %q", data)
	}
}

// diesAtRename stops where a process would that had marked the old record, and not yet replaced it.
type diesAtRename struct{ *Dir }

func (d diesAtRename) Rename(from, to string) error {
	if to == recordFile {
		old, _ := openToAppend(d.join(to))
		defer old.Close()
		outdate(old, 1)
		runtime.Goexit()
	}
	return d.Dir.Rename(from, to)
}

// backedUpAndCrashed has saved segment 1, been linked into a backup, and died in the save of segment 2.
func backedUpAndCrashed(t *testing.T) (dir *Dir, reopen func() *Store) {
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	reopen = func() *Store {
		s, err := Open(dir, "final", 4)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	s := reopen()
	s.Advance(Record{Mark: stream.Mark{Seq: 1}, Whole: true}, "a", [][]byte{{1}})
	os.Link(dir.join(recordFile), filepath.Join(t.TempDir(), "backup"))
	s.fs = diesAtRename{dir}
	var life sync.WaitGroup
	life.Go(func() { s.Advance(Record{Mark: stream.Mark{Seq: 2}, Whole: true}, "b", [][]byte{{2}}) })
	life.Wait()
	return dir, reopen
}

func TestACrashJustAfterABackupOfHardLinksLeavesTheFolderWhole(t *testing.T) {
	_, reopen := backedUpAndCrashed(t)
	for range 2 {
		if s := reopen(); !s.Record().Whole || s.Record().Seq != 2 || s.Last().Seq != 2 {
			t.Errorf("the folder says %+v, and has segment %d", s.Record(), s.Last().Seq)
		}
	}
}

func TestABackupThatCaughtARecordHalfWayIsNotWholeLater(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		dir, reopen := backedUpAndCrashed(t)
		backup, names := t.TempDir(), []string{recordFile, scratch}
		for _, name := range names {
			os.Link(dir.join(name), filepath.Join(backup, name))
		}
		if abandoned {
			WriteFile(dir, "other")
		}
		reopen().Note(Record{Mark: stream.Mark{Seq: 8}, Whole: true})
		for _, name := range names {
			os.Rename(filepath.Join(backup, name), dir.join(name))
		}
		if got := reopen().Record(); got.Whole {
			t.Errorf("abandoned: %v. The backup says %+v", abandoned, got)
		}
	}
}

// Only the origin marks a record that it replaces.
func TestARecordThatTheOperatorReplacedIsNotWholeWhenItIsLinkedBack(t *testing.T) {
	if known.Bug(t, "num-87", `the backup says`) {
		return
	}
	dir, reopen := backedUpAndCrashed(t)
	reopen()
	backup := filepath.Join(t.TempDir(), "backup")
	os.Link(dir.join(recordFile), backup)
	dir.Remove(recordFile) // as another backup is restored
	reopen().Note(Record{Mark: stream.Mark{Seq: 8}, Whole: true})
	dir.Remove(recordFile)
	os.Link(backup, dir.join(recordFile))
	if got := reopen().Record(); got.Whole {
		t.Errorf("the backup says %+v", got)
	}
}
