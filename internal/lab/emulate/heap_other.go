//go:build !linux

package emulate

// UseHugePages does nothing here: only Linux takes the advice.
func UseHugePages(int) {}
