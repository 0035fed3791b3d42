// Package ffmpeg runs the program of that name, and explains its failures.
package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// lastWait is how long a killed ffmpeg has to end. One that is stuck in a driver never does.
const lastWait = 2 * time.Second

// Verbose, among the arguments, lets [Process.Accepted] work.
var Verbose = []string{"-v", "level+verbose"}

// Warning, or [Verbose], lets [Process.NewSound], [Process.Missed] and [Process.Refused] work.
var Warning = []string{"-v", "level+warning"}

var (
	// An option for input that is not a decoder's or a filter's.
	openingOption = regexp.MustCompile(`^  (-\w+) +<(\w+)> +[E.]D\.\.\.`)
	// A line from the decoder of a kind of sound that transport streams carry.
	soundDecoder = regexp.MustCompile(`^\[(aac|mp[123]|e?ac3|opus|dca|s302m)\w* @`)
	// It only warns of a playlist's segment that it cannot fetch, and goes on to the next.
	missedSegment = regexp.MustCompile(`Failed to open segment (\d+) `)
	// These find no fault with the request, but with its moment.
	comeAgain = regexp.MustCompile(`HTTP error (408|429)`)
	// level is how a verbose ffmpeg marks a complaint.
	level = regexp.MustCompile(`\[(panic|fatal|error)\] `)
)

// Program is ffmpeg's name or path.
type Program string

// Check says if the program is not there.
func (p Program) Check() error {
	if _, err := exec.LookPath(string(p)); err != nil {
		return fmt.Errorf("cannot run %s; install ffmpeg 5.1 or later, or name it with --ffmpeg", p)
	}
	return nil
}

// Protocols returns those that the program has for input, such as "srt".
func (p Program) Protocols(ctx context.Context) []string {
	run, err := p.Start(ctx, "-protocols")
	if err != nil {
		return nil
	}
	defer run.Wait()
	list, _ := io.ReadAll(run.Out)
	inputs, _, _ := strings.Cut(string(list), "Output:")
	_, inputs, _ = strings.Cut(inputs, "Input:")
	return strings.Fields(inputs)
}

// OpeningOptions returns the names of the options that the program's protocols and input formats take, and of those whose value is any text.
func (p Program) OpeningOptions(ctx context.Context) (names, texts []string) {
	run, err := p.Start(ctx, "-h", "full")
	if err != nil {
		return nil, nil
	}
	defer run.Wait()
	help, _ := io.ReadAll(run.Out)
	for line := range strings.Lines(string(help)) {
		if !strings.Contains(line, "D...") { // there is a megabyte of them, which is slow to match
			continue
		}
		match := openingOption.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		names = append(names, match[1])
		if kind := match[2]; kind == "string" || kind == "binary" || kind == "dictionary" {
			texts = append(texts, match[1])
		}
	}
	return names, texts
}

// SecondPipe names an output that comes to [Process.Aside]. Windows cannot pass one on.
const SecondPipe, HasSecondPipe = "pipe:3", runtime.GOOS != "windows"

// With these words ffmpeg gives up on a track that has had no packet: as it holds too many of the
// others, or at the end of its input. They are its reason, whatever it has complained of before.
var (
	Overfull   = regexp.MustCompile(`Too many packets buffered`)
	EmptyTrack = regexp.MustCompile(`Cannot determine format of input stream|\[abuffer @ .* time_base to value 1/0`)
)

// NoPictures is how ffmpeg says that it met none while it studied the input.
var NoPictures = regexp.MustCompile(`Stream map .0:v:0. matches no streams`)

// Process is a running ffmpeg.
type Process struct {
	In  io.WriteCloser
	Out io.ReadCloser
	// Aside is nil unless [SecondPipe] is an output. Its reader closes it.
	Aside *Aside

	killed <-chan struct{}
	cmd    *exec.Cmd
	said   stderr
}

