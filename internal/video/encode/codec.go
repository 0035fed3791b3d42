package encode

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

const (
	x264 = "libx264"
	// heldBack is how many seconds of pictures x264 may hold. Each further thread
	// holds one, and it looks ahead through the rest. That delays the broadcast by
	// as much, and earns it: see journal/renditions.md.
	heldBack = 0.6
	// It gets a thread for each threadCores of work, up to mostThreads.
	threadCores, mostThreads = 0.4, 6

	// Sound reaches highestHertz. Below stereoKbps it is mono, since two channels would each be ten decibels noisier.
	highestHertz, stereoKbps = 15500, 80
	// Below clearKbps a channel has too few bits to spread so far, and ffmpeg chooses. From ampleKbps, it goes further unasked.
	clearKbps, ampleKbps = 40, 64
)

// preferred lists the encoders that are tried when none is named, best picture first.
var preferred = []string{x264, "h264_nvenc", "h264_qsv", "h264_videotoolbox", "h264_amf", "h264_vaapi", "h264_mf", "libopenh264"}

// FindCodec returns the encoder that c names or, if it names none, the best that
// ffmpeg offers. Either way it has been seen to work: ffmpeg also lists those for
// which the machine has no hardware.
func FindCodec(ctx context.Context, c Config) (string, error) {
	if err := c.FFmpeg.Check(); err != nil {
		return "", err
	}
	offered, err := c.offered(ctx)
	if err != nil {
		return "", err
	}
	candidates := preferred
	if c.Codec != "" {
		candidates = []string{c.Codec}
	}
	var failure error
	for _, codec := range candidates {
		if c.Codec = codec; slices.Contains(offered, codec) {
			err := c.try(ctx)
			if err == nil {
				return codec, nil
			}
			failure = cmp.Or(failure, fmt.Errorf("the encoder %s does not work here (%w); choose another with --codec", codec, err))
		}
	}
	switch {
	case failure != nil:
		return "", failure
	case len(offered) == 0:
		return "", fmt.Errorf("%s has no H.264 encoder; install an ffmpeg that was built with libx264, or name one with --ffmpeg", c.FFmpeg)
	}
	return "", fmt.Errorf("%s has no H.264 encoder named %s; give --codec one of %s", c.FFmpeg, candidates[0], strings.Join(offered, ", "))
}

// offered returns the H.264 encoders that ffmpeg was built with.
func (c Config) offered(ctx context.Context) (names []string, err error) {
	p, err := c.FFmpeg.Start(ctx, "-encoders")
	if err != nil {
		return nil, err
	}
	list, err := io.ReadAll(p.Out)
	for line := range strings.Lines(string(list)) {
		if words := strings.Fields(line); len(words) > 2 && strings.Contains(line, "(codec h264)") {
			names = append(names, words[1])
		}
	}
	return names, cmp.Or(err, p.Wait())
}

// try encodes a blank segment of two frames.
func (c Config) try(ctx context.Context) error {
	blank := make(chan media.Frame, 1)
	blank <- media.Frame{Picture: make([]byte, c.Size.PictureLen())}
	close(blank)
	return Run(ctx, c, media.Cadence{Frames: 2, Length: c.Segment}, blank, slog.New(slog.DiscardHandler), func([][]byte) error { return nil })
}

// fragments has ffmpeg write MP4 that can be read as it comes.
const fragments = "-f mp4 -flush_packets 1 -movflags delay_moov+default_base_moof+skip_trailer"

func (c Config) soundArguments() []string {
	options, channelKbps := "", c.SoundKbps/media.Channels
	if c.SoundKbps < stereoKbps { // ffmpeg's own mix is 3 dB louder
		options, channelKbps = "-af pan=mono|c0=0.5*c0+0.5*c1", c.SoundKbps
	}
	if channelKbps >= clearKbps && channelKbps < ampleKbps {
		options += fmt.Sprint(" -cutoff ", highestHertz)
	}
	return strings.Fields(fmt.Sprintf("-probesize 32 -f s16le -ar %d -ac %d -i pipe:0 %s -c:a aac -b:a %dk %s -frag_duration 100000 pipe:1",
		media.SampleRate, media.Channels, options, c.SoundKbps, fragments))
}

// presetOf returns "" for the encoder's own default.
func (c Config) presetOf(r rendition) string {
	if c.Codec == x264 {
		return cmp.Or(c.Preset, r.effort.preset)
	}
	return c.Preset
}

// x264Options gives only settings that gain by XPSNR as well as by PSNR.
func (c Config) x264Options(r rendition, patterned bool) string {
	threads := min(math.Ceil(r.cores()/threadCores), mostThreads)
	params := fmt.Sprintf("scenecut=0:force-cfr=1:sync-lookahead=0:rc-lookahead=%.0f:psy=0:aq-strength=0.8", max(0, c.heldBack()*r.cadence.FPS()-threads+1))
	if c.Preset == "" {
		params += r.effort.params
	}
	if patterned {
		params += patternParams
	}
	return fmt.Sprintf("-profile:v high -threads %.0f -x264-params %s", threads, params)
}

// rateOptions returns those for the rate and the key frames of a worker that begins at a place in a group.
func rateOptions(r rendition, g stream.Group) string {
	whole, first := shownFrom(r.cadence.Frames, stream.Group{Length: g.Length}), shownFrom(r.cadence.Frames, g)
	rate := 1000 * r.kbps * int(g.Length) * r.cadence.Frames / whole // it takes the fillers for more time
	return fmt.Sprintf("-b:v %[1]d -maxrate %[1]d -bufsize %dk -g %[3]d -force_key_frames expr:not(n)+not(mod(n+%d,%[3]d))", rate, r.kbps, whole, whole-first)
}

func (c Config) videoArguments(r rendition, g stream.Group, patterned bool) []string {
	scaler := "lanczos"
	if r.effort.mostLines > 0 {
		scaler = "bilinear"
	}
	// Raw pictures name no colours. From 7.1, ffmpeg would take them for BT.601, and convert them to what the output names.
	filter := fmt.Sprintf("setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709,scale=%d:%d:flags=%s,setsar=1", r.size.Width, r.size.Height, scaler)
	device, own := "", ""
	switch c.Codec {
	case x264:
		own = c.x264Options(r, patterned)
	case "h264_nvenc":
		own = "-profile:v high -no-scenecut 1 -forced-idr 1"
	case "h264_qsv":
		own = "-profile:v high -forced_idr 1"
	case "h264_vaapi":
		device, filter = "-init_hw_device vaapi=gpu -filter_hw_device gpu", filter+",format=nv12,hwupload"
	}
	args := strings.Fields(fmt.Sprintf("%s -probesize 32 -f rawvideo -pix_fmt yuv420p -video_size %dx%d -framerate %d/%d -i pipe:0 "+
		"-filter_threads 1 -vf %s -fps_mode passthrough -c:v %s %s %s -colorspace bt709 -color_primaries bt709 -color_trc bt709 -color_range tv %s+frag_every_frame",
		device, c.Size.Width, c.Size.Height, int64(r.cadence.Frames)*1e6, r.cadence.Length.Microseconds(),
		filter, c.Codec, own, rateOptions(r, g), fragments))
	if preset := c.presetOf(r); preset != "" {
		args = append(args, "-preset", preset)
	}
	return append(args, "pipe:1")
}
