//go:build unix

package folder

import (
	"fmt"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// checkOwner refuses to write into another user's data folder, since the origin could not read what root left there.
func checkOwner(data string) error {
	info, err := os.Stat(data)
	if err != nil {
		return nil // it is yet to be made, or opening it will say what is wrong
	}
	id := int(info.Sys().(*syscall.Stat_t).Uid)
	if id == os.Geteuid() {
		return nil
	}
	name := "#" + strconv.Itoa(id)
	if owner, err := user.LookupId(strconv.Itoa(id)); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("%s belongs to another user; run this with sudo -u '%s'", data, name)
}
