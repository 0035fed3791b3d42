// Package feed gets raw frames, at a fixed size and an even rate, from anything
// that ffmpeg can read.
package feed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

// TestPattern is the input that needs no source.
const TestPattern = "test"

const (
	// stallLimit is how long a running feed may send no picture before it is
	// taken to have dropped. ffmpeg itself may wait for ever on a dead TCP
	// connection, and meanwhile turn away the sender who is trying to return.
	stallLimit = 4 * time.Second
	// openLimit is the same for the first picture from a source that was called.
	// It allows for a long wait for a key frame. A listener waits for ever.
	openLimit = 30 * time.Second
	// retryPause keeps a source that fails at once from filling the log.
	retryPause = time.Second

	// MostFPS is the highest frame rate that is kept.
	MostFPS = 60
	// testFPS is the test pattern's, unless another is asked for.
	testFPS = 30
)

// Config says where frames come from, and what shape they should have.
type Config struct {
	FFmpeg  ffmpeg.Program
	Input   string   // an address, a file or TestPattern
	Listen  bool     // wait at the address for an SRT or RTMP sender
	Loop    bool     // play a file for ever
	Hurry   bool     // read a file as fast as its frames are taken, and lose none
	Options []string // more of ffmpeg's input options
	Size    media.Size
	FPS     int           // a feed with more is halved, or the like; 0 means MostFPS
	Segment time.Duration // which is to hold whole frames

	openLimit time.Duration // if set, in place of the constant
}

// Consumer takes a feed's frames, from when it comes up until it ends. If it
// stalls instead, the context ends: the frames in hand are by then stale.
type Consumer func(context.Context, media.Cadence, <-chan media.Frame) error

// Run has the frames consumed, in real time, until ctx is done, a file ends or
// the consumer fails. A feed from the network is opened again whenever it fails:
// a broadcast must outlive a dropped connection, or a stranger's packet.
func Run(ctx context.Context, c Config, log *slog.Logger, consume Consumer) error {
	if err := c.FFmpeg.Check(); err != nil {
		return err
	}
	args, err := c.arguments()
	if err != nil {
		return err
	}
	for {
		if c.scheme() != "" {
			log.Info("waiting for the feed", "input", c.name())
		}
		wasUp, why := c.read(ctx, args, log, consume)
		if !wasUp {
			why = fmt.Errorf("no video could be decoded from %s (%w); %s", c.name(), why, c.advice())
		}
		failure, consumerFailed := errors.AsType[consumerError](why)
		switch {
		case ctx.Err() != nil:
			return nil
		case consumerFailed:
			return failure.error
		case c.scheme() != "":
			log.Error("the feed is down; viewers are off air until it returns", "why", why)
		case wasUp && errors.Is(why, errEnded):
			return nil
		default:
			return why
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return nil
		}
	}
}

var (
	errEnded   = errors.New("the input ended")
	errStalled = errors.New("no picture came in time")
)

// consumerError is a failure that opening the feed again would not mend.
type consumerError struct{ error }

// read runs ffmpeg once, and says why it stopped.
func (c Config) read(ctx context.Context, args []string, log *slog.Logger, consume Consumer) (wasUp bool, why error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	decoder, err := c.FFmpeg.Start(ctx, args...)
	if err != nil {
		return false, err
	}

	watchdog := time.AfterFunc(cmp.Or(c.openLimit, openLimit), func() { stop(errStalled) })
	if c.Listen || c.scheme() == "" {
		watchdog.Stop()
	}
	var waiting backlog
	var consumer sync.WaitGroup
	emit := func(cadence media.Cadence, f media.Frame) {
		if !wasUp {
			log.Info("the feed is up", "fps", math.Round(100*cadence.FPS())/100)
			wasUp, waiting = true, newBacklog(int(math.Ceil(cadence.FPS())), log)
			consumer.Go(func() {
				if err := consume(ctx, cadence, waiting.frames); err != nil {
					stop(consumerError{err})
				}
			})
		}
		if c.hurries() {
			waiting.addOrWait(ctx, f)
		} else {
			watchdog.Reset(stallLimit)
			waiting.add(f)
		}
	}
	err = readAVI(bufio.NewReader(decoder.Out), c.Size.PictureLen(), &pacer{segment: c.Segment, mostFPS: float64(cmp.Or(c.FPS, MostFPS)), emit: emit})
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		stop(err)
	}
	err = decoder.Wait()
	if watchdog.Stop(); wasUp {
		close(waiting.frames)
	}
	switch consumer.Wait(); {
	case ctx.Err() != nil:
		return wasUp, context.Cause(ctx)
	case err == nil:
		return wasUp, errEnded
	}
	return wasUp, errors.New(strings.ReplaceAll(err.Error(), c.Input, c.name()))
}

