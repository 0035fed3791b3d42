package store

import (
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"
)

// Free returns the bytes that this user may still write in a folder.
func Free(dir string) (float64, error) {
	var free uint64
	name, err := windows.UTF16PtrFromString(dir)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	}
	return float64(free), err
}

// SameDisk reports whether two folders share their free space.
func SameDisk(a, b string) bool {
	a, _ = filepath.Abs(a)
	b, _ = filepath.Abs(b)
	return strings.EqualFold(filepath.VolumeName(a), filepath.VolumeName(b))
}
