package passthrough

import (
	"context"
	"io"
	"log/slog"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

const (
	// Pictures that are over longestStep apart do not follow on.
	longestStep = second
	// readAhead is how many segments of each playlist may be fetched before they are wanted.
	readAhead = 8
)

// fetched is a segment, or what went wrong with one, or [io.EOF] if a live playlist has ended.
type fetched struct {
	piece
	err     error
	warning error // of its follower, which goes on
}

// source is one playlist, and what has been read from it but not yet used.
type source struct {
	name    string           // for messages
	number  int              // among the renditions that are offered
	variant playlist.Variant // unless it is only sound
	in      <-chan fetched
	stop    context.CancelFunc
	line    *timeline.Line
	log     *slog.Logger
	heard   bool // its sound is kept
	missing bool // its pictures were not there for the last segment

	pictures []picture
	packets  []packet
	cues     *timed.Queue
	others   []string
	pieces   int   // so far
	last     int64 // when the last picture is decoded
	clock    int   // and which of the source's that is by
	frame    int64 // from one picture to the next
	longest  int64 // of its segments
	burst    int64 // by which it last grew
	live     bool  // it was when it was opened
	ended    bool  // for now
	closed   bool  // for good
	failure  error // by which it could not begin
	fault    error // the last that its follower has reported
}

// follow begins to fetch a playlist's segments. Any but the base's must wait until that has given one.
func (l *Ladder) follow(ctx context.Context, t playlist.Track, name string, insists bool, choose func([]demux.Track) int) *source {
	ctx, stop := context.WithCancel(ctx)
	segments := demux.Beside(l.line)
	if len(l.renditions) == 0 {
		l.line = timeline.New()
		segments = demux.Leading(l.line)
		context.AfterFunc(ctx, l.line.End)
	}
	out, d := make(chan fetched, readAhead), newDemuxer(segments, insists, choose)
	send := func(f fetched) {
		select {
		case out <- f:
		case <-ctx.Done():
		}
	}
	isBase, line := len(l.renditions) == 0, l.line
	follower := l.reader.Follow(t)
	follower.Warn = func(err error) { send(fetched{warning: err}) }
	go func() {
		defer close(out)
		if isBase {
			defer line.End()
		}
		d.readAll(ctx, follower, send)
	}()
	return &source{name: name, in: out, stop: stop, line: line, log: l.log, heard: true, cues: &d.cues}
}

// readAll sends each segment, until a finished playlist is over. A live one that ends is waited for.
func (d *demuxer) readAll(ctx context.Context, f *playlist.Follower, send func(fetched)) {
	for live, ended := false, false; ; {
		s, err := f.Next(ctx)
		switch {
		case err == nil:
			p, err := d.read(s)
			send(fetched{piece: p, err: err})
		case playlist.IsRefusal(err):
			send(fetched{err: err})
			return
		case !live || ctx.Err() != nil:
			return
		case !ended: // a packager that is restarted ends its playlist first
			send(fetched{err: io.EOF})
		default:
			time.Sleep(refill)
		}
		live, ended = live || s.Live, err != nil
	}
}

// await reads segments until it has enough, and reports whether it does. It gives up if the playlist ends, if it
// fails before its first segment, or at a time. What has already come is read even after that time.
func (s *source) await(ctx context.Context, until time.Time, enough func() bool) bool {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	for !enough() {
		if s.closed || s.failure != nil {
			return false
		}
		var giveUp <-chan time.Time
		if len(s.in) == 0 {
			giveUp = timer.C
		}
		select {
		case f, more := <-s.in:
			s.take(f, more)
		case <-giveUp:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (s *source) take(f fetched, more bool) {
	s.closed = !more
	switch {
	case s.closed || f.err == io.EOF:
		s.ended = true
	case f.warning != nil:
		s.fault = f.warning
		s.log.Error("the source has a fault", "in", s.name, "why", f.warning)
	case f.err == nil:
		s.add(f.piece)
	case s.pieces == 0:
		s.failure = f.err
	default:
		s.log.Error("the source has a fault", "in", s.name, "why", f.err)
	}
}

func (s *source) add(p piece) {
	s.pieces, s.others, s.live, s.ended, s.longest = s.pieces+1, p.others, s.live || p.live, false, max(s.longest, p.length)
	s.burst = p.burst
	if n := len(s.pictures); p.mended != nil && n > 0 {
		s.pictures[n-1].data = p.mended
	} else if p.mended != nil {
		p.damaged++
	}
	if p.damaged > 0 {
		s.log.Error("the source has a damaged segment, so pictures or sound are left out", "in", s.name, "places", p.damaged)
	}
	var steps, total int64
	for _, pic := range p.pictures {
		pic.decoded, pic.shown = s.line.Unwrap(pic.decoded), s.line.Unwrap(pic.shown)
		step, clock := pic.decoded-s.last, s.clock
		pic.moment.Ticks, s.clock = s.line.Source(pic.shown)
		if pic.broken = step <= 0 || step > longestStep || s.clock != clock; !pic.broken && s.last != 0 {
			steps, total = steps+1, total+step
		}
		s.pictures, s.last = append(s.pictures, pic), pic.decoded
	}
	if steps > 0 {
		s.frame = total / steps
	}
	for i := len(s.pictures) - len(p.pictures); i < len(s.pictures); i++ {
		s.pictures[i].frame = s.frame
	}
	for _, a := range p.packets {
		if a.at = s.line.Unwrap(a.at); s.heard {
			s.packets = append(s.packets, a)
		}
	}
}

// step returns the time between the pictures that are next.
func (s *source) step() int64 {
	if len(s.pictures) > 0 {
		return s.pictures[0].frame
	}
	return s.frame
}

// slack is how far from its place a key frame may be: an encoder that is told a time takes the next picture.
func (s *source) slack() int64 { return s.step() + s.step()/10 }

func abs(n int64) int64 { return max(n, -n) }

// keyNear returns the index of the key frame that is nearest to a time, in the first stretch that has one within some slack, or else -1.
func (s *source) keyNear(at, slack int64) int {
	best := -1
	for i, p := range s.pictures {
		if best >= 0 && (p.broken || p.shown > at+slack) {
			break
		}
		if p.sets != nil && abs(p.shown-at) <= slack && (best < 0 || abs(p.shown-at) < abs(s.pictures[best].shown-at)) {
			best = i
		}
	}
	return best
}

// cut returns how many pictures, from the first on, are shown before a time, and when they end.
// If there is a key frame about then, they end at that. It reports false if more must be read to tell.
func (s *source) cut(at, slack int64) (n int, end int64, sure bool) {
	key, stop := 0, 1
	for ; stop < len(s.pictures) && !sure; stop++ {
		p := s.pictures[stop]
		if p.broken {
			sure = true
			break
		}
		if p.sets != nil && abs(p.shown-at) <= slack && (key == 0 || abs(p.shown-at) < abs(s.pictures[key].shown-at)) {
			key = stop
		}
		sure = p.sets != nil && p.shown >= at-s.step()/2 || min(p.decoded, p.shown) > at+slack
	}
	if key > 0 {
		return key, s.pictures[key].shown, sure || s.ended
	}
	for end = s.pictures[0].shown; n < stop && (n == 0 || s.pictures[n].shown < at-s.step()/2); n++ {
		end = max(end, s.pictures[n].shown+max(s.step(), 1))
	}
	return n, end, sure || s.ended
}
