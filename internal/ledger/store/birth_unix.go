//go:build unix && !linux

package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth goes by the file's inode, since a copy here can keep the time of its making.
func birth(path string) string {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return ""
	}
	return fmt.Sprint(info.Ino)
}
