//go:build unix

package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// links returns how many names a file has, or 0 if the system does not say.
func links(f *os.File) int {
	var info unix.Stat_t
	if unix.Fstat(int(f.Fd()), &info) != nil {
		return 0
	}
	return int(info.Nlink)
}
