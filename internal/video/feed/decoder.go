package feed

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"layermesh/internal/video/ffmpeg"
)

// lookEvery is how often a listener is looked at, to see whether it has been called.
const lookEvery = time.Second

// decode gives a pacer all that ffmpeg makes of the input. It calls uncalled now and then, for as long as a listener has no caller.
func (c Config) decode(ctx context.Context, p *pacer, uncalled func()) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	decoder, err := c.start(ctx)
	if err != nil {
		return err
	}
	if c.Loop && isFile(c.Input) {
		return c.loop(ctx, stop, decoder, p)
	}
	go func() {
		for ticks := time.Tick(lookEvery); c.takesOneCaller() && ctx.Err() == nil; <-ticks {
			if !c.isCalled(decoder) {
				uncalled()
			}
		}
	}()
	return c.drain(decoder, decoder.Out, p, stop)
}

func (c Config) start(ctx context.Context) (*ffmpeg.Process, error) {
	decoder, err := c.FFmpeg.Start(ctx, c.arguments()...)
	if err == nil && c.list != "" {
		// If this fails ffmpeg has ended, and says why.
		io.WriteString(decoder.In, c.list)
		decoder.In.Close()
	}
	return decoder, err
}

// drain reads what a decoder writes, to the end.
func (c Config) drain(decoder *ffmpeg.Process, out io.Reader, p *pacer, kill func()) error {
	err := readMatroska(bufio.NewReader(out), c.Size.PictureLen(), p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return decoder.Wait()
	}
	kill()
	decoder.Wait()
	return err
}

// loop opens the file afresh each time round, since in some kinds ffmpeg cannot find its way back to the start.
// The next ffmpeg is started a round ahead, so that no time is lost. A file too short for that is played from memory.
func (c Config) loop(ctx context.Context, kill func(), decoder *ffmpeg.Process, p *pacer) error {
	p.loops = true
	for round := (recording{most: MostFPS * c.Size.PictureLen()}); ; {
		next, err := c.start(ctx)
		if err == nil {
			before := p.next
			if err = c.drain(decoder, io.TeeReader(decoder.Out, &round), p, kill); err == nil && p.next > before {
				for round.most >= 0 && ctx.Err() == nil {
					readMatroska(bytes.NewReader(round.data), c.Size.PictureLen(), p)
				}
				decoder = next
				continue
			}
			decoder = next
		}
		kill()
		decoder.Wait()
		return err
	}
}

// recording keeps what is written to it, unless that is too much.
type recording struct {
	data []byte
	most int // more that it may keep; negative once it has given up
}

func (r *recording) Write(p []byte) (int, error) {
	if r.most = max(r.most-len(p), -1); r.most < 0 {
		r.data = nil
	} else {
		r.data = append(r.data, p...)
	}
	return len(p), nil
}

// isCalled reports whether a listener is known to have taken a caller, and so to be turning others away.
func (c Config) isCalled(decoder *ffmpeg.Process) bool {
	if c.scheme() == "srt" {
		return decoder.Accepted()
	}
	// On TCP ffmpeg says nothing, but it lets go of its port.
	_, port, err := net.SplitHostPort(c.authority())
	if err != nil && c.scheme() == "rtmp" {
		port = "1935"
	} else if err != nil {
		return false
	}
	hosts := []string{c.host()}
	if found, err := net.LookupHost(c.host()); err == nil {
		hosts = found
	}
	free := false
	for _, host := range hosts {
		l, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err == nil {
			free = l.Close() == nil
		} else if l, err = net.Listen("tcp", net.JoinHostPort(host, "0")); err == nil { // so it is the port that is taken
			l.Close()
			return false
		}
	}
	return free
}
