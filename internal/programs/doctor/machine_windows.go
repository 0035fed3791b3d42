package doctor

import "golang.org/x/sys/windows"

// freeSpace returns the bytes that this user may still write.
func freeSpace(dir string) (float64, error) {
	var free uint64
	name, err := windows.UTF16PtrFromString(dir)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	}
	return float64(free), err
}

func ownerOf(string) (user uint32, known bool) { return 0, false }

func inGroup(uint32, string) bool { return true }
