package ingest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// memoryDir returns a folder that is this user's alone, and that no reboot leaves, or "".
func memoryDir() string {
	// systemd empties /dev/shm of a dynamic user's files whenever its service stops.
	dir := filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), fmt.Sprint("layermesh-tallies-", os.Geteuid()))
	os.Mkdir(dir, 0o700) // it may be there
	var s syscall.Stat_t
	if syscall.Lstat(dir, &s) != nil || s.Mode&(syscall.S_IFMT|0o777) != syscall.S_IFDIR|0o700 || int(s.Uid) != os.Geteuid() {
		return ""
	}
	return dir
}
