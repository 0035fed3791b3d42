package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// Package publish tests the store's promises under faults, where they matter.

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

func TestAFileThatABackupSharesIsNotWrittenAgain(t *testing.T) {
	dir, backup := Peek(t.TempDir()), filepath.Join(t.TempDir(), "backup")
	if err := errors.Join(os.WriteFile(dir.join(scratch), []byte("old"), 0o400), os.Link(dir.join(scratch), backup), WriteFile(dir, "file", []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if kept, _ := os.ReadFile(backup); string(kept) != "old" {
		t.Errorf("the backup now has %q", kept)
	}
}
