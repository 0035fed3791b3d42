//go:build !linux

package ingest

// memoryDir returns "": there is no folder that a reboot is sure to empty.
func memoryDir() string { return "" }
