package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/feed"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/hls"
	"layermesh/internal/video/media"
	"layermesh/internal/video/output"
	"layermesh/internal/video/timed"
)

// previewSegment is the length of a segment when there is no origin to ask.
const previewSegment = time.Second

// restartPause keeps an ffmpeg that crashes at once from flooding the log.
const restartPause = 200 * time.Millisecond

type encodeCmd struct {
	Input  string   `arg:"" help:"An address (srt://, rtmp://, udp://, ...), a playlist, a file, - for the standard input, a device, or \"test\" for a test pattern."`
	FFArgs []string `arg:"" optional:"" name:"ffmpeg-options" help:"Input options for ffmpeg, after --, such as: -- -f v4l2"`
	// Listen lets a sender such as OBS call in. It is off because it opens a port, and most inputs are files, devices or addresses to call.
	// Turn it on when the sender does the calling. No gain was measured. See journal/bugs/sec-1.md and journal/bugs/feed-3.md.
	Listen bool `help:"Wait at the SRT or RTMP address for a sender such as OBS."`
	// Loop makes an endless feed of a file. It is off because an audience would be shown a finished programme again. Turn it on for a
	// rehearsal or a holding picture. No gain was measured. See journal/bugs/feed-11.md.
	Loop bool `help:"Play a file again and again."`

	// Live and Film say what a web server cannot. They are off because most servers do say. Turn one on when the encoder asks, or for a live
	// feed whose server makes up a length. See journal/go-owns-the-bytes.md.
	Live bool `xor:"kind" help:"The feed on the web is live, whatever its server says: after a break, take it as it comes."`
	Film bool `xor:"kind" help:"The feed on the web is a film, whatever its server says: play it once, and after a break go on from there."`

	// Decrypt lets a ladder in AES-128 be broadcast. It is off because its owner has not meant it for everyone, and the mesh carries it in
	// the clear. Turn it on if you hold the rights, with tickets to say who may watch. No gain was measured. See journal/one-reader-of-ladders.md.
	Decrypt bool `help:"Broadcast a playlist that is encrypted with AES-128. It goes out in the clear, to whoever can watch."`

	SoundTrack   string   `placeholder:"TRACK[=NAME]" help:"The main sound track: its number from 1, its language or its name (default: the one marked as the default, or else the first). NAME is what viewers see beside the commentaries."`
	Commentaries []string `placeholder:"TRACK[=NAME]" help:"Up to 4 other sound tracks that viewers may choose, or none (default: each that names another language). They need a relay or a CDN."`
	Subtitles    []string `placeholder:"TRACK[=NAME]" help:"Up to 8 tracks of subtitles to carry, or none (default: all that are text)."`

	PassphraseFile string `placeholder:"FILE" help:"The file that holds SRT's passphrase, in place of the variable LAYERMESH_FEED_PASSPHRASE. A listener beyond this machine needs one."`
	StreamKeyFile  string `placeholder:"FILE" help:"The same for RTMP's stream key, in place of LAYERMESH_FEED_STREAM_KEY."`
	// AllowAnySender makes UDP and ffmpeg options that are not on our list usable. It is off because a stranger who reached the port
	// had their video signed and broadcast. Turn it on only where a firewall or a private network keeps all but your own senders out. No gain
	// was measured. See journal/bugs/sec-1.md.
	AllowAnySender bool `help:"Listen with no passphrase or stream key, as UDP must. Whoever can reach the port can broadcast as you."`

	passthroughFlags
	asIsFlags

	Origin    []string `default:"${origin}" placeholder:"URL" help:"The origin's admin address, or those of all the members of a group, with commas between (default: ${origin})."`
	Channel   string   `placeholder:"NAME" help:"Which of the origin's channels to feed (default: the main one)."`
	TokenFile string   `default:"layermesh-data/ingest.token" help:"The file that holds the origin's ingest token."`
	Token     string   `env:"LAYERMESH_INGEST_TOKEN" help:"The token itself, in place of the file."`
	Receipts  string   `default:"${receipts}" placeholder:"DIR" help:"Where to keep the last receipt, and the segments that are not yet due, for an origin that loses its disk. Best on another disk than the origin's (default: in the user's cache)."`
	// Preview shows what each layer looks like, with no origin. It is off because nothing is then broadcast. Turn it on to choose rates and
	// sizes beforehand. No gain was measured. See journal/renditions.md and journal/bugs/file-2.md.
	Preview string `placeholder:"DIR" help:"Broadcast nothing, and write 1.mp4, 2.mp4 and so on: what a viewer with that many layers is shown."`

	LayersKbps []int `xor:"ladder" placeholder:"N" help:"Fix each layer's own rate, base first (default: the rates follow the audience, unless the broadcast's are fixed)."`
	// Follow returns to a ladder that follows the audience, which is 60% better for a usual one. It is off because a standby must make the same
	// layers as an encoder that has --layers-kbps. Turn it on once, when none has. See journal/bugs/feed-219.md.
	Follow bool `xor:"ladder" help:"Follow the audience, although the last match had fixed rates."`

	Size      string `default:"1280x720" help:"The size of the largest picture."`
	FPS       int    `placeholder:"N" help:"The most frames a second (default: the feed's, up to 60)."`
	SoundKbps int    `default:"48" help:"How much of the base layer's rate goes on sound. From 80 it is in stereo."`
	Codec     string `placeholder:"NAME" help:"One of ffmpeg's H.264 encoders, such as h264_nvenc (default: libx264, or else any that works)."`
	Preset    string `placeholder:"NAME" help:"That encoder's preset. A slower one improves the picture, and takes more CPU (default for libx264: the best that this machine has time for, moment by moment)."`
	FFmpeg    string `default:"ffmpeg" name:"ffmpeg" help:"The ffmpeg program."`

	meter    feed.Meter
	segments *ingest.Feed // unless this is a preview
}

