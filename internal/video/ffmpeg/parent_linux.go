package ffmpeg

import "syscall"

// withParent has ffmpeg killed when this program is. One that waits for a device
// touches none of its pipes, so would never notice, and would keep it.
func withParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
