//go:build !unix

package store

// Changed has nothing to go on here.
func (d *Dir) Changed(string) string { return "" }
