package encode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"golang.org/x/sync/errgroup"

	"layermesh/internal/video/feed"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

const (
	// reportEvery is how many segments each report of the load covers.
	reportEvery = 10
	// Beyond tooBusy percent of the time, one hard scene puts the encoder behind live.
	tooBusy = 90
	// inProgress bounds the segments that are inside the workers. It is only ever a few.
	inProgress = 256
)

// encoder deals frames to its workers, and gathers what they make into segments.
type encoder struct {
	reel       *Reel
	cadence    media.Cadence
	renditions []rendition
	video      []*worker // for each rendition
	sound      *worker
	dealt      chan asides // for each segment that has been dealt whole
	dog        watchdog
	placed     func(media.Moment)
}

// asides is what goes in a segment without passing through a worker.
type asides struct {
	captions [][]byte // of each frame
	events   []timed.Event
	moment   media.Moment // of the first frame
}

// Run encodes frames until they end, and emits each segment's layers. The last
// segment is filled out with its last picture, in silence. If a worker hangs, it returns [ErrHung].
func Run(ctx context.Context, c Config, cadence media.Cadence, frames <-chan media.Frame, log *slog.Logger, emit func(layers [][]byte) error) error {
	return (&Reel{Frames: frames}).Run(ctx, c, cadence, log, emit)
}

// Run is the function of that name, but may be called again after [ErrHung].
func (r *Reel) Run(ctx context.Context, c Config, cadence media.Cadence, log *slog.Logger, emit func(layers [][]byte) error) error {
	watched, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	group, ctx := errgroup.WithContext(watched)
	r.given = 0
	e := &encoder{reel: r, cadence: cadence, renditions: c.renditions(cadence), dealt: make(chan asides, inProgress), placed: c.Placed}
	e.sound = startWorker(ctx, group, &e.dog, c.FFmpeg, c.soundArguments())
	for j, r := range e.renditions {
		log.Info("encoding", "layer", j+1, "size", fmt.Sprintf("%dx%d", r.size.Width, r.size.Height), "fps", fmt.Sprintf("%.4g", r.cadence.FPS()), "video_kbps", r.kbps, "codec", c.Codec)
		e.video = append(e.video, startWorker(ctx, group, &e.dog, c.FFmpeg, c.videoArguments(r)))
	}
	group.Go(func() error { return e.deal(ctx) })
	group.Go(func() error { return e.gather(ctx, log, emit) })
	go e.dog.watch(ctx, c.Clock, fail)
	err := group.Wait()
	if err != nil && context.Cause(watched) == ErrHung {
		return ErrHung
	}
	return err
}

func (e *encoder) deal(ctx context.Context) error {
	defer func() {
		for _, w := range append(e.video, e.sound) {
			close(w.in)
		}
		close(e.dealt)
		e.dog.draining.Store(true)
	}()
	var (
		f       media.Frame
		aside   asides
		samples int64
	)
	for n := int64(0); ; n++ {
		waited := e.dog.excuse()
		next, ok := e.reel.next(ctx)
		switch waited(); {
		case ctx.Err() != nil:
			return ctx.Err()
		case ok:
			f = next
		case len(aside.captions) > 0:
			f = media.Frame{Picture: f.Picture}
		default: // the last packet reaches beyond the last picture
			return send(ctx, e.sound.in, make([]byte, media.PacketSamples*media.SampleLen))
		}

		// Frames differ by a sample in their share of the sound, so after some
		// have been dropped, the rest may be one out.
		sound := make([]byte, (e.cadence.Ticks(n+1, media.SampleRate)-samples)*media.SampleLen)
		if had := copy(sound, f.Sound); had > 0 {
			copy(sound[had:], f.Sound[had-media.SampleLen:])
		}
		samples += int64(len(sound) / media.SampleLen)
		err := send(ctx, e.sound.in, sound)
		for j, r := range e.renditions {
			if err == nil && n%int64(r.every) == 0 {
				err = send(ctx, e.video[j].in, f.Picture)
			}
		}
		into := time.Duration(e.cadence.Ticks(int64(len(aside.captions)), int64(time.Second)))
		if len(aside.captions) == 0 {
			aside.moment = f.Moment
		} else if !f.Moment.Made.IsZero() { // by now, more of a backlog may have been seen
			aside.moment.Made = slices.MinFunc([]time.Time{aside.moment.Made, f.Moment.Made.Add(-into)}, time.Time.Compare)
		}
		for _, event := range f.Events {
			event.At = into
			aside.events = append(aside.events, event)
		}
		if aside.captions = append(aside.captions, f.Captions); err == nil && len(aside.captions) == e.cadence.Frames {
			err, aside = send(ctx, e.dealt, aside), asides{}
		}
		if err != nil {
			return err
		}
	}
}

