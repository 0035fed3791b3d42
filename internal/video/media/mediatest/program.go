package mediatest

import (
	"cmp"
	"os"
	"syscall"
	"testing"

	"layermesh/internal/video/ffmpeg"
)

// Program returns the ffmpeg that the product is to run. Tests make, send and judge their video with the usual one, whichever this is.
func Program() ffmpeg.Program { return ffmpeg.Program(cmp.Or(os.Getenv("TEST_FFMPEG"), "ffmpeg")) }

// Script writes one that can be run at once. No other process may start meanwhile, since it would hold the file open, and so busy.
func Script(t testing.TB, path, text string) {
	t.Helper()
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, []byte(text), 0o700); err != nil {
		t.Fatal(err)
	}
}
