package mediatest

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/video/ffmpeg"
)

// tick is short beside any limit, and long beside a look at the processes.
const tick = 25 * time.Millisecond

// Clock returns one that runs only while every program that the tests have started is waiting or stopped, much as
// synctest's does for goroutines. So a limit runs out on an ffmpeg that hangs or has no input, and never on one that is slow.
// To stand for a slow one, a script may run sleep, which counts as work. Only Linux says who is waiting.
var Clock = sync.OnceValue(func() ffmpeg.Clock {
	began := time.Now()
	var ticks atomic.Int64 // rather than time, since this program may be kept waiting too
	go func() {
		for range time.Tick(tick) {
			if !hasBusyChild("self") {
				ticks.Add(1)
			}
		}
	}()
	return func() time.Time { return began.Add(time.Duration(ticks.Load()) * tick) }
})

func hasBusyChild(process string) bool {
	for _, list := range ofThreads(process, "children") {
		for child := range strings.FieldsSeq(string(list)) {
			if isBusy(child) || hasBusyChild(child) {
				return true
			}
		}
	}
	return false
}

// isBusy reports whether a process is running, or waiting for a core or a disk.
func isBusy(process string) bool {
	for _, stat := range ofThreads(process, "stat") {
		for _, sign := range []string{") R ", ") D ", " (sleep) S "} {
			if bytes.Contains(stat, []byte(sign)) {
				return true
			}
		}
	}
	return false
}

// ofThreads reads a file of each thread of a process. Any may have ended meanwhile.
func ofThreads(process, name string) (files [][]byte) {
	dir := filepath.Join("/proc", process, "task")
	threads, _ := os.ReadDir(dir)
	for _, thread := range threads {
		file, _ := os.ReadFile(filepath.Join(dir, thread.Name(), name))
		files = append(files, file)
	}
	return files
}
