//go:build unix

package feed

import (
	"context"
	"os"
	"path/filepath"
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
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	ups, first := 0, make(chan struct{})
	go func() {
		os.WriteFile(c.Input, film, 0o600)
		<-first
		os.WriteFile(c.Input, []byte("rubbish"), 0o600)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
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
