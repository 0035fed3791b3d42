//go:build unix

package main

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/media/mediatest"
)

// runEncoder runs the test pattern into an origin, until the test ends or the encoder does.
func runEncoder(t *testing.T, ffmpeg string, took func(ledger.Handover)) (ended chan error) {
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{200}}
	server := httptest.NewServer(&ingest.Handler{Token: "secret", Ledger: &takesAll{format: format, took: took}})
	c := encodeCmd{Input: "test", Origin: []string{server.URL}, Token: "secret", Size: "256x144", SoundKbps: 32, FFmpeg: ffmpeg}
	ctx, cancel := context.WithCancel(t.Context())
	ended, done := make(chan error, 1), make(chan struct{})
	go func() { defer close(done); ended <- c.run(ctx, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { cancel(); <-done; server.Close() })
	return ended
}

// An ffmpeg that encodes may hang, as a graphics driver's does. The encoder must start another.
func TestEncoderOutlivesAnFFmpegThatHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	wrapper, pidFile := filepath.Join(dir, "ffmpeg"), filepath.Join(dir, "pid")
	script := "#!/bin/sh\ncase \"$*\" in *force_key_frames*) echo $$ >'" + pidFile + "';; esac\nexec ffmpeg \"$@\"\n"
	if err := os.WriteFile(wrapper, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	segments := make(chan struct{}, 1000)
	ended := runEncoder(t, wrapper, func(ledger.Handover) { segments <- struct{}{} })
	select {
	case <-segments:
	case err := <-ended:
		t.Fatal(err)
	}
	text, _ := os.ReadFile(pidFile)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	syscall.Kill(pid, syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	for len(segments) > 0 {
		<-segments
	}
	select {
	case <-segments:
	case err := <-ended:
		t.Fatal(err)
	case <-time.After(40 * time.Second):
		t.Fatal("the encoder has made nothing for 40 s, and is still running")
	}
}

func TestAFilmIsWholeThoughAnFFmpegThatEncodesHangs(t *testing.T) {
	t.Parallel()
	c, handed := encoding(t, 200)
	// The first such ffmpeg only tries the codec. The second hangs, and the third is killed.
	script := "#!/bin/sh\ncase \"$*\" in *force_key_frames*) ! mkdir \"$0.tried\" && { mkdir \"$0.once\" && kill -STOP $$; mkdir \"$0.twice\" && kill -KILL $$; };; esac\nexec '" + c.FFmpeg + "' \"$@\"\n"
	c.Input, c.FFmpeg = filepath.Join(t.TempDir(), "film.mp4"), filepath.Join(t.TempDir(), "ffmpeg")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2=d=12:r=30[out0];sine=d=12[out1]", c.Input)
	if err := os.WriteFile(c.FFmpeg, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := c.run(t.Context(), slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	} else if len(*handed) < 12 {
		t.Errorf("only %d of the film's 12 segments went out", len(*handed))
	}
}
