//go:build !linux

package cast

// UseHugePages does nothing here: only Linux takes the advice.
func UseHugePages(int) {}
