// Package ffmpeg runs the program of that name, and explains its failures.
package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// lastWait is how long a killed ffmpeg has to end. One that is stuck in a driver never does.
const lastWait = 2 * time.Second

// ErrKilled is for an ffmpeg that was ended from outside, or crashed.
var ErrKilled = errors.New("ffmpeg was killed")

// Program is ffmpeg's name or path.
type Program string

// Check says if the program is not there.
func (p Program) Check() error {
	if _, err := exec.LookPath(string(p)); err != nil {
		return fmt.Errorf("cannot run %s; install ffmpeg 5.1 or later, or name it with --ffmpeg", p)
	}
	return nil
}

// Process is a running ffmpeg.
type Process struct {
	In  io.WriteCloser
	Out io.ReadCloser

	killed <-chan struct{}
	cmd    *exec.Cmd
	said   stderr
}

// Start runs the program until it ends, or the context does.
func (p Program) Start(ctx context.Context, args ...string) (*Process, error) {
	run := &Process{cmd: exec.CommandContext(ctx, string(p), append([]string{"-nostdin", "-v", "error"}, args...)...)}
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
	const interrupted = 255 // by a signal that it could catch
	err := p.cmd.Wait()
	if err == nil {
		return nil
	} else if code := p.cmd.ProcessState.ExitCode(); code < 0 || code == interrupted && len(p.said) == 0 {
		return fmt.Errorf("%w: %w", ErrKilled, err)
	}
	// Its first complaint is passed on as it stands. The rest are usually consequences.
	if complaint, _, _ := strings.Cut(strings.TrimSpace(string(p.said)), "\n"); complaint != "" {
		return errors.New("ffmpeg: " + strings.TrimSpace(complaint))
	}
	return fmt.Errorf("ffmpeg: %w", err)
}

// stderr keeps the start of what ffmpeg says.
type stderr []byte

func (s *stderr) Write(p []byte) (int, error) {
	const longest = 4096
	*s = append(*s, p[:min(len(p), longest-len(*s))]...)
	return len(p), nil
}
