package feed

import (
	"context"
	"time"

	"layermesh/internal/video/media"
)

const (
	// A live feed's pictures wait for all their commentaries together for only one part in commentaryShare of their patience.
	commentaryShare = 3
	// After any sound has been waited for in vain, no commentary is for so long, in samples. Tracks that stop together would each have their turn.
	excusedFor = 2 * media.SampleRate
)

// ear is the pacer's place in one sound track.
type ear struct {
	sounds   <-chan block
	expected bool   // more is worth waiting for
	head     *block // the next of it, which is not yet wanted
	// Only an input that ffmpeg takes apart by itself has no timeline, and so a clock that may go back.
	rewound bool // the pictures' clock has gone back, and the sound's is yet to
	early   int  // for how many frames it has been the other way round
	sound   soundtrack
}

func earsFor(tracks []<-chan block) (ears []*ear) {
	for _, sounds := range tracks {
		ears = append(ears, &ear{sounds: sounds})
	}
	return ears
}

// isEarly reports whether its clock has gone back before the pictures'.
func (e *ear) isEarly(now int64) bool {
	return !e.head.mapped && !e.rewound && e.head.leap < 0 && e.head.at < now-doubtWait
}

// hear fetches a track's sound that begins before a time, with a function that sets its head.
func (p *pacer) hear(e *ear, until int64, await func() bool) {
	for now := p.frameTime(p.next); !e.sound.begun || e.sound.end < until; e.head = nil {
		if e.head == nil && !await() {
			return
		}
		b := e.head
		if e.rewound && b.leap == 0 && b.at > now+leastLeap {
			continue // it is from before the clock went back
		} else if b.at >= until {
			e.rewound = e.rewound && b.leap == 0
			return
		} else if e.isEarly(now) && e.early < leastJump/media.SampleRate*int(p.cadence.FPS()) {
			e.early++
			return
		}
		if e.early, e.rewound = 0, false; b.at > now-leastJump {
			e.sound.add(b.at, b.data)
		}
	}
}

// await waits for the main sound only if some is expected, and only once in vain. A live feed does not wait for any that is far too late.
func (p *pacer) await() bool {
	for p.sounds != nil && (p.expected || len(p.sounds) > 0) {
		b, inTime := p.receive(&p.ear, p.patience)
		if !inTime {
			p.expected = p.excused != nil && p.excused()
		} else if p.expected = b.expected || b.data != nil && (p.stored || p.isTimely(b)); b.data != nil {
			p.head = &b
			return true
		}
	}
	return false
}

func (p *pacer) isTimely(b block) bool { return b.at > p.frameTime(p.next)-2*leastLeap }

// comment returns each of the first so many commentaries between two times, or nil for one that has nothing there.
func (p *pacer) comment(count int, from, to int64) (sounds [][]byte) {
	patience := p.patience
	if !p.stored {
		patience /= commentaryShare
	}
	began := p.limits.Now()
	for _, e := range p.commentaries[:count] {
		p.hear(e, to, func() bool { return p.awaitCommentary(e, patience-p.limits.Since(began)) })
		heard, sound := e.sound.has(from, to), e.sound.take(from, to)
		if !heard {
			sound = nil
		}
		sounds = append(sounds, sound)
	}
	return sounds
}

// awaitCommentary is await for one of those, which is never waited for while it catches up.
func (p *pacer) awaitCommentary(e *ear, patience time.Duration) bool {
	for e.sounds != nil && (e.expected && patience > 0 && p.cadence.Ticks(p.next, media.SampleRate) >= p.impatient || len(e.sounds) > 0) {
		b, _ := p.receive(e, patience)
		if e.expected = b.expected || b.data != nil && p.isTimely(b); b.data != nil {
			e.head = &b
			return true
		}
	}
	e.expected = false
	return false
}

// receive returns the next block of sound, which is empty at its end, unless patience runs out first.
func (p *pacer) receive(e *ear, patience time.Duration) (b block, inTime bool) {
	patient, stop := context.Background(), func() {}
	if len(e.sounds) == 0 {
		patient, stop = p.limits.WithTimeout(patient, patience)
	}
	defer stop()
	select {
	case b, open := <-e.sounds:
		if !open {
			e.sounds = nil
		}
		return b, true
	case <-patient.Done():
		p.impatient = p.cadence.Ticks(p.next, media.SampleRate) + excusedFor
		return block{}, false
	}
}
