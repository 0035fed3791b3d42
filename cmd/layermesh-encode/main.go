// Layermesh-encode feeds an origin with nested layers of VP9, made from
// anything that ffmpeg can read.
//
// It is apart from layermesh because it needs libvpx: build it with `make encoder`.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"layermesh/internal/ingest"
	"layermesh/internal/media"
	"layermesh/internal/media/feed"
	"layermesh/internal/media/svc"
	"layermesh/internal/stream"
	"layermesh/internal/version"
)

type command struct {
	Input  string   `arg:"" help:"An address (srt://, rtmp://, udp://, ...), a file, a device, or \"test\" for a test pattern."`
	FFArgs []string `arg:"" optional:"" name:"ffmpeg-options" help:"Input options for ffmpeg, after --, such as: -- -f v4l2"`
	Listen bool     `help:"Wait at the SRT or RTMP address for a sender such as OBS."`
	Loop   bool     `help:"Play a file again and again."`

	Origin    string `default:"${origin}" help:"The origin's admin address."`
	TokenFile string `default:"layermesh-data/ingest.token" help:"The file that holds the origin's ingest token."`
	Token     string `env:"LAYERMESH_INGEST_TOKEN" help:"The token itself, in place of the file."`

	Size      string `default:"1280x720" help:"The size of the top layer's picture."`
	FPS       int    `default:"30" help:"Frames a second."`
	SoundKbps int    `default:"48" help:"How much of the base layer's rate goes on sound."`
	Speed     int    `default:"9" help:"From 5 (best picture) to 9 (least CPU)."`
	FFmpeg    string `default:"ffmpeg" name:"ffmpeg" help:"The ffmpeg program."`

	Version kong.VersionFlag `help:"Print the version."`
}

func main() {
	var c command
	parser := kong.Must(&c, kong.Name("layermesh-encode"),
		kong.Description("Encode a feed as layered video, and hand it to a layermesh origin."),
		kong.Vars{"origin": ingest.DefaultURL, "version": "layermesh-encode " + version.String()})
	if _, err := parser.Parse(os.Args[1:]); err != nil {
		fmt.Fprintf(os.Stderr, "layermesh-encode: %v (see --help)\n", err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := c.run(ctx, slog.Default()); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "layermesh-encode:", err)
		os.Exit(1)
	}
}

func (c *command) run(ctx context.Context, log *slog.Logger) (err error) {
	cfg := svc.Config{FPS: c.FPS, SoundKbps: c.SoundKbps, Speed: c.Speed}
	if _, err := fmt.Sscanf(c.Size+"\n", "%dx%d\n", &cfg.Size.Width, &cfg.Size.Height); err != nil {
		return fmt.Errorf("--size %q is not a size; write one like 1280x720", c.Size)
	}
	if c.Token == "" {
		if c.Token, err = ingest.ReadToken(c.TokenFile); err != nil {
			return err
		}
	}
	client, err := ingest.NewClient(c.Origin, c.Token)
	if err != nil {
		return err
	}
	if cfg.Format, err = awaitFormat(ctx, client, log); err != nil {
		return err
	}
	encoder, err := svc.New(cfg)
	if err != nil {
		return err
	}
	defer encoder.Close()

	source := feed.Config{FFmpeg: c.FFmpeg, Input: c.Input, Listen: c.Listen, Loop: c.Loop, Options: c.FFArgs, Size: cfg.Size, FPS: cfg.FPS}
	waiting, segments := newBacklog(cfg.FPS, log), ingest.NewFeed(client, log)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(waiting.frames)
		return feed.Run(ctx, source, log, waiting.add)
	})
	group.Go(func() error {
		defer segments.Close()
		return encode(encoder, waiting.frames, cfg.Format.Segment, log, segments.Add)
	})
	group.Go(func() error { return segments.Run(ctx) })
	return group.Wait()
}

// awaitEvery is how often an origin that is not up yet is asked. Nobody is
// watching so far, so there is no hurry.
const awaitEvery = time.Second

// awaitFormat waits for an origin that is not up yet, so that the two can be
// started in either order.
func awaitFormat(ctx context.Context, client *ingest.Client, log *slog.Logger) (stream.Format, error) {
	for first := true; ; first = false {
		format, err := client.Format(ctx)
		if !ingest.Passing(err) {
			return format, err
		}
		if first {
			log.Warn("waiting for the origin; start it, or check --origin", "why", err)
		}
		select {
		case <-time.After(awaitEvery):
		case <-ctx.Done():
			return format, ctx.Err()
		}
	}
}

const (
	// reportEvery is how many segments each report of the load covers.
	reportEvery = 10
	// Beyond tooBusy percent of the time, one hard scene puts the encoder behind live.
	tooBusy = 90
)

func encode(e svc.Encoder, frames <-chan media.Frame, segment time.Duration, log *slog.Logger, emit func([][]byte)) error {
	var (
		count, bytes int
		busy         time.Duration
	)
	for frame := range frames {
		start := time.Now()
		layers, err := e.Encode(frame)
		if err != nil {
			return err
		}
		if busy += time.Since(start); layers == nil {
			continue
		}
		emit(layers)
		for _, l := range layers {
			bytes += len(l)
		}
		if count++; count%reportEvery == 0 {
			span := reportEvery * segment
			report := log.With("segments", count, "kbps", int64(bytes)*8/span.Milliseconds(), "busy_percent", int(100*busy/span))
			if 100*busy > tooBusy*span {
				report.Warn("the encoder has no time to spare; " + remedy)
			} else {
				report.Info("encoding")
			}
			bytes, busy = 0, 0
		}
	}
	return nil
}
