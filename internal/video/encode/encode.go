package encode

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// inProgress bounds the segments that are inside the workers. It is only ever a few.
const inProgress = 256

// Segment is what the encoder makes.
type Segment struct {
	Layers [][]byte
	Ladder []int        // the rates that they were made for
	Moment media.Moment // of the first frame
	// From and To are how far into the source it begins and ends. See [media.Frame.Into].
	From, To time.Duration
	// Stale says that it is too late to be worth sending, and is only to be counted.
	Stale bool
}

// encoder deals frames to its workers, and gathers what they make into segments.
type encoder struct {
	reel       *Reel
	cadence    media.Cadence
	log        *slog.Logger
	ungrouped  bool
	fresh      Timing      // for frames that do not follow on
	crew       *crew       // only for dealing
	spare      *spareMeter // only for gathering; nil if the ladder is fixed
	sound      *worker
	voices     []*voice // only for dealing
	startSound func() *worker
	dealt      chan dealt
	dog        watchdog
}

// dealt is a segment whose frames have all gone to the workers.
type dealt struct {
	plan
	others
	// The rest passes through no worker.
	captions [][]byte // of each frame
	events   []timed.Event
	moment   media.Moment
	from, to time.Duration
	turns    bool // as its first frame does
}

// Run encodes frames until they end, and emits each segment's layers. The last
// segment is filled out with its last picture, in silence. If a worker hangs, it returns [ErrHung].
func Run(ctx context.Context, c Config, cadence media.Cadence, frames <-chan media.Frame, log *slog.Logger, emit func(layers [][]byte) error) error {
	return (&Reel{Frames: frames}).Run(ctx, c, cadence, log, func(s Segment) error { return emit(s.Layers) })
}

// Run is the function of that name, but may be called again after [ErrHung].
func (r *Reel) Run(ctx context.Context, c Config, cadence media.Cadence, log *slog.Logger, emit func(Segment) error) error {
	watched, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	group, ctx := errgroup.WithContext(watched)
	r.given = 0
	e := &encoder{reel: r, cadence: cadence, log: log, ungrouped: c.Ungrouped, fresh: c.newTiming(), dealt: make(chan dealt, inProgress)}
	if c.Advice != nil {
		e.spare = &spareMeter{share: usualSpare}
	}
	start := func(args []string) *worker { return startWorker(ctx, group, &e.dog, c.FFmpeg, args) }
	e.startSound = func() *worker { return start(c.soundArguments()) }
	e.sound, e.crew = e.startSound(), newCrew(c, cadence, log, start)
	group.Go(func() error { return e.deal(ctx) })
	group.Go(func() error { return e.gather(ctx, emit) })
	go e.dog.watch(ctx, c.Clock, fail)
	err := group.Wait()
	if err != nil && context.Cause(watched) == ErrHung {
		return ErrHung
	}
	return err
}

