package feed

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// A connection that never sends a picture, such as a scanner's, a player's, or that of a sender
// whose line died as it connected, must not keep the real sender out for ever.
func TestSilentCallerDoesNotHoldTheListenerForEver(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"rtmp", "srt", "srt with a passphrase"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var running sync.WaitGroup
			defer running.Wait()
			const patience = openLimit + 20*time.Second
			ctx, cancel := mediatest.Clock().WithTimeout(t.Context(), patience)
			defer cancel()

			scheme, guarded := strings.CutSuffix(name, " with a passphrase")
			c := config(mediatest.FreeAddress(t, scheme))
			c.Listen = true
			if guarded {
				c.Input += "?passphrase=" + passphrase
			}
			running.Go(func() {
				time.Sleep(2 * time.Second)
				if address, _ := url.Parse(c.Input); scheme == "srt" {
					running.Go(func() { exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-i", c.Input, "-f", "null", "-").Run() })
				} else if silent, err := net.Dial("tcp", address.Host); err == nil {
					defer silent.Close()
				}
				time.Sleep(2 * time.Second)
				mediatest.Send(ctx, c.Input)
			})
			frames := 0
			Run(ctx, c, slog.New(slog.DiscardHandler), each(func(media.Frame) { frames++; cancel() }))
			if frames == 0 {
				t.Fatalf("a sender went on calling, and in %v was never heard", patience)
			}
		})
	}
}

func TestACallerThatTricklesDoesNotHoldTheListener(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := config(mediatest.FreeAddress(t, "rtmp"))
	c.Listen = true
	address, _ := url.Parse(c.Input)
	const patience = openLimit + 10*time.Second
	running.Go(func() {
		caller, err := net.Dial("tcp", address.Host)
		for ; err != nil && ctx.Err() == nil; caller, err = net.Dial("tcp", address.Host) {
			time.Sleep(100 * time.Millisecond)
		}
		if err != nil {
			return
		}
		defer caller.Close()
		limit := c.Clock.Timer(cancel)
		limit.Reset(patience)
		defer limit.Stop()
		running.Go(func() { time.Sleep(5 * time.Second); mediatest.Send(ctx, c.Input) })
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			caller.Write([]byte{3}) // RTMP begins with that, and any 1,536 more
		}
	})
	frames := 0
	if err := Run(ctx, c, slog.New(slog.DiscardHandler), each(func(media.Frame) { frames++; cancel() })); err != nil {
		t.Fatal(err)
	} else if frames == 0 {
		t.Errorf("a sender went on calling, and in %v was never heard", patience)
	}
}

const passphrase = "A-LONG-AND-SECRET/WORD"

func TestOnlyASenderWithTheSecretIsHeard(t *testing.T) {
	t.Parallel()
	for scheme, strangers := range map[string]map[string]string{
		"srt":  {"": "it has no passphrase", "?passphrase=A-WRONG-SECRET": "its passphrase is not"},
		"rtmp": {"/A-WRONG-SECRET": "its stream key is not", "/WORD": "its stream key is not"},
	} {
		for guess, why := range strangers {
			t.Run(scheme+guess, func(t *testing.T) {
				t.Parallel()
				address := strings.TrimSuffix(mediatest.FreeAddress(t, scheme), "/key")
				c, watcher := watched(t, config(address))
				c.Listen, c.Passphrase, c.StreamKey = true, passphrase, passphrase
				var running sync.WaitGroup
				defer running.Wait()
				ctx, stop := context.WithTimeout(t.Context(), patience)
				defer stop()
				stranger, turnedAway := context.WithCancel(ctx)
				log := logbook{words: why, found: turnedAway}
				running.Go(func() {
					mediatest.Send(stranger, address+guess)
					mediatest.Send(ctx, address+map[string]string{"srt": "?passphrase=", "rtmp": "/"}[scheme]+passphrase)
				})
				err := Run(ctx, c, log.logger(), each(func(media.Frame) {
					if stranger.Err() == nil {
						t.Error("a stranger was heard")
					}
					stop()
				}))
				if err != nil || ctx.Err() != context.Canceled || strings.Contains(log.String()+watcher(), "SECRET") {
					t.Errorf("%v, %v; the log:\n%s\nffmpeg was told:\n%s", err, ctx.Err(), &log, watcher())
				}
			})
		}
	}
}

// watched returns settings with an ffmpeg that keeps a copy of its arguments and all its input, and a function that returns that.
func watched(t *testing.T, c Config) (Config, func() string) {
	dir := t.TempDir()
	script, told := filepath.Join(dir, "ffmpeg"), filepath.Join(dir, "told")
	mediatest.Script(t, script, fmt.Sprintf("#!/bin/bash\necho \"$*\" >>'%s'\nexec '%s' \"$@\" < <(exec tee -a '%[1]s' 2>/dev/null)\n", told, c.FFmpeg))
	c.FFmpeg = ffmpeg.Program(script)
	return c, func() string {
		text, _ := os.ReadFile(told)
		if !bytes.Contains(text, []byte(" -i ")) {
			t.Error("ffmpeg was never given an input")
		}
		return string(text)
	}
}

func TestASecondSenderDoesNotDisturbTheFirst(t *testing.T) {
	t.Parallel()
	c := config(mediatest.FreeAddress(t, "rtmp"))
	c.Listen = true
	keepSending(t, c.Input)
	keepSending(t, c.Input)
	if _, log := untilSaid(t, c, "another sender is on air"); strings.Count(log, "has called") != 1 {
		t.Error(log)
	}
}

func keepSending(t *testing.T, address string) {
	var running sync.WaitGroup
	running.Go(func() { mediatest.Send(t.Context(), address) })
	t.Cleanup(running.Wait)
}
