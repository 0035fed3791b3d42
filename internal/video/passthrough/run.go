package passthrough

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

const (
	// The other playlists may be grace behind the base's. A finished one is waited for much longer, since nothing in it expires.
	grace, finishedGrace = 2 * time.Second, 30 * time.Second
	// After running dry, it waits for a segment and refill more before it goes on, so that it does not run dry again at once.
	refill = time.Second
	// The source is said to be silent when a segment is overdue by quiet.
	quiet = 2 * time.Second
	// Once so many segments in a row have lacked a key frame, the ladder no longer fits.
	mostMisfits = 5
	// mostHeld bounds the pictures or packets that are read in search of a time.
	mostHeld = 4096
	// A picture that stands for up to steadyShowings frames may be only a source whose rate has changed: see [timed.Slips].
	steadyShowings = 3
	// A stall may leave a live source a segment and mostSpare further behind than it was joined.
	mostSpare = 3 * second
)

// Health is what has been wrong with the source so far.
type Health struct {
	Lost    time.Duration // of video that was left out
	Held    time.Duration // for which a picture was held, to fill a segment
	Stalled time.Duration
	Silent  time.Duration // for which sound was missing
}

type health struct {
	sync.Mutex
	Health
}

func (h *health) add(to *time.Duration, d time.Duration) {
	h.Lock()
	defer h.Unlock()
	*to += d
}

// Health may be called from any goroutine.
func (l *Ladder) Health() Health {
	l.health.Lock()
	defer l.health.Unlock()
	return l.health.Health
}

// Moment returns that of the first picture of the segment that is being emitted.
func (l *Ladder) Moment() media.Moment { return l.moment }

// Span returns how far into the source that segment begins and ends.
func (l *Ladder) Span() (from, to time.Duration) {
	return duration(l.from - l.zero), duration(l.to - l.zero)
}

// enter notes those of a slot that is about to be numbered.
func (l *Ladder) enter(at slot) {
	if at.number == 0 {
		l.zero = at.from
	}
	outage := ticks(l.line.Outage(at.from))
	l.moment, l.from, l.to = l.renditions[0].pictures[0].moment, at.from+outage, at.to+outage
}

// slot is a segment's place on the broadcast's timeline, in ticks of [media.VideoScale], and the part of the source's that fills it.
type slot struct {
	number        uint32
	start, length int64
	from, to      int64
	whole         bool // or else the source's stretch ends early
}

