package store

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// This is all there is to go by where files have no time of birth. On ext4, two inodes' numbers take turns.
func TestAnInodeThatIsUsedAgainHasAnotherName(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if _, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir.path, 0); err != nil {
		t.Skip("this file system has no handles: ", err)
	}
	seen := map[string]bool{}
	for range 10 {
		WriteFile(dir, recordFile)
		name := inode(dir.join(recordFile))
		if seen[name] {
			t.Fatalf("two records are both %s", name)
		}
		seen[name] = true
	}
}

func TestABackupOfHardLinksIsOutdatedEvenIfItIsReadOnly(t *testing.T) {
	if os.Geteuid() == 0 { // who may write to anything
		runtime.LockOSThread() // and it ends with the test
		unix.Setfsuid(65534)
	}
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	s, _ := Open(dir, "final", 2)
	s.Note(Record{Began: 1, Whole: true})
	backup := dir.join("backup")
	if err := errors.Join(os.Link(dir.join(recordFile), backup), os.Chmod(backup, 0o400), s.Note(Record{Whole: true}), os.Rename(backup, dir.join(recordFile))); err != nil {
		t.Fatal(err)
	}
	if s, _ = Open(dir, "final", 2); s.Record().Whole {
		t.Error("the backup passes for the original")
	}
	if info, _ := os.Stat(dir.join(recordFile)); info.Mode() != 0o400 {
		t.Errorf("its mode is now %v", info.Mode())
	}
}
