//go:build !linux

package ffmpeg

import "os"

func widen(*os.File) {}

// Unread cannot tell here. These pipes hold little, so the writer soon waits instead.
func Unread(any) int { return 0 }
