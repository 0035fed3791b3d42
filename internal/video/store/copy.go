package store

// A folder that was restored from a backup may lack segments that have been
// announced. Nothing in its files can show that, but no tool that copies files
// can copy the time at which the system made them. So a folder notes that time
// for its lock, and a copy gives itself away. An image of a whole disk does not.

const (
	lockFile  = "lock"
	stampFile = "stamp"
)

// Copied reports whether the folder has been copied since its last Settle. It
// may also say so of one whose owner or permissions were changed.
func (d *Dir) Copied() bool {
	noted, err := d.Read(stampFile)
	return err == nil && string(noted) != stamp(d.join(lockFile))
}

// Settle notes that the folder, as it stands, is the original.
func (d *Dir) Settle() error {
	now := stamp(d.join(lockFile))
	if noted, _ := d.Read(stampFile); string(noted) == now {
		return nil
	}
	return WriteFile(d, stampFile, []byte(now))
}