// Run emits each segment's layers, until a finished playlist is over. A live one that ends is waited for. It fails if the ladder stops fitting.
func (l *Ladder) Run(ctx context.Context, emit func(layers [][]byte) error) error {
	var (
		base, nominal = l.renditions[0], ticks(l.Segment)
		at            slot
		rate          cadence
		due           = time.Now()
		misfits       int
	)
	for {
		l.catchUp(ctx)
		n, lost := l.next(ctx, &at, due)
		if n == 0 {
			return ctx.Err()
		}
		if misfits++; lost == 0 {
			misfits = 0
		} else if l.health.add(&l.health.Lost, duration(lost)); misfits >= mostMisfits {
			return fmt.Errorf("the ladder no longer has a key frame every %v; have its encoder make an IDR picture that often, %s", l.Segment, orEncode)
		} else {
			l.log.Error("video is left out, since the source had no key frame where a segment begins", "lost", duration(lost).Round(time.Millisecond))
		}
		if late := time.Since(due); late > l.Segment/4 && !l.hurry && at.number > 0 {
			due = time.Now().Add(l.Segment + refill)
		}
		at.whole = abs(at.to-at.from-nominal) <= base.slack()+nominal/1000
		l.enter(at)
		length := l.Segment
		if rate.isLong(at, nominal, base.step()) {
			length += length / 1000
		}
		at.number, at.start, at.length = at.number+1, at.start+at.length, int64(length*media.VideoScale/time.Second)
		if !at.whole && !base.ended {
			l.health.add(&l.health.Held, length-duration(at.to-at.from))
		}
		layers, err := l.layers(ctx, at, n, due)
		if err != nil {
			return err
		}
		if !l.hurry {
			base.await(ctx, due, func() bool { return !base.live }) // so that a backlog is seen whole
			select {
			case <-time.After(time.Until(due)):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := emit(layers); err != nil {
			return err
		}
		due = due.Add(length)
	}
}

// next waits for the base's next segment, and sets the source's times of a slot. It returns how many pictures that has, or 0 at
// the end, and how much video was passed over to reach a key frame.
func (l *Ladder) next(ctx context.Context, at *slot, due time.Time) (n int, lost int64) {
	base, nominal := l.renditions[0], ticks(l.Segment)
	ready := func() (sure bool) {
		for ; len(base.pictures) > 0 && !isKey(base.pictures[0]); base.pictures = base.pictures[1:] {
			lost += base.step()
		}
		if len(base.pictures) > 0 {
			at.from = base.pictures[0].shown
			n, at.to, sure = base.cut(at.from+nominal, base.slack()+nominal/1000)
		}
		return sure
	}
	told := false
	for until := due.Add(refill); !base.await(ctx, until, ready); until = until.Add(refill) {
		if base.closed || base.ended && l.hurry || ctx.Err() != nil {
			return 0, 0
		}
		if l.health.add(&l.health.Stalled, refill); !told && time.Since(due) >= quiet {
			l.log.Error("the source has no new segments; waiting for it", "in", base.name)
			told = true
		}
		// What is in hand goes out now, and not whenever the source returns.
		base.ended = base.ended || base.live && !l.hurry && time.Since(due) >= quiet+2*duration(base.longest)
	}
	if told {
		l.log.Info("the source is back")
	}
	return n, lost
}

// catchUp leaves out what a live source has piled up after a stall, or the broadcast would stay that much further behind.
// It keeps as much as last came at once, since a list that comes in bursts, as from a cache, will give no more for that long.
func (l *Ladder) catchUp(ctx context.Context) {
	base := l.renditions[0]
	if !base.live || l.hurry {
		return
	}
	base.await(ctx, time.Now(), func() bool { return len(base.in) == 0 })
	usual := max((sampled-1)*base.longest+max(base.longest, base.burst), 2*ticks(l.Segment)+base.slack())
	var held, passed int64
	for _, p := range base.pictures {
		held += p.frame
	}
	if held <= usual+base.longest+mostSpare {
		return
	}
	// A key frame at the start of a segment is followed by another a segment later.
	for from, p := range base.pictures {
		if held-passed <= usual && isKey(p) && base.keyNear(p.shown+ticks(l.Segment), base.slack()) >= 0 {
			l.log.Error("video is left out, to catch up with the source", "lost", duration(passed).Round(time.Millisecond))
			l.health.add(&l.health.Lost, duration(passed))
			base.pictures = base.pictures[from:]
			return
		}
		passed += p.frame
	}
}

// cadence chooses between a segment's nominal length and a thousandth more. At 29.97 frames a second, key frames that
// come every 60 pictures need the longer. Those that come every 2 s look the same, until one comes a picture early.
type cadence struct {
	long, begun bool
	drift       int64 // of the source's times from the broadcast's
}

func (c *cadence) isLong(at slot, nominal, frame int64) bool {
	if !at.whole {
		return c.long
	}
	span := at.to - at.from
	exactly := func(length int64) bool { return abs(span-length) < nominal/4000 }
	if c.drift += span - nominal; c.long {
		c.drift -= nominal / 1000
	}
	if long := exactly(nominal + nominal/1000); long && (!c.begun || c.drift > frame) {
		*c = cadence{long: true}
	} else if c.long && !long && c.drift < 0 {
		c.long = false
	}
	c.begun = true
	return c.long
}

// layers makes a segment, whose base has so many pictures. It waits for the other playlists until it is due, or for their grace.
func (l *Ladder) layers(ctx context.Context, at slot, n int, due time.Time) (layers [][]byte, err error) {
	base := l.renditions[0]
	late := time.Now().Add(finishedGrace)
	if base.live {
		late = time.Now().Add(grace)
	}
	patience := func(missing bool) time.Time {
		if missing || due.After(late) {
			return due
		}
		return late
	}
	var below []byte
	bases := base.pictures[:n]
	gaps := l.gapsIn(bases, at)
	for j, r := range l.renditions {
		end := at.to
		if j > 0 {
			n, end = r.seek(ctx, at, base.slack(), patience(r.missing))
			n = r.usable(n, bases, at)
		}
		if n > 0 {
			stretched := at.whole && abs(end-at.to) <= max(r.slack(), base.slack())
			if below, err = place(r.pictures[:n], end, stretched, at).Append(nil, at.number); err != nil {
				return nil, fmt.Errorf("%s cannot be packaged: %w", r.name, err)
			}
			r.pictures = r.pictures[n:]
		}
		layers = append(layers, below)
	}
	wasSilent := l.track.silent
	sound, silence := l.track.take(ctx, at, base, patience(wasSilent))
	if l.health.add(&l.health.Silent, silence); l.track.silent && !wasSilent {
		l.log.Error("the sound is missing, or has changed its format; silence stands in for it")
	} else if wasSilent && !l.track.silent {
		l.log.Info("the sound is back")
	}
	layers[0], err = sound.Append(layers[0], at.number)
	layers[0] = timed.Append(layers[0], append(base.cues.Take(at.from, at.to), gaps...), l.log)
	return layers, err
}

// gapsIn returns the events that tell of any pictures that a slot lacks, so that the one before is held.
func (l *Ladder) gapsIn(pictures []picture, at slot) (events []timed.Event) {
	base, damaged, times := l.renditions[0], slices.ContainsFunc(pictures, isDamaged), timesOf(pictures, at)
	usual, frame := usualStep(times), max(pictures[0].frame, pictures[len(pictures)-1].frame)
	for i := 1; i < len(times); i++ {
		var lost time.Duration
		var doubted float64
		switch step := times[i] - times[i-1]; {
		case step > steadyShowings*frame+frame/2:
			lost = duration(step - frame)
		case damaged && timed.IsSlip(float64(step)/usual):
			lost = duration(step - int64(usual))
		case base.live:
			doubted = float64(step)/usual - 1
		}
		slip := duration(int64(l.strides.next(doubted) * usual))
		if lost += l.slips.Next(slip, false); lost > 0 {
			e := timed.GapEvent(lost)
			e.At = duration(times[i] - at.from)
			events = append(events, e)
		}
	}
	return events
}

func isDamaged(p picture) bool { return p.damaged }

// usable returns how many pictures an upper rendition gives to a slot, for which it has so many. With none, the one below stands in.
func (s *source) usable(n int, bases []picture, at slot) int {
	if missing := n == 0; missing && !s.missing {
		s.log.Error("a rendition is missing, or has no key frame here; the one below stands in for it", "in", s.name)
	} else if !missing && s.missing {
		s.log.Info("a rendition is back", "in", s.name)
	}
	if s.missing = n == 0; !s.missing && s.lacksMore(n, bases, at) {
		s.log.Error("a rendition has lost some pictures; the one below stands in for it", "in", s.name)
		s.pictures = s.pictures[n:]
		return 0
	}
	return n
}

// lacksMore reports whether the first so many pictures of an upper rendition would stand still in a slot, where the base's go on.
// Only the base's gaps are told of. A film's may be a still, unless it shows damage.
func (s *source) lacksMore(n int, bases []picture, at slot) bool {
	times, damaged := timesOf(s.pictures[:n], at), slices.ContainsFunc(s.pictures[:n], isDamaged)
	frame := min(usualStep(times), float64(s.step()))
	more := float64(longestOf(times)) - max(float64(longestOf(timesOf(bases, at))), frame)
	return damaged && timed.IsSlip(1+more/frame) || s.live && more > (steadyShowings-0.5)*frame
}

// seek moves a rendition on to the key frame at which a slot begins. It returns how many of its pictures are the slot's, if any, and when they end.
func (s *source) seek(ctx context.Context, at slot, slack int64, until time.Time) (n int, end int64) {
	slack = max(slack, s.slack())
	s.await(ctx, until, func() (sure bool) {
		key := s.keyNear(at.from, slack)
		if key < 0 {
			s.pictures = passed(s.pictures, at.from-slack, s.live, func(p picture) int64 { return p.shown })
			return len(s.pictures) >= mostHeld
		}
		s.pictures = s.pictures[key:]
		n, end, sure = s.cut(at.to, slack)
		return sure
	})
	return n, end
}

// passed returns a queue without those at its head that are before a time. A live source must not be held up by a queue full of others.
func passed[T any](queue []T, at int64, live bool, timeOf func(T) int64) []T {
	for len(queue) > 0 && (timeOf(queue[0]) < at || live && len(queue) >= mostHeld) {
		queue = queue[1:]
	}
	return queue
}

// place gives pictures their times in a slot. If they are not stretched to fit it, by a frame at most, the last is held.
// However they are reordered, the first is shown as the slot starts, so that one rendition can follow another.
func place(pictures []picture, end int64, stretched bool, at slot) media.Track {
	first, last := pictures[0].shown, end
	for _, p := range pictures {
		first, last = min(first, p.shown), max(last, p.shown+1)
	}
	span := last - first
	if !stretched {
		span = max(span, at.length*second/media.VideoScale)
	}
	shown := make([]int64, len(pictures))
	for i, p := range pictures {
		shown[i] = (p.shown - first) * at.length / span
	}
	decoded := append(slices.Sorted(slices.Values(shown)), at.length)
	t := media.Track{Codec: pictures[0].sets, Scale: media.VideoScale, Start: uint64(at.start)}
	for i, p := range pictures {
		t.Samples = append(t.Samples, &fmp4.Sample{
			Duration: uint32(decoded[i+1] - decoded[i]), PTSOffset: int32(shown[i] - decoded[i]), IsNonSyncSample: !isKey(p), Payload: p.data,
		})
	}
	return t
}
