//go:build !linux

package rig

import "syscall"

func session(uint32) *syscall.SysProcAttr { return nil }
func killSession(int)                     {}
