//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/stream"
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
