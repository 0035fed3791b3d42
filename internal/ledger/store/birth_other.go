//go:build !unix && !windows

package store

// birth has nothing to go on here.
func birth(string) string { return "" }
