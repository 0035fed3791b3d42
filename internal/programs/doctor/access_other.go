//go:build unix && !linux

package doctor

// hasAccessList cannot tell here, so any file may have one.
func hasAccessList(string) bool { return true }
