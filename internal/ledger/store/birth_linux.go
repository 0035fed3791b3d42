package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth goes by the time at which the system made the file, which no tool can
// set and no change of owner or permissions moves. Not every file system has it.
func birth(path string) string {
	var extra unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extra) == nil && extra.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("%d.%09d", extra.Btime.Sec, extra.Btime.Nsec)
	}
	return inode(path)
}

// inode names a file by its inode. The numbers of those are soon used again, but the system's handle has a count of that too.
func inode(path string) string {
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0); err == nil {
		return fmt.Sprintf("%x", handle.Bytes())
	}
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return ""
	}
	return fmt.Sprint(info.Ino)
}
