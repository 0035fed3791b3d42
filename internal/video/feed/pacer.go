package feed

import (
	"math"
	"time"

	"layermesh/internal/video/media"
)

const (
	// studied is how many pictures the frame rate is judged by.
	studied = 10
	// span is how many steps between them are averaged, to see through uneven timestamps.
	span = 4
	// Fewer than leastMoving pictures a second may be slides, or a screen at rest, and say nothing of what is to come.
	leastMoving = 14
	// statedStep gives the rate that the feed claims, since ffmpeg leaves a slot for each field.
	statedStep = 2
	// leeway is how far, in frames, a picture may be from its place. Over a half,
	// so that one whose timestamps jitter is not dropped and repeated by turns.
	leeway = 0.9
	// leastJump, in samples, is a time with neither pictures nor sound that is taken for a jump of the feed's clock.
	leastJump = 10 * media.SampleRate
	// leastLoss is the same for a playlist, whose segments expire. To wait out one that was missed would be to miss the next too.
	leastLoss = media.SampleRate * 4 / 5
	// mostPadding, in samples, is how long a file's sound may outlast its pictures without being meant to.
	mostPadding = media.SampleRate / 4
)

// pacer turns pictures, sound and captions, which come in order of time, into
// even frames. It learns their rate from the first pictures, since ffmpeg cannot
// say in advance whether it will make a picture of each field or of each frame.
type pacer struct {
	segment      time.Duration
	mostFPS      float64
	slotRate     float64      // slots in a second; set before the first picture
	stored       bool         // it is a file, in which no picture was lost or came late
	playlist     bool         // its segments expire, and each may have all its sound after its pictures
	film         bool         // on the web, whose fragments may be like that too
	soundLag     int64        // by how much that has been found to be so
	fragment     func() int64 // if set, says how many seconds of pictures may come before their sound
	mostSound    int          // if set, in place of maxSoundLen
	flawed       bool         // ffmpeg has complained, so its end may not be the input's
	scout        *scout       // of a file
	tellsLeftOut bool
	emit         func(media.Cadence, media.Frame)

	cadence media.Cadence // zero while the first pictures are studied
	start   int64         // when the first frame begins, in samples
	next    int64         // the number of the next frame

	waiting  []picture
	shown    []byte
	sound    soundtrack
	captions []byte // for the next frame, from pictures that wait no longer
}

type picture struct {
	slot     int64
	data     []byte
	captions []byte
}

func (p *pacer) addPicture(slot int64, data []byte) {
	if p.waiting = append(p.waiting, picture{slot: slot, data: data}); p.cadence.Frames == 0 && len(p.waiting) == studied {
		p.settle()
	}
	// A frame's sound has all come once a picture from after it has.
	for p.closeJump(); p.cadence.Frames > 0 && p.frameTime(p.next+1) <= p.slotTime(slot); p.closeJump() {
		p.frame()
	}
}

// rewind has the next frame show a picture that does not follow on from those before.
func (p *pacer) rewind(slot int64) {
	if p.cadence.Frames == 0 {
		p.take(len(p.waiting))
		return
	}
	p.finish()
	p.take(len(p.waiting))
	p.start += p.slotTime(slot) - p.frameTime(p.next)
}

// closeJump has the next frame show the next picture, if the feed's clock has jumped to it.
func (p *pacer) closeJump() {
	if p.cadence.Frames == 0 || len(p.waiting) == 0 {
		return
	}
	// Sound that is nearer may only have jumped a little after the pictures, and any that is further, astray.
	from, to := p.frameTime(p.next), p.slotTime(p.waiting[0].slot)
	jump := int64(leastJump)
	if p.playlist {
		jump = leastLoss
	}
	if to-from > jump && !p.sound.has(from+jump/4, from+3*jump/4) {
		p.start += to - from
	}
}

// addCaptions takes those of the latest picture.
func (p *pacer) addCaptions(triplets []byte) {
	to := &p.captions
	if n := len(p.waiting); n > 0 {
		to = &p.waiting[n-1].captions
	}
	*to = append(*to, triplets...)
}

