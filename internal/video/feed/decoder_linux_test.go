package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

func TestAFilmGoesOnFromWhereItsDecoderFailed(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"a.mp4": syscall.SIGKILL, "a.ts": syscall.SIGKILL, "a.m3u8": syscall.SIGKILL, "hung.ts": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			c := config(filepath.Join(dir, name))
			brightening(t, c.Input)
			c.FFmpeg, c.Size, c.Hurry, c.openLimit = wrapped(dir, c.FFmpeg, `*bwdif*) echo $$ >"$0.pid"`), media.Size{Width: 640, Height: 360}, true, 5*time.Second
			frames, log := until(t, c, func(frames []media.Frame) bool {
				if text, _ := os.ReadFile(dir + "/ffmpeg.pid"); len(frames) == 30 {
					if pid, _ := strconv.Atoi(strings.TrimSpace(string(text))); pid > 0 {
						syscall.Kill(pid, signal)
					}
				}
				return bright(229)(frames)
			})
			if wantWhole(t, frames); !strings.Contains(log, "decoded again") {
				t.Error(log)
			}
		})
	}
}

func TestAFilmKeepsItsSoundThoughItsDecoderHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := config(filepath.Join(dir, "a.mp4"))
	brightening(t, c.Input)
	c.FFmpeg = wrapped(dir, c.FFmpeg, `*-bsf:a*) mkdir "$0.once" && kill -STOP $$`)
	wantWhole(t, allFrames(t, c))
}

// wrapped returns an ffmpeg that first tries its arguments on one arm of a shell's case.
func wrapped(dir string, program ffmpeg.Program, arm string) ffmpeg.Program {
	// No process may be started while the script is open for writing, or it could not be run.
	syscall.ForkLock.Lock()
	defer syscall.ForkLock.Unlock()
	os.WriteFile(dir+"/ffmpeg", fmt.Appendf(nil, "#!/bin/sh\ncase \"$*\" in %s; esac\nexec %q \"$@\"\n", arm, program), 0o700)
	return ffmpeg.Program(dir + "/ffmpeg")
}
