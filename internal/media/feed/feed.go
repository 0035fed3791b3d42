// Package feed gets raw frames, at a fixed size and rate, from anything that
// ffmpeg can read.
package feed

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"time"

	"layermesh/internal/media"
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
)

// Config says where frames come from, and what shape they should have.
type Config struct {
	FFmpeg  string   // the program
	Input   string   // an address, a file or TestPattern
	Listen  bool     // wait at the address for an SRT or RTMP sender
	Loop    bool     // play a file for ever
	Options []string // more of ffmpeg's input options
	Size    media.Size
	FPS     int

	openLimit time.Duration // if set, in place of the constant
}

// Run calls emit with each frame, in real time, until ctx is done or a file
// ends. A feed from the network is opened again whenever it fails: a broadcast
// must outlive a dropped connection, or a stranger's packet.
func Run(ctx context.Context, c Config, log *slog.Logger, emit func(media.Frame)) error {
	if _, err := exec.LookPath(c.FFmpeg); err != nil {
		return fmt.Errorf("cannot run %s; install ffmpeg, or name it with --ffmpeg", c.FFmpeg)
	}
	args, err := c.arguments()
	if err != nil {
		return err
	}
	for {
		if c.scheme() != "" {
			log.Info("waiting for the feed", "input", c.name())
		}
		frames, why := c.read(ctx, args, log, emit)
		if frames == 0 {
			why = fmt.Errorf("no video could be decoded from %s (%w); %s", c.name(), why, c.advice())
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case c.scheme() != "":
			log.Error("the feed is down; viewers are off air until it returns", "why", why)
		case frames > 0 && errors.Is(why, errEnded):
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

// read runs ffmpeg once, and says why it stopped.
func (c Config) read(ctx context.Context, args []string, log *slog.Logger, emit func(media.Frame)) (frames int, why error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	cmd := exec.CommandContext(ctx, c.FFmpeg, args...)
	var complaint firstLine
	cmd.Stderr = &complaint
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, err
	}

	watchdog := time.AfterFunc(cmp.Or(c.openLimit, openLimit), func() { stop(errStalled) })
	defer watchdog.Stop()
	if c.Listen || c.scheme() == "" {
		watchdog.Stop()
	}
	err = readAVI(bufio.NewReader(stdout), c.Size.PictureLen(), media.SoundLen(c.FPS), func(f media.Frame) {
		if frames++; frames == 1 {
			log.Info("the feed is up")
		}
		watchdog.Reset(stallLimit)
		emit(f)
	})
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		stop(err)
	}
	switch err = cmd.Wait(); {
	case ctx.Err() != nil:
		return frames, context.Cause(ctx)
	case err == nil:
		return frames, errEnded
	case complaint.text != "":
		return frames, errors.New("ffmpeg: " + strings.ReplaceAll(complaint.text, c.Input, c.name()))
	}
	return frames, fmt.Errorf("ffmpeg: %w", err)
}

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
	args := append([]string{"-nostdin", "-v", "error", "-analyzeduration", "500000"}, c.Options...)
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
		input = fmt.Sprintf("testsrc2=s=%dx%d:r=%d[out0];sine=f=220:b=4[out1]", c.Size.Width, c.Size.Height, c.FPS)
	case isFile(input) && c.Loop:
		args = append(args, "-re", "-stream_loop", "-1")
	case isFile(input):
		args = append(args, "-re")
	}
	picture := fmt.Sprintf("yadif=deint=interlaced,fps=%d,"+
		// Fit the picture, as it is meant to be displayed, and put bars round it.
		"scale='2*trunc(min(%[2]d,%[3]d*dar)/2+0.01)':'2*trunc(min(%[3]d,%[2]d/dar)/2+0.01)':out_color_matrix=bt709:out_range=tv,"+
		"format=yuv420p,pad=%[2]d:%[3]d:-1:-1", c.FPS, c.Size.Width, c.Size.Height)
	return append(args, "-i", input,
		"-map", "0:v:0", "-vf", picture, "-fps_mode", "cfr", "-c:v", "rawvideo",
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

// firstLine keeps ffmpeg's first complaint, of which the rest are usually consequences.
type firstLine struct{ text string }

func (l *firstLine) Write(p []byte) (int, error) {
	if l.text == "" {
		line, _, _ := strings.Cut(string(p), "\n")
		l.text = strings.TrimSpace(line)
	}
	return len(p), nil
}