func (c *encodeCmd) Run(ctx context.Context) error {
	if err := c.run(ctx, slog.Default()); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *encodeCmd) run(ctx context.Context, log *slog.Logger) error {
	chooses := slices.ContainsFunc(slices.Concat(c.Commentaries, c.Subtitles), func(wish string) bool { return wish != feed.None })
	if passes := c.Passthrough || len(c.Renditions) > 0; chooses && (c.AsIs || passes) {
		return errors.New("--commentaries and --subtitles are only for a feed that is encoded here; leave them out")
	} else if c.AsIs {
		return c.carryAsIs(ctx, log)
	} else if c.Second+c.SecondHeaders != "" || c.SameForAll {
		return errors.New("--second, --second-headers and --same-for-all are for --as-is; add that, or leave them out")
	} else if passes {
		return c.passThrough(ctx, log)
	}
	for {
		if err := c.transcode(ctx, log); err != errOtherLadder {
			return err
		}
		log.Warn(errOtherLadder.Error() + "; starting again with those")
	}
}

func (c *encodeCmd) transcode(ctx context.Context, log *slog.Logger) (err error) {
	cfg := encode.Config{FFmpeg: ffmpeg.Program(c.FFmpeg), Codec: c.Codec, Preset: c.Preset, Segment: previewSegment, Ladder: c.LayersKbps, SoundKbps: c.SoundKbps}
	if _, err := fmt.Sscanf(c.Size+"\n", "%dx%d\n", &cfg.Size.Width, &cfg.Size.Height); err != nil {
		return fmt.Errorf("--size %q is not a size; write one like 1280x720", c.Size)
	}
	if c.FPS < 0 || c.FPS > feed.MostFPS {
		return fmt.Errorf("--fps is %d; use 1 to %d, or leave it out", c.FPS, feed.MostFPS)
	}
	if err := cfg.FFmpeg.Check(); err != nil {
		return err
	}
	source, err := c.source(cfg)
	if err != nil {
		return err
	}
	client, err := c.chooseLadder(ctx, &cfg, log)
	if err != nil {
		return err
	}
	if err := cfg.Validate(); err != nil {
		return err
	}
	if !encode.Rises(cfg.Ladder) {
		log.Warn("a layer has a lower rate than one below it, and so may look worse: each is a whole picture", "layers_kbps", cfg.Ladder)
	}
	if cfg.Codec, err = encode.FindCodec(ctx, cfg); err != nil {
		return err
	}
	report := func() ingest.Health {
		h := c.meter.Health()
		return ingest.Health{Dropped: h.Dropped.Time + h.Slow, Repeated: h.Repeated.Time, Stalled: h.Stalled, Silent: h.Silent.Time}
	}
	err = c.deliver(ctx, client, cfg, log, report, func(ctx context.Context, emit func(encode.Segment) error) error {
		return c.encode(ctx, source, cfg, log, emit)
	})
	return c.explain(ctx, client, err)
}

// deliver gives the segments that a function makes to the origin, or to the preview.
func (c *encodeCmd) deliver(ctx context.Context, client *ingest.Client, cfg encode.Config, log *slog.Logger, report func() ingest.Health, produce func(context.Context, func(encode.Segment) error) error) error {
	if c.Preview != "" {
		preview, err := output.NewPreview(c.Preview, len(cfg.Ladder))
		if err != nil {
			return fmt.Errorf("%w; choose another folder with --preview", err)
		}
		err = produce(ctx, func(s encode.Segment) error { return preview.Add(s.Layers) })
		return cmp.Or(err, preview.Close())
	}
	client.Ladder, client.Length = cfg.Ladder, cfg.Segment
	segments := ingest.NewFeed(client, log)
	segments.Report, c.segments = report, segments
	if segments.Live = true; c.Receipts != "" {
		defer segments.Remember(c.Receipts)()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return segments.Run(ctx) })
	group.Go(func() error {
		defer segments.Close()
		var breaks hls.Reminder
		var cuts encode.Cuts
		return produce(ctx, func(s encode.Segment) error {
			s.Layers[0] = breaks.Append(cuts.Mark(s, log), cfg.Segment)
			if s.Stale {
				segments.Skip()
				return nil
			}
			segments.AddSegment(ingest.Segment{Layers: s.Layers, Ladder: s.Ladder, Source: placeOf(s.Moment)})
			return nil
		})
	})
	return group.Wait()
}

