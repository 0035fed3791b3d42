package doctor

import "golang.org/x/sys/unix"

func hasAccessList(path string) bool {
	_, err := unix.Getxattr(path, "system.posix_acl_access", nil)
	return err == nil
}
