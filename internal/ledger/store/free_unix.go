//go:build unix

package store

import "golang.org/x/sys/unix"

// Free returns the bytes that an ordinary user may still write in a folder.
func Free(dir string) (float64, error) {
	var s unix.Statfs_t
	err := unix.Statfs(dir, &s)
	return float64(s.Bavail) * float64(s.Bsize), err
}

// SameDisk reports whether two folders exist, and share their free space.
func SameDisk(a, b string) bool {
	var s, t unix.Stat_t
	return unix.Stat(a, &s) == nil && unix.Stat(b, &t) == nil && s.Dev == t.Dev
}
