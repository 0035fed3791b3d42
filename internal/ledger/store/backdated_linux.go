package store

import "golang.org/x/sys/unix"

// Backdated reports whether a file was made after it was last written, as is a copy that keeps its times.
func (d *Dir) Backdated(name string) bool {
	var times unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, d.join(name), 0, unix.STATX_BTIME|unix.STATX_MTIME, &times) == nil && times.Btime.Sec > times.Mtime.Sec
}
