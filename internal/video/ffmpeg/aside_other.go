//go:build !unix

package ffmpeg

// isReady is never asked, since there is no second pipe.
func isReady(uintptr) bool { return true }
