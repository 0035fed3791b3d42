//go:build !linux

package ffmpeg

import "syscall"

func withParent() *syscall.SysProcAttr { return nil }
