package source

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
)

const (
	// plainName is a file's, with no room for a protocol's.
	plainName = `([A-Za-z]:[/\\])?([^:|]*|[\w.-]*/[^|]*)`
	// plainFilter makes a pattern or a tone, or reads a file.
	plainFilter = `(\[\w+\])*((testsrc2?|smpte(hd)?bars|color|sine|anullsrc)(=[\w=:.#/@-]*)?|a?movie=[\w./-]+)(\[\w+\])*`
)

var (
	plainFiles = regexp.MustCompile(`^(file:.*|` + plainName + `|concat:` + plainName + `(\|` + plainName + `)*)$`)
	plainGraph = regexp.MustCompile(`^` + plainFilter + `([;,]` + plainFilter + `)*$`)
	secret     = regexp.MustCompile(`(?i)//[^/ ]+@|secret=|passphrase|streamid|-(secret|srtp_in_params|headers|cookies|rtmp_\w+)\b`)

	// devices take a name that is not an address.
	devices = strings.Fields("v4l2 video4linux2 avfoundation dshow decklink x11grab gdigrab kmsgrab fbdev")
	formats = strings.Fields("lavfi mpegts mpeg flv live_flv mp4 mov matroska webm avi mxf nut h264 hevc mjpeg mpjpeg rawvideo yuv4mpegpipe image2 hls dash")
)

// prepareLocal is for files, pipes and devices, and for whatever else only ffmpeg can open. That has more ways
// to listen than can be listed. So without the operator's word it is given only what is known not to, and may use no other protocol.
func (s *Source) prepareLocal() error {
	const unknown = "%s is not known to keep strangers from broadcasting as you; do without it, or add --allow-any-sender if only your own machines can reach this one"
	if info, err := os.Stat(s.Input); err == nil && info.Mode().IsRegular() { // whatever else its name could mean
		s.Input, _ = filepath.EvalSymlinks(s.Input) // to ffmpeg, /dev/stdin would be its own
		s.Input = "file:" + s.Input
	}
	format := s.options.value("-f")
	isDevice, args := slices.Contains(devices, format), append(slices.Concat(s.options...), "-i", s.Input)
	names := []string{strings.TrimPrefix(strings.TrimPrefix(s.Input, "file://"), "file:")}
	if list, several := strings.CutPrefix(s.Input, "concat:"); several {
		names = strings.Split(list, "|")
	}
	isStdin := slices.Contains([]string{"-", "pipe:", "pipe:0"}, s.Input)
	isFile := isStdin || !isDevice && format != "lavfi" && plainFiles.MatchString(s.Input) && !strings.EqualFold(filepath.Ext(s.Input), ".sdp")
	s.Remote = s.Remote || !isFile && !isDevice && format != "lavfi"
	switch err := s.options.only(slices.Concat(decoding, capturing), unknown); {
	case s.Remote && secret.MatchString(strings.Join(args, " ")):
		return errors.New("only ffmpeg can open that kind of address, and other users of this machine could read its secret; send the feed by SRT, RTMP, RTSP or HTTP")
	case s.AnySender:
	case err != nil:
		return err
	case format != "" && !isDevice && !slices.Contains(formats, format):
		return fmt.Errorf(unknown, "-f "+format)
	case format == "lavfi" && !plainGraph.MatchString(s.Input):
		return fmt.Errorf(unknown, "that graph of filters")
	case s.Remote:
		return fmt.Errorf(unknown, "that kind of address")
	case isFile:
		args = append([]string{"-protocol_whitelist", "file,concat,crypto,data"}, args...)
	}

	info, err := os.Stat(names[0])
	if stdin, _ := os.Stdin.Stat(); isStdin || err == nil && !info.Mode().IsRegular() && os.SameFile(info, stdin) {
		if stdin == nil || stdin.Mode()&os.ModeCharDevice != 0 {
			return errors.New("the feed is the standard input, but nothing is piped to that; name a file or an address")
		}
		s.Open = func(ctx context.Context) (Opening, error) { return stream(Pulled, closing(ctx, os.Stdin)), nil }
		return nil
	}
	is := func(mode os.FileMode) bool { return err == nil && info.Mode()&mode != 0 }
	s.Returns = s.options.value("-t", "-to") == "" && (isDevice || is(os.ModeCharDevice) || is(os.ModeNamedPipe) && filepath.Base(filepath.Dir(names[0])) != "fd")
	s.Open = s.onceChanged(func(ctx context.Context) (Opening, error) {
		switch {
		case format == "lavfi" || isFile && s.options.value("-stream_loop", "-loop") != "":
			return Opening{Pace: Pulled, Args: args}, s.vet(ctx, names[0])
		case !isFile || is(os.ModeCharDevice):
			return Opening{Pace: Pushed, Args: args}, nil
		case is(os.ModeNamedPipe):
			return openPipe(ctx, names[0])
		}
		return s.openFiles(ctx, names, args)
	})
	return nil
}

// openPipe waits for a writer. Nothing can interrupt that, so it is left to go on if the program is ending.
func openPipe(ctx context.Context, name string) (Opening, error) {
	var pipe *os.File
	opened, done := context.WithCancelCause(ctx)
	go func() { var err error; pipe, err = os.Open(name); done(cmp.Or(err, io.EOF)) }()
	if <-opened.Done(); context.Cause(opened) != io.EOF {
		return Opening{}, context.Cause(opened)
	}
	return stream(Pulled, closing(ctx, pipe)), nil
}

func (s *Source) openFiles(ctx context.Context, names, args []string) (Opening, error) {
	var files []io.Reader
	for _, name := range names {
		file, err := os.Open(name)
		if err != nil && !strings.Contains(name, "%") { // which may stand for the numbers of pictures
			return Opening{}, err
		}
		files = append(files, closing(ctx, file))
	}
	r := bufio.NewReaderSize(io.MultiReader(files...), longestHead)
	head, err := peek(r)
	switch {
	case len(head) == 0 && err == io.EOF:
		return Opening{}, errors.New("it is empty")
	case isLadder(head):
		address, _ := playlist.Address(names[0])
		return s.openLadder(ctx, address, func(l *playlist.Ladder) error { return l.Read(ctx) })
	case demux.IsTS(head) || demux.IsFLV(head):
		return stream(Film, r), nil
	}
	return Opening{Pace: Film, Finite: true, Args: args}, nil
}
