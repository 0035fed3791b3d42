package feed

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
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

func TestAFilmKeepsItsSoundThoughItsDecoderHangsOnAPipe(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := config(filepath.Join(dir, "a.ts"))
	brightening(t, c.Input)
	c.FFmpeg, c.openLimit = wrapped(dir, c.FFmpeg, `*-bsf:a*) mkdir "$0.once" && kill -STOP $$`), hurriedPatience+2*time.Second
	wantWhole(t, allFrames(t, c))
}

func TestALiveFeedsSoundReturnsThoughItsDecoderFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"STOP mpegts", "STOP fmp4", "KILL fmp4"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			signal, kind, _ := strings.Cut(fault, " ")
			c := config(filepath.Join(dir, "a.m3u8"))
			mediatest.FFmpeg(t, nil, append(strings.Fields("-f lavfi -i color=s=64x36:d=90[out0];sine=d=90:r=8000[out1] -g 25 -hls_time 1 -hls_list_size 0 -hls_segment_type "+kind), c.Input)...)
			whole, _ := os.ReadFile(c.Input)
			list := func(n int) {
				os.WriteFile(c.Input+".new", []byte(strings.Join(strings.Split(string(whole), "#EXTINF")[:min(1+n, 90)], "#EXTINF")), 0o600)
				os.Chtimes(c.Input+".new", time.Time{}, time.Now().Add(time.Hour)) // so its packager is known to be running
				os.Rename(c.Input+".new", c.Input)
			}
			list(3)
			c.FFmpeg = wrapped(dir, c.FFmpeg, `*-bsf:a*) mkdir "$0.once" && kill -`+signal+` $$`)
			frames, log := until(t, c, func(frames []media.Frame) bool {
				list(4 + len(frames)/25)
				return loud(frames[len(frames)-1]) || len(frames) > 25*40
			})
			if !loud(frames[len(frames)-1]) {
				t.Error("it is silent for good\n", log)
			}
		})
	}
}

func TestALiveFeedBySRTHasItsCommentariesThoughADecoderHangs(t *testing.T) {
	t.Parallel()
	c, film := config(mediatest.FreeAddress(t, "srt")), trilingualFile("a.ts")(t)
	c.Listen, c.FFmpeg = true, wrapped(t.TempDir(), c.FFmpeg, `*i:258*) mkdir "$0.once" && kill -STOP $$`)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) { // any failure shows as a feed that never comes
			exec.CommandContext(t.Context(), "ffmpeg", "-re", "-stream_loop", "-1", "-i", film, "-map", "0", "-c", "copy", "-f", "mpegts", c.Input).Run()
		}
	}()
	_, log := until(t, c, func(frames []media.Frame) bool {
		last := frames[max(len(frames)-50, 0):]
		return len(last) == 50 && !slices.ContainsFunc(last, func(f media.Frame) bool {
			return len(f.Commentaries) != 2 || mediatest.Pitch(f.Commentaries[0]) != 1500 || mediatest.Pitch(f.Commentaries[1]) != 3000
		})
	})
	if !strings.Contains(log, "is being replaced") {
		t.Error(log)
	}
}

func TestALiveFeedOnThisMachineOutlivesItsDecoder(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		dir, c := t.TempDir(), config(TestPattern)
		c.FFmpeg, c.Size = wrapped(dir, c.FFmpeg, `*) echo $$ >>"$0.pid"`), media.Size{Width: 640, Height: 360}
		until(t, c, func(frames []media.Frame) bool {
			text, _ := os.ReadFile(dir + "/ffmpeg.pid")
			started := strings.Fields(string(text))
			if pid, _ := strconv.Atoi(started[0]); len(frames) == 1 && pid > 0 {
				syscall.Kill(pid, signal)
			}
			return len(started) > 1
		})
	}
}

func TestASlowMachineIsNotTakenForAFaultyDecoder(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, nil, "-stream_loop", "1", "-i", reference(t), "-c", "copy", "-f", "flv", "-")
	for name, arm := range map[string]string{"sound": "*-bsf:a*) sleep 2.5", "pictures": "*bwdif*) sleep 6"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := publish(t, config(""), film)
			c.FFmpeg = wrapped(t.TempDir(), c.FFmpeg, arm)
			wantReference(t, c)
		})
	}
}

// wrapped returns an ffmpeg that first tries its arguments on one arm of a shell's case.
func wrapped(dir string, program ffmpeg.Program, arm string) ffmpeg.Program {
	// No process may be started while the script is open for writing, or it could not be run.
	syscall.ForkLock.Lock()
	defer syscall.ForkLock.Unlock()
	os.WriteFile(dir+"/ffmpeg", fmt.Appendf(nil, "#!/bin/sh\ncase \"$*\" in %s; esac\nexec %q \"$@\"\n", arm, program), 0o700)
	return ffmpeg.Program(dir + "/ffmpeg")
}
