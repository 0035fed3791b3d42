//go:build unix

package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
