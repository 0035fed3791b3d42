package ffmpeg

import "os"

// Aside is a second pipe from ffmpeg.
type Aside struct{ file *os.File }

// Read implements [io.Reader].
func (a *Aside) Read(p []byte) (int, error) { return a.file.Read(p) }

// Close implements [io.Closer].
func (a *Aside) Close() error { return a.file.Close() }

// Ready reports whether a read would return at once.
func (a *Aside) Ready() bool {
	ready := true
	if raw, err := a.file.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { ready = isReady(fd) })
	}
	return ready
}

// Await returns once it is ready, and takes nothing from it.
func (a *Aside) Await() {
	if raw, err := a.file.SyscallConn(); err == nil {
		raw.Read(isReady)
	}
}
