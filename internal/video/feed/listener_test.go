package feed

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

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
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()

			scheme, guarded := strings.CutSuffix(name, " with a passphrase")
			c := Config{FFmpeg: "ffmpeg", Input: mediatest.FreeAddress(t, scheme), Listen: true, Size: media.Size{Width: 128, Height: 72}, Segment: time.Second}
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
		defer time.AfterFunc(patience, cancel).Stop()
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

func TestOnlyASenderWithThePassphraseIsHeard(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	address := mediatest.FreeAddress(t, "srt")
	c := config(address)
	c.Listen, c.Passphrase = true, passphrase
	invited := make(chan struct{})
	running.Go(func() {
		for _, guess := range []string{"", "?passphrase=A-WRONG-SECRET"} {
			ctx, stop := context.WithTimeout(ctx, 4*time.Second)
			mediatest.Send(ctx, address+guess)
			stop()
		}
		close(invited)
		mediatest.Send(ctx, address+"?passphrase="+passphrase)
	})
	var log strings.Builder
	err := Run(ctx, c, slog.New(slog.NewTextHandler(&log, nil)), each(func(media.Frame) {
		select {
		case <-invited:
		default:
			t.Error("a stranger was heard")
		}
		cancel()
	}))
	if err != nil || ctx.Err() != context.Canceled || strings.Contains(log.String(), passphrase) {
		t.Errorf("%v, %v; the log:\n%s", err, ctx.Err(), &log)
	}
}

func TestOnlyACallerStartsTheWaitForAPicture(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"srt", "rtmp"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			c := config(mediatest.FreeAddress(t, scheme))
			c.Listen = true
			c, _ = c.resolve()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			decoder, err := c.start(ctx)
			if err != nil {
				t.Fatal(err)
			}
			defer decoder.Wait()
			defer cancel()
			for c.isCalled(decoder) && ctx.Err() == nil { // until it has its port
				time.Sleep(100 * time.Millisecond)
			}
			if time.Sleep(2 * time.Second); c.isCalled(decoder) {
				t.Fatal("it is taken to have a caller, and would be restarted for nothing")
			}
			trickle := []string{"-nostdin", "-re", "-f", "lavfi", "-i", "anullsrc=r=100:n=10", "-f", "s16le", "-flush_packets", "1", "srt://" + c.authority()}
			go func() {
				for ctx.Err() == nil {
					if scheme == "srt" {
						exec.CommandContext(ctx, "ffmpeg", trickle...).Run()
					} else if caller, err := net.Dial("tcp", c.authority()); err == nil {
						<-ctx.Done()
						caller.Close()
					}
				}
			}()
			for ; !c.isCalled(decoder); time.Sleep(100 * time.Millisecond) {
				if ctx.Err() != nil {
					t.Fatal("its caller was never noticed")
				}
			}
		})
	}
}
