//go:build !linux

package node

func newSystemAlarm() Alarm { return newGoAlarm() }