// Start runs the program until it ends, or the context does.
func (p Program) Start(ctx context.Context, args ...string) (*Process, error) {
	quiet := []string{"-v", "error"}
	if slices.Contains(args, Verbose[1]) || slices.Contains(args, Warning[1]) {
		quiet = nil
	}
	run := &Process{cmd: exec.CommandContext(ctx, string(p), slices.Concat([]string{"-nostdin"}, quiet, args)...)}
	run.said.verbose, run.said.apart = quiet == nil, slices.Contains(args, SecondPipe)
	run.killed, run.cmd.Stderr, run.cmd.SysProcAttr = ctx.Done(), &run.said, withParent()
	// It parses what strangers send, so it is shown none of this program's secrets.
	run.cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "LAYERMESH_") })
	run.cmd.Cancel = func() error {
		defer run.In.Close()
		defer run.Out.Close()
		return run.cmd.Process.Kill()
	}
	var err error
	if run.In, err = run.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if run.Out, err = run.cmd.StdoutPipe(); err != nil {
		return nil, err
	}
	for _, pipe := range []any{run.In, run.Out} {
		if file, ok := pipe.(*os.File); ok {
			widen(file)
		}
	}
	if !slices.Contains(args, SecondPipe) {
		return run, run.cmd.Start()
	}
	ours, its, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer its.Close()
	run.Aside, run.cmd.ExtraFiles = &Aside{ours}, []*os.File{its}
	context.AfterFunc(ctx, func() { ours.Close() })
	return run, run.cmd.Start()
}

// Wait returns, in ffmpeg's own words if it has any, why it failed. Nothing more can be read afterwards.
func (p *Process) Wait() error {
	ended := make(chan error, 1)
	go func() { ended <- p.wait() }()
	select {
	case err := <-ended:
		return err
	case <-p.killed:
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(lastWait):
		return errors.New("ffmpeg could not be killed")
	}
}

func (p *Process) wait() error {
	err := p.cmd.Wait()
	switch p.said.endLine(); {
	case err == nil:
		return nil
	case p.said.complaint != "":
		return errors.New("ffmpeg: " + p.said.complaint)
	default:
		return fmt.Errorf("ffmpeg: %w", err)
	}
}

// Accepted reports whether a [Verbose] ffmpeg has taken a caller on SRT.
func (p *Process) Accepted() bool { return p.said.accepted.Load() }

// Complained reports whether ffmpeg has met any error. Even one that cuts its input short need not make it fail.
func (p *Process) Complained() bool { return p.said.complained.Load() }

// Missed returns one more than the number of the first segment of a playlist that could not be fetched, and than the highest. With none, both are 0.
func (p *Process) Missed() (first, highest int64) {
	return p.said.missedFirst.Load(), p.said.missed.Load()
}

// Refused reports whether a web server has said that a request was at fault.
func (p *Process) Refused() bool { return p.said.refused.Load() }

// NewSound reports whether the input has gained a sound track since ffmpeg chose one.
func (p *Process) NewSound() bool { return p.said.newSound.Load() }

// SoundErrors returns how often ffmpeg has failed to decode sound.
func (p *Process) SoundErrors() int64 { return p.said.soundErrors.Load() }

// stderr keeps ffmpeg's first complaint, of which the rest are usually consequences.
type stderr struct {
	apart bool // there is a second pipe, so the first does without an empty track

	verbose   bool
	line      string
	complaint string
	accepted  atomic.Bool

	complained  atomic.Bool
	newSound    atomic.Bool
	soundErrors atomic.Int64
	missed      atomic.Int64
	missedFirst atomic.Int64
	refused     atomic.Bool
}

func (s *stderr) Write(p []byte) (int, error) {
	const longest = 4096
	for part := range strings.Lines(string(p)) { // a line may come in several writes
		if s.line += part; strings.HasSuffix(part, "\n") || len(s.line) > longest {
			s.endLine()
		}
	}
	return len(p), nil
}

func (s *stderr) endLine() {
	if strings.Contains(s.line, "accept streamid") {
		s.accepted.Store(true)
	}
	if strings.Contains(s.line, "New audio stream") {
		s.newSound.Store(true)
	}
	if match := missedSegment.FindStringSubmatch(s.line); match != nil {
		n, _ := strconv.ParseInt(match[1], 10, 64)
		s.missedFirst.CompareAndSwap(0, n+1)
		s.missed.Store(max(s.missed.Load(), n+1))
	}
	if strings.Contains(s.line, "HTTP error 4") && !comeAgain.MatchString(s.line) {
		s.refused.Store(true)
	}
	isError := !s.verbose || level.MatchString(s.line)
	if isError && s.line != "" {
		s.complained.Store(true)
	}
	if isError && soundDecoder.MatchString(s.line) {
		s.soundErrors.Add(1)
	}
	if isError && (s.complaint == "" || Overfull.MatchString(s.line) || NoPictures.MatchString(s.line) || s.apart && EmptyTrack.MatchString(s.line)) {
		s.complaint = strings.TrimSpace(level.ReplaceAllString(s.line, ""))
	}
	s.line = ""
}
