package store

import (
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
		WriteFile(dir, "marker")
		name := inode(dir.join("marker"))
		if seen[name] {
			t.Fatalf("two records are both %s", name)
		}
		seen[name] = true
	}
}
