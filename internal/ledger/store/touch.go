package store

import (
	"errors"
	"os"
)

// Touch moves the time at which a file's inode last changed, so that it stays moved after a power cut.
func (d *Dir) Touch(name string) error {
	f, err := os.OpenFile(d.join(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = f.Truncate(info.Size()) // unlike a change of its mode or times, this is not only for its owner
	}
	return errors.Join(err, f.Sync(), f.Close())
}
