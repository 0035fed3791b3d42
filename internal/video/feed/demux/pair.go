package demux

import (
	"context"
	"sync"

	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

// Times here are in ticks.
const (
	// A track that leaps on by mostGap more than its playlist allows for has jumped. Less may be a gap that the packager did not list.
	mostGap = 300 * timed.Second
	// Sound is looked for in the last longestStretch of each of the last mostStretches.
	longestStretch, mostStretches = 3600 * timed.Second, 1024
)

// pair does what [clocks] does, for tracks that come a whole segment at a time, so that their order says little.
// It notes the stretches in which the pictures' clock has run evenly, and moves the sound into the one that it has come to.
type pair struct {
	mu        sync.Mutex
	more      *sync.Cond // if the tracks are read apart; the sound then waits for the pictures
	blind     bool       // unless their times cannot be read,
	ended     bool       // or there will be no more
	rulers    [2]ruler
	stretches []stretch
	placed    bool // the sound is in the first of those
	shift     int64
}

type stretch struct {
	from, to int64
	jump     int64 // from the one before, if that is known
}

// ruler measures one track's steps against its playlist.
type ruler struct {
	segment    playlist.Segment
	begun      bool
	last, step int64
	spent      int64 // the length of the segments from the one that had the last time
	lost       bool  // some of those are missing
}

func (r *ruler) length() int64 { return r.segment.Length.Milliseconds() * timed.Second / 1000 }

// advance returns the time that was expected, and by how much this one is earlier, or later than the playlist allows for, if that is much.
func (r *ruler) advance(at int64) (expected, leap int64, lost bool) {
	step := timed.Since(r.last, at)
	switch expected, lost = r.last+r.step, r.lost; {
	case !r.begun:
	case abs(step) <= mostApart:
		r.step = step
	case step < 0:
		leap = step
	default:
		leap = max(step-r.spent, 0)
	}
	r.begun, r.last, r.spent, r.lost = true, at, r.length(), false
	return expected, leap, lost
}

// Together returns the reader of a playlist that has both tracks.
func Together() *Segments { return &Segments{pair: new(pair), has: [2]bool{true, true}} }

// Apart returns readers for a playlist of each. They are for a goroutine each, and both must be ended.
func Apart(ctx context.Context) (pictures, sound *Segments) {
	sound = soundApart(ctx)
	pictures = &Segments{pair: sound.pair, has: [2]bool{Picture: true}}
	pictures.ts.shown = sound.pair.picture
	return pictures, sound
}

func soundApart(ctx context.Context) *Segments {
	p := new(pair)
	p.more = sync.NewCond(&p.mu)
	context.AfterFunc(ctx, p.end)
	return &Segments{pair: p, has: [2]bool{Sound: true}, ts: transport{heard: p.sound}}
}

// Beside returns a reader for one more playlist of sound, which goes with these pictures as that of [Apart] does. It is for before the first segment.
func (s *Segments) Beside(ctx context.Context) *Segments {
	sound := soundApart(ctx)
	s.beside, s.ts.alsoShown = append(s.beside, sound.pair), s.showBeside
	return sound
}

func (s *Segments) showBeside(at int64) {
	for _, p := range s.beside {
		p.picture(at)
	}
}

func (p *pair) change(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if do(); p.more != nil {
		p.more.Signal()
	}
}

func (p *pair) end() { p.change(func() { p.ended = true }) }

// begin comes before the times in a segment of a track, and the function that it returns after them.
func (p *pair) begin(kind Kind, s playlist.Segment) (end func()) {
	r := &p.rulers[kind]
	r.lost, r.segment = r.lost || s.Number != r.segment.Number+1, s
	r.spent += r.length()
	before := r.last
	return func() {
		if kind == Picture {
			p.change(func() { p.blind = r.last == before })
		}
	}
}

// picture takes the time at which the next is decoded.
func (p *pair) picture(at int64) {
	p.change(func() {
		expected, leap, lost := p.rulers[Picture].advance(at)
		if len(p.stretches) == 0 || leap < 0 || leap > mostGap {
			if len(p.stretches) == mostStretches {
				p.stretches, p.placed = p.stretches[1:], false
			}
			if lost {
				expected = at
			}
			p.stretches = append(p.stretches, stretch{from: at, jump: at - expected})
		}
		s := &p.stretches[len(p.stretches)-1]
		s.from, s.to, p.blind = at-min(timed.Since(s.from, at), longestStretch), at, false
	})
}

// sound takes the time of the next of it, and returns what to add to that. Before it waits for pictures, it has all earlier sound put.
func (p *pair) sound(at int64, flush func()) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &p.rulers[Sound]
	expected, leap, lost := r.advance(at)
	if leap != 0 && lost {
		p.placed = false
		if leap < 0 || leap > mostGap { // its packager has begun again
			p.shift = 0
		}
	} else if leap != 0 && p.placed {
		p.await(expected+p.shift+doubtFor, flush)
		// Pictures that are read beside the sound have by now got to the end of any gap in it.
		now, beside := p.stretches[0], p.more == nil || r.segment.Live
		if len(p.stretches) > 1 && timed.Since(expected+p.shift, now.to) <= mostApart+r.length() {
			p.cross(at - expected)
		} else if leap < 0 || timed.Since(now.to, at+p.shift) > mostApart+2*r.length() && (beside || leap > mostGap) {
			p.move(expected - at)
		}
	}
	p.await(at+p.shift-mostApart, flush)
	for i, s := range p.stretches {
		if !p.placed && timed.Since(s.from, at+p.shift) >= -mostApart && timed.Since(s.to, at+p.shift) <= mostApart {
			p.stretches, p.placed = p.stretches[i:], true
		}
	}
	if p.placed && len(p.stretches) > 1 && timed.Since(p.stretches[0].to, at+p.shift) > mostApart {
		p.cross(0)
	}
	return p.shift
}

// cross takes the sound into the next stretch, given how its own clock has jumped.
func (p *pair) cross(jump int64) {
	p.stretches = p.stretches[1:]
	if next := p.stretches[0]; jump == 0 {
		p.move(next.jump)
	} else if abs(timed.Since(jump, next.jump)) > mostApart { // they have not jumped alike, so it is another source
		p.shift = 0
	}
}

func (p *pair) move(by int64) {
	if p.shift += by; abs(timed.Since(0, p.shift)) < mostApart { // they agree again
		p.shift = 0
	}
}

// await returns once the pictures have come to a time, or have left the sound's stretch.
func (p *pair) await(until int64, flush func()) {
	behind := func() bool {
		n := len(p.stretches)
		return p.more != nil && !p.blind && !p.ended && (n == 0 || (n == 1 || !p.placed) && timed.Since(p.stretches[n-1].to, until) > 0)
	}
	if behind() {
		p.mu.Unlock()
		flush()
		p.mu.Lock()
	}
	for behind() {
		p.more.Wait()
	}
}
