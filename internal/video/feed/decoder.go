package feed

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

// lookEvery is how often a listener is looked at, to see whether it has been called.
const lookEvery = time.Second

// mostSpoilt is how many seconds may have errors in place of sound, with none between them, before a feed is opened again.
const mostSpoilt = 3

// endSlack is by how many seconds a playlist's pictures may be shorter than it says.
const endSlack = 0.5

// decode gives a pacer all that ffmpeg makes of the input. It calls uncalled now and then, for as long as a listener has no caller.
func (c Config) decode(ctx context.Context, p *pacer, uncalled func()) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	decoder, err := c.open(ctx)
	if err != nil {
		return err
	}
	p.playlist, p.stored, p.film = c.playlist, isFile(c.Input), c.paced && !c.playlist && c.past != nil
	var finished list
	if p.playlist || p.stored && slices.Contains(playlists, strings.ToLower(filepath.Ext(c.Input))) {
		p.fragment = sync.OnceValue(func() int64 {
			l, err := c.readList(ctx)
			if c.past != nil {
				c.past.edition, finished = l.edition, l
				missed, _ := decoder.Missed()
				c.past.shifted = missed == l.first+1
			}
			if err == nil && c.past != nil {
				c.past.live = l.edition == ""
			}
			return l.fragment
		})
	}
	if p.fragment != nil || p.film {
		defer readAhead(p)()
	}
	if c.Loop && p.stored {
		return c.loop(ctx, stop, decoder, p)
	}
	go func() {
		for ticks := time.Tick(lookEvery); c.takesOneCaller() && ctx.Err() == nil; <-ticks {
			if !c.isCalled(decoder.Process) {
				uncalled()
			}
		}
	}()
	var lost, late bool
	if c.scheme() != "" {
		p.emit = watchSound(decoder.Process, p, func() {
			// If it was waited for in vain, a sender that begins again would only be as late again.
			if lost = lost || (p.sound.begun || !c.patient) && c.movesOn(ctx); lost {
				late = !p.sound.begun
				stop()
			}
		})
	}
	if err = c.play(ctx, decoder, decoder.Out, p, stop); late {
		return errLateSound
	} else if lost {
		return errors.New("its sound can no longer be decoded, and may have changed codec or track")
	}
	// ffmpeg warns too of a segment that it could only not fetch early, so the pictures must also have stopped short.
	_, highest := decoder.Missed()
	missed := finished.segments > 0 && highest >= finished.segments && float64(p.next) < (finished.seconds-endSlack)*p.cadence.FPS()
	// What is refused has one more try, and so has what will come round again. Otherwise a server that is failing has as many as it needs.
	if missed && (decoder.Refused() || c.Loop) {
		p.flawed = true
	} else if missed && err == nil {
		return errors.New("its last segments could not be fetched")
	}
	return err
}

// readAhead changes a pacer's emit. Once sound is known to lag, a segment's pictures must all be decoded before any can go,
// so that is done while the last frames of the one before are played. It returns a function that waits for those.
func readAhead(p *pacer) (wait func()) {
	emit, ahead := p.emit, make(chan func(), 2*MostFPS)
	var player sync.WaitGroup
	player.Go(func() {
		for play := range ahead {
			play()
		}
	})
	p.emit = func(cadence media.Cadence, f media.Frame) {
		if p.soundLag == 0 {
			emit(cadence, f)
		} else {
			ahead <- func() { emit(cadence, f) }
		}
	}
	return func() { close(ahead); player.Wait() }
}

// watchSound adds to a pacer's emit. It calls lost if sound keeps coming, and none of it can be
// decoded, or it is on a new track. ffmpeg chooses its tracks and decoders only as it starts, though a transport stream may change both.
func watchSound(decoder *ffmpeg.Process, p *pacer, lost func()) func(media.Cadence, media.Frame) {
	emit, said, spoilt := p.emit, int64(0), 0
	return func(cadence media.Cadence, f media.Frame) {
		if emit(cadence, f); p.next%int64(math.Ceil(cadence.FPS())) != 0 {
			return
		}
		before := said
		if said = decoder.SoundErrors(); !p.sound.begun && !decoder.NewSound() || p.sound.begun && p.sound.end > p.frameTime(p.next)-media.SampleRate {
			spoilt = 0
		} else if said > before || decoder.NewSound() {
			if spoilt++; spoilt == mostSpoilt {
				lost()
			}
		}
	}
}

// opening is the ffmpeg that begins the input, and the parts that follow, if it is played in parts.
type opening struct {
	*ffmpeg.Process
	parts *parts
}

func (c Config) open(ctx context.Context) (o opening, err error) {
	if o.parts = c.openParts(); o.parts == nil {
		o.Process, err = c.start(ctx)
	} else {
		o.parts.forget = context.AfterFunc(ctx, o.parts.close)
		o.Process, err = o.parts.start(ctx, c)
	}
	return o, err
}

// play drains an opening's ffmpeg, and then one for each further part. It fails only as the last does.
func (c Config) play(ctx context.Context, o opening, out io.Reader, p *pacer, kill func()) error {
	recall := func() {}
	if p.stored {
		p.scout, recall = c.newScout(ctx)
	}
	err := c.drain(o.Process, out, p, kill)
	recall()
	if p.scout = nil; o.parts == nil {
		return err
	}
	defer o.parts.close()
	defer o.parts.forget()
	if err != nil && !c.apart && ffmpeg.Overfull.MatchString(err.Error()) { // it will have another try
		return err
	}
	for ctx.Err() == nil && o.parts.goesOn() {
		// A later part has no second try, so its pictures do not wait for its sound. But ffmpeg refuses a pipe with no track for it.
		c.apart = !o.parts.silent
		var decoder *ffmpeg.Process
		if decoder, err = o.parts.start(ctx, c); err != nil {
			break
		}
		err = c.drain(decoder, decoder.Out, p, kill)
	}
	return err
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
	var err error
	if decoder.Aside == nil {
		err = readMatroska(bufio.NewReader(out), c.Size.PictureLen(), p)
	} else {
		defer decoder.Aside.Close()
		err = readApart(bufio.NewReader(out), decoder.Aside, c.Size.PictureLen(), p, kill)
	}
	if isEnd(err) {
		err = decoder.Wait()
		if p.flawed = decoder.Complained(); err != nil && c.apart && p.next > 0 && ffmpeg.EmptyTrack.MatchString(err.Error()) {
			return nil
		}
		return err
	}
	kill()
	decoder.Wait()
	return err
}

// loop opens the file afresh each time round, since in some kinds ffmpeg cannot find its way back to the start.
// The next ffmpeg is started a round ahead, so that no time is lost. A file too short for that is played from memory.
func (c Config) loop(ctx context.Context, kill func(), decoder opening, p *pacer) error {
	for round := (recording{most: MostFPS * c.Size.PictureLen()}); ; {
		next, err := c.open(ctx)
		if err == nil {
			before := p.next
			if err = c.play(ctx, decoder, io.TeeReader(decoder.Out, &round), p, kill); err == nil && p.next > before {
				for ctx.Err() == nil && round.most >= 0 && (decoder.parts == nil || decoder.parts.cuts == 0) {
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
