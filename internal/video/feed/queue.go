package feed

import (
	"math"
	"slices"

	"layermesh/internal/video/media"
)

// Times here are in samples.
const (
	// leastLeap is a step in the pictures' times that may be a mistake.
	leastLeap = media.SampleRate
	// soundWait is how long pictures wait for sound that has stopped. When it returns they go in a rush, which must fit in the backlog.
	soundWait = backlogSeconds*media.SampleRate - media.SampleRate/4
	// mostSoundLag is how far behind its pictures a playlist's sound may come: a whole segment, if that is an MP4 fragment.
	mostSoundLag = 12 * media.SampleRate
	// mostHeld, in bytes, is the pictures that may wait for a longer segment than that, if the playlist has said so.
	mostHeld = 2 << 30
	// doubtWait is how long a feed must keep to a leap for that to be believed, unless its sound went on meanwhile.
	doubtWait = media.SampleRate / 4
	// mostLead is how far captions may come ahead of their picture.
	mostLead = media.SampleRate / 4
)

// queue holds pictures, which come with whatever times the feed gave them, until the sound or
// the pictures after them bear those times out. So one that strays takes no other with it.
type queue struct {
	pacer    *pacer
	hasSound bool
	apart    bool // it has a sound track, which may be empty

	read, added int // pictures from ffmpeg, and from either that or the scout

	held       []heldPicture
	captions   []caption // that have no picture yet
	begun      bool
	last, step int64 // the time of the last to leave, and how long that was after the one before

	lastSound        int64
	lateBy, lateFrom int64 // a lag of the sound that is not yet believed, if any, and where it began
}

type heldPicture struct {
	picture
	at int64
}

type caption struct {
	at       int64
	triplets []byte
}

func (q *queue) addPicture(slot int64, data []byte) {
	at := q.pacer.slotTime(slot)
	if !q.begun && len(q.held) == 0 && q.pacer.fragment != nil {
		q.expectLag(q.pacer.fragment(), len(data))
	}
	if q.begun && at <= q.last && !q.isBack(at) {
		return
	}
	// It shows up any that ran ahead of it, and if it goes on from the last to leave, any that fell back.
	var captions []byte
	for len(q.held) > 0 {
		h := q.held[len(q.held)-1]
		if was, is := q.isBack(h.at), q.isBack(at); is && !was || is == was && h.at < at {
			break
		}
		q.held, captions = q.held[:len(q.held)-1], append(h.captions, captions...)
	}
	q.held = append(q.held, heldPicture{picture{slot, data, captions}, at})
	// The captions' times cannot go back with the feed's, so any that are far ahead are this picture's.
	q.placeCaptions(at + mostLead)
	q.release()
}

// expectLag has pictures wait for a segment of so many seconds to end, since ffmpeg reads all its pictures before any of its sound.
func (q *queue) expectLag(seconds int64, pictureLen int) {
	p := q.pacer
	lag := seconds * media.SampleRate
	if fits := float64(seconds)*p.slotRate/statedStep*float64(pictureLen) <= mostHeld; seconds > 1 && (q.hasSound || q.apart) && (lag <= mostSoundLag || fits) {
		// A playlist rounds its lengths.
		q.hasSound, p.soundLag = true, max(p.soundLag, lag+media.SampleRate-soundWait)
	}
}

// noteSound has a playlist's or film's pictures wait longer from now on, if sound has come too late for its own, and has gone on from there.
func (q *queue) noteSound(at int64) {
	p := q.pacer
	if !p.playlist && !p.film || p.sound.begun && at < p.sound.end-mostGap { // the feed's clock may have gone back
		return
	}
	latest := q.last
	if n := len(q.held); n > 0 {
		latest = q.held[n-1].at
	}
	// The last sound before a gap comes only when the sound returns, and nothing goes on from it.
	if at-q.lastSound > leastLeap {
		q.lateBy = 0
	}
	q.lastSound = at
	if lag := latest - at; q.lateBy == 0 && lag >= soundWait+p.soundLag && lag <= mostSoundLag {
		q.lateBy, q.lateFrom = lag, at
	} else if q.lateBy > 0 && at-q.lateFrom >= leastLeap {
		p.soundLag, q.lateBy = q.lateBy, 0
	}
}

func (q *queue) isBack(at int64) bool { return q.begun && at < q.last-leastLeap }

func (q *queue) addCaptions(at int64, triplets []byte) {
	if len(triplets) > 0 {
		q.captions = append(q.captions, caption{at, triplets})
		q.placeCaptions(math.MaxInt64)
	}
}

// placeCaptions gives captions to the pictures of their times, since ffmpeg writes the two in no fixed order.
// Those whose picture has not come wait for it, unless they are beyond the limit: then the latest has them.
func (q *queue) placeCaptions(limit int64) {
	for ; len(q.captions) > 0; q.captions = q.captions[1:] {
		c := q.captions[0]
		// The two tracks' times are rounded differently.
		i := slices.IndexFunc(q.held, func(h heldPicture) bool { return h.at > c.at-q.pacer.slotTime(1) })
		if i < 0 && c.at <= limit {
			return
		} else if i < 0 {
			i = len(q.held) - 1
		}
		q.held[i].captions = append(q.held[i].captions, c.triplets...)
	}
}

// release passes on the latest picture that is borne out, and all before it.
func (q *queue) release() {
	var followed int64 // for how long, by the pictures after it
	for i := len(q.held) - 1; i >= 0; i-- {
		at := q.held[i].at
		if i+1 < len(q.held) {
			followed += min(max(q.held[i+1].at-at, 0), leastLeap)
		}
		if q.isBorneOut(at, followed) {
			q.pass(i + 1)
			return
		}
	}
}

func (q *queue) isBorneOut(at, followed int64) bool {
	expected := q.begun && at > q.last && at-q.last <= q.step+leastLeap
	if !q.hasSound {
		return expected || followed >= doubtWait
	}
	// Sound that has leapt with it may have strayed with it.
	sound := &q.pacer.sound
	return followed >= soundWait+q.pacer.soundLag || sound.has(at, at+leastLeap) && (expected || followed >= doubtWait || sound.has(at-leastLeap, at-leastLeap/2))
}

func (q *queue) pass(n int) {
	for i, h := range q.held[:n] {
		if !q.begun || h.at < q.last {
			q.pacer.rewind(h.slot)
		}
		q.begun, q.last, q.step = true, h.at, min(max(h.at-q.last, 0), leastJump)
		q.pacer.addPicture(h.slot, h.data)
		q.pacer.addCaptions(h.captions)
		q.held[i] = heldPicture{}
	}
	q.held = q.held[n:]
}

// finish emits all that is held, and leaves the pacer ready for another run of ffmpeg.
func (q *queue) finish() {
	q.pass(len(q.held))
	for _, c := range q.captions {
		q.pacer.addCaptions(c.triplets)
	}
	q.pacer.finish()
	q.pacer.playOut()
	q.pacer.sound = soundtrack{}
}
