//go:build unix

package feed

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

// Its second writer sends rubbish, as a device may that is not yet ready.
func TestANamedPipesFeedIsWaitedForAgain(t *testing.T) {
	t.Parallel()
	c, film := config(filepath.Join(t.TempDir(), "feed")), clapperFilm(t, 48000, 0, 1, 0, "")
	if err := syscall.Mkfifo(c.Input, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	ups, first := 0, make(chan struct{})
	go func() {
		os.WriteFile(c.Input, film, 0o600)
		<-first
		os.WriteFile(c.Input, []byte("rubbish"), 0o600)
		for pause(ctx) {
			os.WriteFile(c.Input, film, 0o600)
		}
	}()
	err := Run(ctx, c, quiet, func(_ context.Context, _ media.Cadence, frames <-chan media.Frame) error {
		for range frames {
		}
		if ups++; ups == 1 {
			close(first)
		} else {
			stop()
		}
		return nil
	})
	if ups != 2 {
		t.Errorf("it was up %d times, and ended with %v", ups, err)
	}
}

func TestOnlyAnInputThatMayReturnIsWaitedFor(t *testing.T) {
	for _, c := range []struct {
		Config
		want bool
	}{
		{Config{Input: "/dev/null"}, true},
		{Config{Input: ":0", Options: []string{"-f", "x11grab"}}, true},
		{Config{Input: ":0", Options: []string{"-f", "x11grab", "-t", "5"}}, false},
		{Config{Input: "/dev/null", Hurry: true}, false},
		{Config{Input: "/dev/stdin"}, false},
		{Config{Input: "testsrc=d=1", Options: []string{"-f", "lavfi"}}, false},
		{Config{Input: "feed.go"}, false},
	} {
		if c.mayReturn() != c.want {
			t.Errorf("%s %v: want %v", c.Input, c.Options, c.want)
		}
	}
}

func TestTheStandardInputIsRefusedAndNotWaitedFor(t *testing.T) {
	for _, input := range []string{"/dev/stdin", "file:/dev/stdin", "/dev/fd/0", "/proc/self/fd/0", "-", "pipe:", "pipe:0"} {
		if err := (Config{Input: input, AnySender: true}).Check(); err == nil || !strings.Contains(err.Error(), "named pipe") {
			t.Errorf("%s: %v", input, err)
		}
	}
	if err := (Config{Input: "/dev/fd/63"}).Check(); err != nil {
		t.Errorf("another pipe from the shell: %v", err)
	}
}