// placeOf returns that of a segment whose first picture is of a moment. The origin begins a match by it, and lets a standby take over.
func placeOf(m media.Moment) ledger.Source {
	source := ledger.Source{Name: m.Clock, Ticks: m.Ticks & (timed.Wrap - 1), Captured: m.Captured}
	if !m.Made.IsZero() {
		source.Making = max(time.Since(m.Made), time.Millisecond)
	}
	return source
}

// consult takes from the origin what it has already decided.
func (c *encodeCmd) consult(ctx context.Context, cfg *encode.Config, log *slog.Logger) (client *ingest.Client, err error) {
	token, err := c.token()
	if err != nil {
		return nil, err
	}
	if client, err = c.dial(token); err != nil {
		return nil, err
	}
	format, err := client.AwaitFormat(ctx, log)
	cfg.Segment, cfg.Delay = format.Segment, format.Delay
	switch {
	case len(cfg.Ladder) == 0:
		cfg.Ladder = format.Ladder
	case len(format.Ladder) > 0 && !slices.Equal(cfg.Ladder, format.Ladder):
		return nil, fmt.Errorf("--layers-kbps is %v, but this broadcast's ladder is %v; leave it out, or change it between matches, after `layermesh match end`", cfg.Ladder, format.Ladder)
	}
	return client, err
}

// source returns the feed's settings, but for the length of a segment, which the origin has yet to give.
func (c *encodeCmd) source(cfg encode.Config) (f feed.Config, err error) {
	f = feed.Config{FFmpeg: cfg.FFmpeg, Loop: c.Loop, Hurry: c.Preview != "", SoundTrack: c.SoundTrack, Size: cfg.Size, FPS: c.FPS, Meter: &c.meter}
	f.Config = source.Config{Input: c.Input, Options: c.FFArgs, Listen: c.Listen, Live: c.Live, Film: c.Film, AnySender: c.AllowAnySender}
	f.Commentaries, f.Subtitles = c.Commentaries, c.Subtitles
	f.Decrypt = c.Decrypt || c.Preview != "" // from which nothing goes out
	if f.Passphrase, err = secretFrom(c.PassphraseFile, source.PassphraseVariable); err != nil {
		return f, fmt.Errorf("%w; give --passphrase-file a file that holds the passphrase", err)
	}
	if f.StreamKey, err = secretFrom(c.StreamKeyFile, source.StreamKeyVariable); err != nil {
		return f, fmt.Errorf("%w; give --stream-key-file a file that holds the stream key", err)
	}
	_, err = f.Source()
	return f, err
}

func secretFrom(file, variable string) (string, error) {
	if file == "" {
		return os.Getenv(variable), nil
	}
	return textfile.Value(file)
}

// encode emits the input's segments.
func (c *encodeCmd) encode(ctx context.Context, source feed.Config, cfg encode.Config, log *slog.Logger, emit func(encode.Segment) error) error {
	source.Segment = cfg.Segment
	if c.segments != nil {
		cfg.Live, cfg.Waiting = true, c.segments.Unwanted
		source.Unwanted = c.segments.Unwanted
	}
	var timing encode.Timing
	return feed.Run(ctx, source, log, func(ctx context.Context, cadence media.Cadence, frames <-chan media.Frame) error {
		for reel := (&encode.Reel{Frames: frames, Timing: &timing}); ; {
			// A preview must lose nothing, but a broadcast must go on.
			if err := reel.Run(ctx, cfg, cadence, log, emit); c.Preview != "" || ctx.Err() != nil || !errors.Is(err, encode.ErrHung) && !errors.Is(err, ffmpeg.ErrKilled) {
				return err
			}
			log.Error("an ffmpeg that encodes has hung or been killed, and is being replaced; if that happens again, choose another --codec")
			time.Sleep(restartPause)
		}
	})
}

func (c *encodeCmd) token() (string, error) {
	if c.Token != "" {
		return c.Token, nil
	}
	return ingest.ReadToken(c.TokenFile)
}

// dial returns a client of the channel's ingest.
func (c *encodeCmd) dial(token string) (*ingest.Client, error) {
	if err := lineup.CheckName(cmp.Or(c.Channel, lineup.Main)); err != nil {
		return nil, err
	}
	return c.dialChannel(token, c.Channel)
}

func (c *encodeCmd) dialChannel(token, name string) (*ingest.Client, error) {
	addresses := slices.Clone(c.Origin)
	if name != "" {
		for i, address := range addresses {
			addresses[i] = lineup.Address(strings.TrimSpace(address), name)
		}
	}
	return ingest.NewClient(strings.Join(addresses, ","), token)
}