func (e *encoder) deal(ctx context.Context) error {
	defer func() {
		e.crew.dismiss()
		for _, w := range e.sounds() {
			close(w.in)
		}
		close(e.dealt)
		e.dog.draining.Store(true)
	}()
	for n := int64(0); ; n++ {
		first, ok := e.next(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !ok { // the last packet reaches beyond the last picture
			for _, w := range e.sounds() {
				send(ctx, w.in, make([]byte, media.PacketSamples*media.SampleLen)) // which fails only with the context
			}
			return ctx.Err()
		}
		if err := e.dealSegment(ctx, n, first); err != nil {
			return err
		}
	}
}

// next returns false once the frames or the context have ended.
func (e *encoder) next(ctx context.Context) (media.Frame, bool) {
	defer e.dog.excuse()()
	return e.reel.next(ctx)
}

// dealSegment deals the n'th, which begins with a frame that is in hand.
func (e *encoder) dealSegment(ctx context.Context, n int64, f media.Frame) error {
	o, err := e.begin(ctx, n, f)
	if err != nil {
		return err
	}
	d := dealt{plan: e.crew.next(), others: o, moment: f.Moment, from: f.Into, to: f.Into, turns: f.Turns}
	for i := range e.cadence.Frames {
		if i > 0 {
			f = e.after(ctx, f)
		}
		if err := send(ctx, e.sound.in, e.soundOf(f, n*int64(e.cadence.Frames)+int64(i))); err != nil {
			return err
		}
		if err := cmp.Or(d.show(ctx, i, f.Picture), e.dealOthers(ctx, &d.others, f, n, i)); err != nil {
			return err
		}
		d.note(f, time.Duration(e.cadence.Ticks(int64(i), int64(time.Second))), e.cadence.Length/time.Duration(e.cadence.Frames))
	}
	if ctx.Err() != nil { // so the last frames were not real
		return ctx.Err()
	}
	return send(ctx, e.dealt, d)
}

// after returns the frame that follows one. If they have ended, that is its picture again.
func (e *encoder) after(ctx context.Context, f media.Frame) media.Frame {
	if next, ok := e.next(ctx); ok {
		return next
	}
	return media.Frame{Picture: f.Picture, Into: f.Into}
}

// soundOf returns the n'th frame's sound. Frames differ by a sample in their
// share of it, so after some have been dropped, the rest may be one out.
func (e *encoder) soundOf(f media.Frame, n int64) []byte {
	samples := e.cadence.Ticks(n+1, media.SampleRate) - e.cadence.Ticks(n, media.SampleRate)
	sound := make([]byte, samples*media.SampleLen)
	had := copy(sound, f.Sound)
	if had > 0 {
		copy(sound[had:], f.Sound[had-media.SampleLen:])
	}
	return sound
}

// note keeps what goes with a frame, which is so far into the segment, and lasts so long.
func (d *dealt) note(f media.Frame, into, length time.Duration) {
	if lost := f.Into - d.to; lost >= timed.LeastCut {
		f.Events = append(slices.Clip(f.Events), timed.CutEvent(lost))
	}
	d.to = max(d.to, f.Into+length) // one that only fills out the last segment is of no time
	if !f.Moment.Made.IsZero() {    // by now, more of a backlog may have been seen
		d.moment.Made = slices.MinFunc([]time.Time{d.moment.Made, f.Moment.Made.Add(-into)}, time.Time.Compare)
	}
	for _, event := range f.Events {
		event.At = into
		d.events = append(d.events, event)
	}
	d.captions = append(d.captions, f.Captions)
}

func (e *encoder) gather(ctx context.Context, emit func(Segment) error) error {
	var n int64
	timing, news := cmp.Or(e.reel.Timing, new(Timing)), reporter{log: e.log, segment: e.cadence.Length}
	for d := range e.dealt {
		s, err := e.segment(ctx, n, d)
		if err != nil {
			return err
		}
		news.add(s, d.plan)
		if n == 0 && (!d.turns || timing.began.IsZero()) {
			*timing = e.fresh
		}
		if emitted, stale := timing.judge(d, e.cadence.Length); emitted {
			s.Stale = stale
			waited := e.dog.excuse()
			err = emit(s)
			waited()
		}
		if err != nil {
			return err
		}
		e.reel.release(e.cadence.Frames)
		n++
	}
	return nil
}

// segment returns the n'th.
func (e *encoder) segment(ctx context.Context, n int64, d dealt) (Segment, error) {
	layers, err := d.pictures(ctx, n, d.captions)
	if err != nil {
		return Segment{}, err
	}
	t, err := e.packets(ctx, n)
	if err != nil {
		return Segment{}, fmt.Errorf("cannot encode the sound: %w", err)
	}
	layers[0], err = t.Append(layers[0], uint32(n+1))
	if err != nil {
		return Segment{}, err
	}
	layers[0] = timed.Append(layers[0], d.events, e.log)
	if len(layers) > 1 && !e.ungrouped {
		layers[0] = media.MarkGroup(layers[0], d.group)
	}
	s := Segment{Layers: layers, Ladder: d.ladder, Moment: d.moment, From: d.from, To: d.to}
	if e.spare != nil {
		s.Ladder = e.spare.correct(s, d.group)
	}
	layers[0], err = e.appendOthers(ctx, layers[0], n, d.others, t)
	return s, err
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
	return timeSound(t, uint64(before(n)*media.PacketSamples)), err
}

func timeSound(t media.Track, start uint64) media.Track {
	t.Scale, t.Start = media.SampleRate, start
	for _, s := range t.Samples {
		s.Duration = media.PacketSamples
	}
	return t
}