func (e *encoder) gather(ctx context.Context, log *slog.Logger, emit func([][]byte) error) error {
	var n, size int64
	for aside := range e.dealt {
		layers, err := e.segment(ctx, n, aside.captions)
		if err == nil {
			layers[0] = timed.Append(layers[0], aside.events, log)
			if e.placed != nil {
				e.placed(aside.moment)
			}
			waited := e.dog.excuse()
			err = emit(layers)
			waited()
		}
		if err != nil {
			return err
		}
		e.reel.release(e.cadence.Frames)
		for _, l := range layers {
			size += int64(len(l))
		}
		if n++; n%reportEvery == 0 {
			e.report(log.With("segments", n), size)
			size = 0
		}
	}
	return nil
}

// segment returns the n'th segment's layers.
func (e *encoder) segment(ctx context.Context, n int64, captions [][]byte) (layers [][]byte, err error) {
	layers = make([][]byte, len(e.renditions))
	for j, r := range e.renditions {
		t, err := e.video[j].take(ctx, r.cadence.Frames)
		if err == nil {
			err = r.finish(&t, n, captions)
		}
		if err == nil {
			layers[j], err = t.Append(nil, uint32(n+1))
		}
		if err != nil {
			return nil, fmt.Errorf("cannot encode layer %d: %w", j+1, err)
		}
	}
	t, err := e.packets(ctx, n)
	if err != nil {
		return nil, fmt.Errorf("cannot encode the sound: %w", err)
	}
	layers[0], err = t.Append(layers[0], uint32(n+1))
	return layers, err
}

// packets returns the sound that begins within the n'th segment.
func (e *encoder) packets(ctx context.Context, n int64) (media.Track, error) {
	before := func(n int64) int64 {
		return (e.cadence.Ticks(n*int64(e.cadence.Frames), media.SampleRate) + media.PacketSamples - 1) / media.PacketSamples
	}
	if n == 0 { // the very first packet only primes the decoder, and would make the rest late
		if _, err := e.sound.take(ctx, 1); err != nil {
			return media.Track{}, err
		}
	}
	t, err := e.sound.take(ctx, int(before(n+1)-before(n)))
	t.Scale, t.Start = media.SampleRate, uint64(before(n)*media.PacketSamples)
	for _, s := range t.Samples {
		s.Duration = media.PacketSamples
	}
	return t, err
}

// finish gives the pictures of the n'th segment their times and their captions.
// However an encoder reorders them, the first is shown as the segment starts, so
// that one rendition can follow another.
func (r rendition) finish(t *media.Track, n int64, captions [][]byte) error {
	var units h264.AVCC
	if units.Unmarshal(t.Samples[0].Payload) != nil || !h264.IsRandomAccess(units) {
		return errors.New("the encoder did not begin a segment with a key frame; choose another with --codec")
	}
	var at int64
	shown := make([]int64, len(t.Samples))
	for i, s := range t.Samples {
		shown[i], at = at+int64(s.PTSOffset), at+int64(s.Duration)
	}
	inOrder := slices.Sorted(slices.Values(shown))
	ticks := func(i int) int64 { return r.cadence.Ticks(n*int64(r.cadence.Frames)+int64(i), media.VideoScale) }
	t.Scale, t.Start = media.VideoScale, uint64(ticks(0))
	for i, s := range t.Samples {
		place, _ := slices.BinarySearch(inOrder, shown[i])
		s.Duration, s.PTSOffset, s.IsNonSyncSample = uint32(ticks(i+1)-ticks(i)), int32(ticks(place)-ticks(i)), i > 0
		s.Payload = media.AddCaptions(s.Payload, bytes.Join(captions[place*r.every:][:r.every], nil))
	}
	return nil
}

// report logs the rate and the load of the latest segments, which had so many bytes.
func (e *encoder) report(log *slog.Logger, size int64) {
	var busy time.Duration
	for _, w := range e.video {
		busy = max(busy, time.Duration(w.busy.Swap(0)))
	}
	span := reportEvery * e.cadence.Length
	if log = log.With("kbps", size*8/span.Milliseconds(), "busy_percent", int(100*busy/span)); 100*busy > tooBusy*span {
		log.Warn("the encoder has no time to spare; " + feed.Remedy)
	} else {
		log.Info("encoded")
	}
}
