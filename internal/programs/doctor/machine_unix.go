//go:build unix

package doctor

import (
	"os/user"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

func ownerOf(path string) (user uint32, known bool) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return s.Uid, err == nil
}

// inGroup reports whether a user may have the rights of a file's group. With an access list, or an unlisted user, there is no telling.
func inGroup(id uint32, path string) bool {
	var s unix.Stat_t
	u, err := user.LookupId(strconv.Itoa(int(id)))
	if err != nil || unix.Stat(path, &s) != nil || hasAccessList(path) {
		return true
	}
	groups, err := u.GroupIds()
	return err != nil || slices.Contains(groups, strconv.Itoa(int(s.Gid)))
}
