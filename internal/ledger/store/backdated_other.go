//go:build !linux

package store

// Backdated reports false, since a copy here can keep the time of its making too.
func (d *Dir) Backdated(string) bool { return false }
