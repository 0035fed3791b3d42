//go:build unix

package doctor

import "golang.org/x/sys/unix"

// freeSpace returns the bytes that an ordinary user may still write.
func freeSpace(dir string) (float64, error) {
	var s unix.Statfs_t
	err := unix.Statfs(dir, &s)
	return float64(s.Bavail) * float64(s.Bsize), err
}

func ownerOf(path string) (user uint32, known bool) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return s.Uid, err == nil
}
