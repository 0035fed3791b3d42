//go:build !linux

package node

// NewAlarm returns one that is not set. It must be closed, and only once.
func NewAlarm() Alarm { return newGoAlarm() }
