//go:build unix

package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// stamp returns when a file's inode last changed, or "" if that is not known.
func stamp(path string) string {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return ""
	}
	return fmt.Sprint(info.Ctim.Nano())
}