// take ends the wait of the first n pictures. Their captions are kept even if they are not shown, since each holds only a part of a line.
func (p *pacer) take(n int) {
	for _, pic := range p.waiting[:n] {
		p.captions = append(p.captions, pic.captions...)
	}
	p.waiting = p.waiting[n:]
}

// finish emits what is waiting.
func (p *pacer) finish() {
	if p.cadence.Frames == 0 && len(p.waiting) > 0 {
		p.settle()
	}
	for p.closeJump(); len(p.waiting) > 0 && p.lateness(p.waiting[len(p.waiting)-1]) <= leeway; p.closeJump() {
		p.frame()
	}
}

// repeat emits a frame without waiting for a later picture, if there is an earlier one, and sound to go with it.
func (p *pacer) repeat() bool {
	if p.cadence.Frames == 0 && len(p.waiting) > 0 {
		p.settle()
	}
	if from := p.frameTime(p.next); p.cadence.Frames == 0 || !p.sound.has(from, from+maxSoundLen/media.SampleLen) {
		return false
	}
	p.frame()
	return true
}

// playOut keeps the last picture of a file for as long as there is sound, unless that is only a codec's padding.
func (p *pacer) playOut() {
	has := func(from int64) bool { return p.sound.has(from, from+leastJump) }
	if p.stored && p.cadence.Frames > 0 && has(p.frameTime(p.next)+mostPadding) {
		for has(p.frameTime(p.next) + leastGap) {
			p.frame()
		}
	}
}

// settle chooses the cadence, and begins the first frame at the first picture.
func (p *pacer) settle() {
	step, w := 1.0, p.waiting
	if p.stored && len(w) <= 2 { // too few to judge by
		step = statedStep
	}
	if reach := min(span, len(w)-2); reach > 0 {
		least := int64(math.MaxInt64) // since a feed that is starting up may lose pictures
		for i := 1; i+reach < len(w); i++ {
			least = min(least, w[i+reach].slot-w[i].slot)
		}
		step = min(max(1, math.Round(float64(least)/float64(reach))), leastJump/media.SampleRate*p.slotRate)
		// A first picture that came long before the rest would begin a live feed with a rush of repeats.
		if !p.stored {
			w[0].slot = max(min(0, w[0].slot), w[1].slot-int64(step))
		}
	}
	if p.slotRate/step < leastMoving {
		step = min(step, statedStep)
	}
	fps := p.slotRate / step
	p.cadence = media.NewCadence(fps/math.Ceil(math.Round(max(fps, 1))/p.mostFPS), p.segment)
	p.start, p.shown = p.slotTime(w[0].slot), w[0].data
}

func (p *pacer) slotOf(ms int64) int64 { return int64(math.Round(float64(ms) * p.slotRate / 1000)) }

func (p *pacer) slotTime(slot int64) int64 {
	return int64(math.Round(float64(slot) * media.SampleRate / p.slotRate))
}

func (p *pacer) frameTime(n int64) int64 { return p.start + p.cadence.Ticks(n, media.SampleRate) }

// lateness returns by how many frames the next one would show a picture late.
func (p *pacer) lateness(pic picture) float64 {
	return float64(p.frameTime(p.next)-p.slotTime(pic.slot)) * p.cadence.FPS() / media.SampleRate
}

// frame emits the next frame. If it has no picture of its own, it repeats the last.
func (p *pacer) frame() {
	var leftOut []byte
	for len(p.waiting) > 0 {
		late := p.lateness(p.waiting[0])
		if late < -leeway {
			break
		}
		p.shown = p.waiting[0].data
		if p.take(1); late <= leeway {
			break
		} else if p.tellsLeftOut {
			leftOut = p.shown
		}
	}
	f := media.Frame{At: p.frameTime(p.next + 1), LeftOut: leftOut, Picture: p.shown, Sound: p.sound.take(p.frameTime(p.next), p.frameTime(p.next+1)), Captions: p.captions}
	p.next, p.captions = p.next+1, nil
	p.emit(p.cadence, f)
}
