//go:build unix

package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Changed returns when a file's inode last changed, or "" if that is not known.
func (d *Dir) Changed(name string) string {
	var info unix.Stat_t
	if unix.Stat(d.join(name), &info) != nil {
		return ""
	}
	return fmt.Sprint(info.Ctim.Nano())
}
