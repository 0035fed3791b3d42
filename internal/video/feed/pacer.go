package feed

import (
	"context"
	"math"
	"time"

	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

// Times here are in samples.
const (
	// studied is how many pictures the frame rate is judged by.
	studied = 10
	// span is how many steps between them are averaged, to see through uneven timestamps.
	span = 4
	// Fewer than leastMoving pictures a second may be slides, or a screen at rest, and say nothing of what is to come.
	leastMoving = 14
	// leeway is how far, in frames, a picture may be from its place. Over a half,
	// so that one whose timestamps jitter is not dropped and repeated by turns.
	leeway = 0.9
	// leastLeap is a step in a track's times that may be a mistake. It is believed once the track has kept to it for doubtWait.
	leastLeap, doubtWait = media.SampleRate / 2, media.SampleRate / 4
	// first stands for a leap in the first block of a track.
	first = 1
	// leastJump is a time with neither pictures nor sound that is taken for a jump of the feed's clock.
	leastJump = 10 * media.SampleRate
	// leastLoss is the same for a playlist, whose segments expire. To wait out one that was missed would be to miss the next too.
	leastLoss = media.SampleRate * 4 / 5
	// mostLoss is the longest of those that is taken for lost video, in a film that only ffmpeg takes apart.
	mostLoss = 300 * media.SampleRate
	// mostPadding is how long a film's sound may outlast its pictures without being meant to.
	mostPadding = media.SampleRate / 4
)

const (
	// A picture that stands for up to steadyShowings frames may be only a feed whose rate has changed: see [timed.Slips].
	steadyShowings = 3
	// A whole frame among fields lasts for two of those, so it takes over mostFields to show a loss.
	mostFields = 2.5
	// Pictures that keep coming up to slowestStep samples apart are of a slow source, such as a slate.
	// Fewer than slowSteps alike may be losses.
	slowestStep, slowSteps = media.SampleRate / 2, 3
	// A long gap is told of in parts of gapPart, since the match or the feed may end before it does.
	gapPart = 250 * time.Millisecond
)

// block is a picture or some sound, as a decoder gave it. Sound with no data says only whether any is to be expected.
type block struct {
	at             int64
	data, captions []byte
	events         []timed.Event
	moment         media.Moment
	rate           float64       // of pictures, as ffmpeg guesses it: twice what the feed claims, to leave room for fields
	leap           int64         // from the one before, if that is a leap that has been borne out
	lost           time.Duration // before it, though its time does not show that
	expected       bool
	damaged        bool // the feed shows that pictures were lost just before it
	mapped         bool // its time is on the timeline, which has no jumps
}

// sieve drops the blocks of one track whose times have strayed, so that they take no others with them.
type sieve struct {
	pass func(block)
	held []block // from a leap on
	last *block
}

func (s *sieve) add(b block) {
	away := func(from *block) int64 { return max(b.at-from.at, from.at-b.at) }
	if n := len(s.held); n > 0 && away(s.last) < away(&s.held[n-1]) {
		s.held = nil // it has come back
	}
	if s.held = append(s.held, b); s.last == nil || away(s.last) <= leastLeap || away(&s.held[0]) >= doubtWait || len(s.held) > MostFPS {
		s.flush()
	}
}

func (s *sieve) flush() {
	for _, b := range s.held {
		if s.last == nil {
			b.leap = first
		} else if step := b.at - s.last.at; max(step, -step) > leastLeap {
			b.leap = step
		}
		s.last = &b
		s.pass(b)
	}
	s.held = nil
}

// pacer turns pictures and sound into even frames. The pictures set the clock, and sound is fetched as far as each frame needs.
// It learns their rate from the first pictures, since ffmpeg cannot say in advance whether it will make a picture of each field or of each frame.
// From then on it follows its [gauge].
type pacer struct {
	segment  time.Duration
	mostFPS  float64
	jump     int64         // leastJump or leastLoss
	stored   bool          // it is a film, in which no picture came late. It may have stills.
	limits   ffmpeg.Clock  // by which patience runs out
	patience time.Duration // for sound that has stopped coming
	excused  func() bool   // if set, reports whether that may only be waiting for its server
	emit     func(f media.Frame, repeated, silent bool)
	mayTurn  func() bool // if set, reports whether the next frame may have another cadence

	cadence  media.Cadence // zero while the first pictures are studied
	wanted   media.Cadence // to replace that, if any is
	gauge    gauge
	turned   int64         // the number of the cadence's first frame
	before   time.Duration // how long those before it last
	start    int64         // when it begins, by the feed's clock
	next     int64         // the number of the next frame
	waiting  []block
	shown    []byte
	showings int   // of that picture
	shownAt  int64 // its time
	step     int64 // from the one before it
	alike    int   // steps in a row, with that one
	isStill  bool  // it is meant to stay
	slips    timed.Slips
	stoodIn  int64         // frames of a gap, which no event has yet told of
	skipped  time.Duration // of the source, since the last frame
	clock    string        // as in its moment
	shift    int64         // in ticks, from that clock to the timeline

	ctx          context.Context
	ear          // of the main sound
	commentaries []*ear
	impatient    int64                                // see [excusedFor]; it counts from the first frame
	furnish      func(f *media.Frame, from, to int64) // if set, adds what else a frame has
}

// play emits a run of pictures, which follows on from any before it.
func (p *pacer) play(ctx context.Context, pictures, sounds <-chan block, commentaries ...<-chan block) {
	p.ctx, p.sounds, p.expected, p.head, p.commentaries = ctx, sounds, false, nil, earsFor(commentaries)
	for b := range pictures {
		if b.leap < 0 || b.leap == first {
			if p.cadence.Frames > 0 {
				p.finish()
				p.start += b.at - p.frameTime(p.next)
			}
			p.restart(b.leap < 0)
		}
		if p.waiting = append(p.waiting, b); p.cadence.Frames == 0 && len(p.waiting) == studied {
			p.settle()
		}
		p.measure(b)
		for p.closeJump(); p.cadence.Frames > 0 && p.frameTime(p.next+1) <= b.at && ctx.Err() == nil; p.closeJump() {
			p.frame()
		}
	}
	if p.cadence.Frames == 0 && len(p.waiting) > 0 {
		p.settle()
	}
	// The last picture of a film stays for as long as there is sound, unless that is only a codec's padding.
	p.finish()
	for after := int64(mostPadding); p.stored && p.cadence.Frames > 0 && ctx.Err() == nil && p.hasSound(after, leastJump); after = leastGap {
		p.frame()
	}
}

// restart forgets all that is in hand, since the pictures have another clock.
func (p *pacer) restart(rewound bool) {
	p.waiting = nil
	for _, e := range append([]*ear{&p.ear}, p.commentaries...) {
		e.sound, e.rewound = soundtrack{}, rewound
	}
}

// finish emits what is waiting.
func (p *pacer) finish() {
	for p.closeJump(); len(p.waiting) > 0 && p.lateness(p.waiting[len(p.waiting)-1]) <= leeway && p.ctx.Err() == nil; p.closeJump() {
		p.frame()
	}
}

// closeJump has the next frame show the next picture, if the feed's clock has jumped to it.
func (p *pacer) closeJump() {
	// Sound that is nearer may only have jumped a little after the pictures.
	if p.cadence.Frames > 0 && len(p.waiting) > 0 && p.waiting[0].at-p.frameTime(p.next) > p.jump && !p.hasSound(p.jump/4, 3*p.jump/4) {
		gap := p.waiting[0].at - p.frameTime(p.next)
		// A live feed with no timeline may have jumped. If it was away instead, that shows as a pause.
		if p.start += gap; p.waiting[0].mapped || p.stored && gap <= mostLoss {
			p.skipped += timeline.Duration(ticks(gap))
		}
	}
}

// hasSound reports whether there is any between two times from now.
func (p *pacer) hasSound(from, to int64) bool {
	now := p.frameTime(p.next)
	p.hear(&p.ear, now+from+1, p.await)
	return p.sound.has(now+from, now+to) || p.head != nil && p.head.at > now && p.head.at < now+to
}

// settle chooses the cadence, and begins the first frame at the first picture.
func (p *pacer) settle() {
	w, rate, fps := p.waiting, p.waiting[0].rate, 0.0
	if reach := min(span, len(w)-2); reach > 0 {
		least := int64(math.MaxInt64) // since a feed that is starting up may lose pictures
		for i := 1; i+reach < len(w); i++ {
			least = min(least, w[i+reach].at-w[i].at)
		}
		// Ten timestamps cannot tell 29.97 from 30, so ffmpeg's guess is taken if it fits them.
		if fps = float64(reach) * media.SampleRate / float64(max(least, 1)); fps < 1.5*rate && math.Round(rate) <= 4*MostFPS {
			fps = rate / math.Round(rate/fps)
		} else {
			fps = math.Round(fps)
		}
		// A first picture that came long before the rest would begin a live feed with a rush of repeats.
		if !p.stored {
			w[0].at = max(w[0].at, w[1].at-int64(media.SampleRate/max(fps, 1)))
		}
	}
	if fps < leastMoving {
		fps = max(fps, min(rate/2, MostFPS), 1)
	}
	p.cadence = p.cadenceFor(fps)
	p.gauge.first = p.cadence
	p.start, p.shown = w[0].at, w[0].data
}

func (p *pacer) cadenceFor(fps float64) media.Cadence {
	return media.NewCadence(fps/math.Ceil(math.Round(fps)/p.mostFPS), p.segment)
}

// measure takes each picture, and sees whether the feed's rate calls for another cadence.
func (p *pacer) measure(b block) {
	fps := p.gauge.add(b)
	if p.cadence.Frames == 0 || fps == 0 || fps < min(leastMoving, muchFaster*p.cadence.FPS()) {
		return
	}
	if fps > p.mostFPS && isSameRate(fps-1, p.mostFPS) { // a camera that runs a little fast is not to be halved
		fps = p.mostFPS
	}
	p.wanted = media.Cadence{}
	if suited := p.cadenceFor(fps); p.gauge.prefers(suited, p.cadence) {
		p.wanted = suited
	}
}

// turn has the next frame begin any cadence that is wanted, if it may.
func (p *pacer) turn() {
	if p.wanted.Frames == 0 || p.mayTurn == nil || !p.mayTurn() {
		return
	}
	p.start, p.before, p.turned = p.frameTime(p.next), p.played(p.next), p.next
	p.cadence, p.wanted, p.gauge.other = p.wanted, media.Cadence{}, 0
}

func (p *pacer) frameTime(n int64) int64 {
	return p.start + p.cadence.Ticks(n-p.turned, media.SampleRate)
}

// played returns how long the frames before one last.
func (p *pacer) played(n int64) time.Duration {
	if n == p.turned {
		return p.before
	}
	return p.before + time.Duration(p.cadence.Ticks(n-p.turned, int64(time.Second)))
}

// lateness returns by how many frames the next one would show a picture late.
func (p *pacer) lateness(b block) float64 {
	return float64(p.frameTime(p.next)-b.at) * p.cadence.FPS() / media.SampleRate
}

// frame emits the next frame. If it has no picture of its own, it repeats the last.
// It has the captions even of pictures that are not shown, since each holds only a part of a line.
func (p *pacer) frame() {
	f := media.Frame{Stored: p.stored}
	for p.showings++; len(p.waiting) > 0 && p.lateness(p.waiting[0]) >= -leeway; {
		b := p.waiting[0]
		p.waiting[0], f.Events, f.Moment.Made, p.clock = block{}, append(f.Events, b.events...), b.moment.Made, b.moment.Clock
		f.Events = append(f.Events, p.noteSlip(b)...)
		p.shift, p.skipped = ticks(b.at)-b.moment.Ticks, p.skipped+b.lost
		if p.waiting, p.shown, p.showings, f.Captions = p.waiting[1:], b.data, 1, append(f.Captions, b.captions...); p.lateness(b) <= leeway {
			break
		}
	}
	from, to := p.frameTime(p.next), p.frameTime(p.next+1)
	p.hear(&p.ear, to, p.await)
	if p.furnish != nil {
		p.furnish(&f, from, to)
	}
	silent := !p.sound.has(from, to)
	f.Picture, f.Sound = p.shown, p.sound.take(from, to)
	if p.next++; p.clock != "" {
		f.Moment.Clock, f.Moment.Ticks = p.clock, ticks(from)-p.shift
	}
	repeated := p.isGap()
	f.Events = append(f.Events, p.noteGap(repeated)...)
	p.emit(f, repeated, silent)
	p.skipped = 0
	p.turn()
}

// noteSlip takes a picture that is about to be shown, and returns any event that tells of the loss of one or two.
func (p *pacer) noteSlip(b block) []timed.Event {
	var missing time.Duration
	repeats, seconds := p.showings-2, float64(b.at-p.shownAt)/media.SampleRate
	isSlip := timed.IsSlip(seconds*p.cadence.FPS()) && seconds*b.rate > mostFields
	p.noteStep(b.at - p.shownAt)
	if p.shownAt = b.at; repeats > 0 && repeats < steadyShowings && isSlip && (!p.stored || b.damaged) {
		missing = time.Duration(p.cadence.Ticks(int64(repeats), int64(time.Second)))
	}
	if lost := p.slips.Next(missing, b.damaged); lost > 0 {
		return []timed.Event{timed.GapEvent(lost)}
	}
	return nil
}

// isGap reports whether the frame in hand stands in for one of many lost pictures. In a film, something must show that they were lost.
func (p *pacer) isGap() bool {
	if p.showings == steadyShowings+1 {
		p.isStill = p.isSlow() || p.stored && (len(p.waiting) == 0 || !p.isDropout(p.waiting[0]))
	}
	return p.showings > steadyShowings && !p.isStill
}

// noteStep takes the time from each picture that is shown to the next.
func (p *pacer) noteStep(step int64) {
	if p.alike++; timed.IsSlip(float64(max(step, p.step)) / float64(min(step, p.step))) {
		p.alike = 1
	}
	p.step = step
}

// isSlow reports whether the next picture comes in its turn, by the pace of the last few.
func (p *pacer) isSlow() bool {
	if len(p.waiting) == 0 || p.waiting[0].damaged || p.step > slowestStep || p.alike < slowSteps {
		return false
	}
	return !timed.IsSlip(float64(p.waiting[0].at-p.shownAt) / float64(p.step))
}

// isDropout reports whether a film is damaged before its next picture, or its sound stops there too.
func (p *pacer) isDropout(next block) bool {
	middle := min((next.at-p.frameTime(p.next))/2, media.SampleRate)
	return next.damaged || next.mapped && p.sound.begun && !p.hasSound(middle, middle+leastGap)
}

// noteGap counts the frames that stand in for lost pictures, and returns any event that tells of those before the next frame.
func (p *pacer) noteGap(repeated bool) (events []timed.Event) {
	length := time.Duration(p.cadence.Ticks(p.stoodIn, int64(time.Second)))
	if p.stoodIn > 0 && (!repeated || length >= gapPart) {
		events, p.stoodIn = []timed.Event{timed.GapEvent(length)}, 0
	}
	if repeated && p.showings == steadyShowings+1 {
		p.stoodIn = steadyShowings
	} else if repeated {
		p.stoodIn++
	}
	return events
}
