//go:build !unix

package store

// birth has nothing to go on here, since Windows lets a copy keep every one of
// a file's times. So a copy passes for the original, as a disk image does.
func birth(string) string { return "" }