func (c Config) hurries() bool { return c.Hurry && !c.Loop && isFile(c.Input) }

// scheme returns "" unless the input is on the network.
func (c Config) scheme() string {
	scheme, _, isURL := strings.Cut(c.Input, "://")
	if !isURL || scheme == "file" {
		return ""
	}
	return scheme
}

// name is the input without the parts that may hold a passphrase or stream key.
func (c Config) name() string {
	if u, err := url.Parse(c.Input); err == nil && c.scheme() != "" {
		return u.Scheme + "://" + u.Host
	}
	return c.Input
}

// advice is what to do about an input that has given no picture.
func (c Config) advice() string {
	switch {
	case c.Listen:
		return "check that the address is this machine's and free, and that the sender sends video"
	case c.scheme() == "srt" || c.scheme() == "rtmp":
		return "check that ffplay can play it, or add --listen to wait for a sender such as OBS"
	}
	return "check that ffplay can play it"
}

func (c Config) arguments() ([]string, error) {
	// By default ffmpeg studies a feed for five seconds, which then come in a rush.
	// It decodes with a thread for each core, and each thread holds back a frame.
	// And it takes pictures that do not name their colours for standard definition.
	args := append([]string{"-analyzeduration", "500000", "-threads", "3", "-colorspace", "bt709"}, c.Options...)
	input := c.Input
	switch scheme := c.scheme(); {
	case c.Listen && scheme == "srt":
		args = append(args, "-mode", "listener")
	case c.Listen && scheme == "rtmp":
		args = append(args, "-listen", "1")
	case c.Listen:
		return nil, fmt.Errorf("cannot listen at %s; give an address such as srt://0.0.0.0:9000 or rtmp://127.0.0.1:1935/live", c.name())
	case input == TestPattern:
		args = append(args, "-re", "-f", "lavfi")
		input = fmt.Sprintf("testsrc2=s=%dx%d:r=%d[out0];sine=f=220:b=4[out1]", c.Size.Width, c.Size.Height, cmp.Or(c.FPS, testFPS))
	case c.hurries():
	case isFile(input) && c.Loop:
		args = append(args, "-re", "-stream_loop", "-1")
	case isFile(input):
		args = append(args, "-re")
	}
	// Fit the picture, as it is meant to be displayed, and put bars round it. One
	// that is within 2% of the right shape is stretched instead, which nobody sees.
	fit := func(side int, wanted string) string {
		return fmt.Sprintf("'if(gt(%s,0.98*%d),%[2]d,2*trunc(%[1]s/2+0.01))'", wanted, side)
	}
	w, h := c.Size.Width, c.Size.Height
	picture := fmt.Sprintf("bwdif=mode=send_field:deint=interlaced,scale=%s:%s:out_color_matrix=bt709:out_range=tv,format=yuv420p,pad=%d:%d:-1:-1",
		fit(w, fmt.Sprint(h, "*dar")), fit(h, fmt.Sprint(w, "/dar")), w, h)
	return append(args, "-i", input, "-fps_mode", "vfr",
		"-map", "0:v:0", "-filter:v:0", picture, "-c:v:0", "rawvideo",
		// Raw pictures have no room for captions. A corner of each, as MPEG-2, has,
		// whatever the feed's own codec, and costs next to nothing.
		"-map", "0:v:0", "-filter:v:1", "crop=16:16,format=yuv420p", "-c:v:1", "mpeg2video", "-flags:v:1", "+low_delay", "-threads:v:1", "1", "-enc_time_base:v:1", "1:120",
		// async holds the sound to its timestamps, across gaps and drifting clocks.
		"-map", "0:a:0?", "-af", "aresample=async=1000:first_pts=0", "-c:a", "pcm_s16le",
		"-ar", fmt.Sprint(media.SampleRate), "-ac", fmt.Sprint(media.Channels),
		// Should the sound stop, pictures wait two seconds for it at most.
		"-max_interleave_delta", "2000000", "-f", "avi", "pipe:1"), nil
}

func isFile(path string) bool {
	info, err := os.Stat(strings.TrimPrefix(path, "file://"))
	return err == nil && info.Mode().IsRegular()
}
