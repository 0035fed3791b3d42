package timeline

import "layermesh/internal/video/timed"

const (
	// Tracks that share a clock are up to mostApart further from the pictures than they usually are.
	mostApart = 2 * second
	// A track's own times may overlap by mostOverlap, and it may outlast its pictures by as much, with no jump.
	mostOverlap = second / 4
	// After a track has leapt, the pictures are given doubtFor to do the same. If only one of the two is coming, it is longestDoubt.
	doubtFor, longestDoubt = second, 8 * second
	// mostHeld pieces of a track are held meanwhile.
	mostHeld = 1000
	// Two lists are joined up to joinedApart segments from each other.
	joinedApart = 3
	// longAgo is too early to be played.
	longAgo = 3600 * second
)

// Track is the place on a line of any track but the pictures that make it. It is for one goroutine.
//
// While its own times run evenly, it keeps its shift. When they leap, it takes that of the pictures which it is then beside.
// If there are none, only its own clock has jumped, and it goes on from where it was.
type Track struct {
	line  *Line
	apart bool // it has a list of its own, so that says where it is; or else the order in which it comes with the pictures does

	sparse    bool // its times say only roughly where it is
	estranged bool // it has moved to another packager than the pictures'

	begun, placed bool // it has had a time, and one that was beside some pictures
	stretch       int
	shift         int64
	last, step    int64
	lead          int64 // over the picture that came just before it
	seen          int64 // the latest picture, when it last came

	seam     Seam
	starts   bool  // the next time is its segment's first
	position int64 // of that segment, as its list has it
	elapsed  int64 // of its list, before that
	allowed  int64 // the length of the segments from the one that had the last time
	periods  int64 // what must be added to its list's to give the pictures'

	doubt *doubt
	held  []func(shift int64)
}

// doubt is a leap that has yet to be explained.
type doubt struct {
	first    int64 // the time after it, with the old shift
	expected int64
	now      int64 // of the pictures
}

// Muxed returns a track that comes in one stream with the pictures.
func (l *Line) Muxed() *Track { return &Track{line: l} }

// Apart returns one that has a list, and a goroutine, of its own. After a leap it waits for the pictures to be read that far.
func (l *Line) Apart() *Track { return &Track{line: l, apart: true} }

// Subtitles is Apart for those.
func (l *Line) Subtitles() *Track { return &Track{line: l, apart: true, sparse: true} }

// Begin comes before each of its segments.
func (t *Track) Begin(s Seam) {
	t.position += t.seam.Length + s.Lost
	t.elapsed += t.seam.Length + s.Lost
	t.allowed += s.Length + s.Lost
	if t.starts { // the last had no time
		s.Tagged, s.Moved, s.Dated = s.Tagged || t.seam.Tagged, s.Moved || t.seam.Moved, s.Dated || t.seam.Dated
	}
	t.seam, t.starts = s, true
}

// Note takes the time of its next packet, and the length of the one before, or 0 if that is not known.
// Before the shift can change, it calls flush, which is to put all that came earlier.
func (t *Track) Note(at, lastLength int64, flush func()) {
	if t.isLeap(at, lastLength) {
		flush()
		t.settle(true) // any earlier doubt
		t.leap(at, lastLength)
	} else {
		t.advance(at, flush)
	}
	t.settle(false)
	t.seam, t.starts, t.allowed = t.seam.passed(), false, t.seam.Length
}

// Put has something done with the shift of the last time that was noted: at once, or as soon as that is known.
func (t *Track) Put(do func(shift int64)) {
	if t.held = append(t.held, do); t.doubt == nil {
		t.release()
	} else if len(t.held) > mostHeld {
		t.Settle()
	}
}

// Shift notes a time, and returns its shift with no more pictures than have come, unless the track is apart.
func (t *Track) Shift(at, lastLength int64, flush func()) int64 {
	t.Note(at, lastLength, flush)
	t.Settle()
	return t.shift
}

// Reached returns about where its list has come to, with the end of the segment in hand. It waits for the first picture.
func (t *Track) Reached() int64 {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.stretches) == 0 && !l.ended && !l.blind {
		l.more.Wait()
	}
	if t.placed || len(l.stretches) == 0 {
		return t.position + t.seam.Length
	}
	return l.stretches[0].from + t.elapsed + t.seam.Length
}

// Look is for a muxed track, after each picture.
func (t *Track) Look() {
	if t.doubt != nil {
		t.decide(func(l *Line) bool { return l.now-t.doubt.now >= longestDoubt })
	}
}

// Settle ends any doubt, and so puts all that has been held.
func (t *Track) Settle() { t.settle(true) }

func (t *Track) isLeap(at, lastLength int64) bool {
	step := timed.Since(t.last, at+t.shift)
	return !t.begun || t.seam.Tagged || step < -mostOverlap || step > max(lastLength, min(t.step, mostApart), t.allowed)+leastLeap
}

// advance takes a time that follows on. If the pictures have jumped by only a little, the track has too.
func (t *Track) advance(at int64, flush func()) {
	next := beside(t.last, at+t.shift)
	now, s, agreed := t.look(next)
	t.step = max(next-t.last, 0)
	if change := timed.Since(t.shift, s.shift); s.number > t.stretch && change != 0 && abs(change) < agreed {
		flush()
		next += change
	}
	t.stretch, t.shift, t.last = max(t.stretch, s.number), next-at, next
	if t.starts {
		t.anchor(next)
	}
	if now != t.seen && t.doubt == nil {
		t.lead = next - now
	}
	t.seen = now
}

// look returns when the latest picture is, the stretch that a time has come to, and how near to the track's its shift must be to be taken.
func (t *Track) look(next int64) (now int64, s stretch, agreed int64) {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.doubt != nil || len(l.stretches) == 0 {
		return l.now, stretch{number: t.stretch}, 0
	}
	s, agreed = l.at(next-mostOverlap), t.agreement(l)
	if !t.placed && next >= s.from && next <= s.to+mostApart && timed.Since(s.shift, t.shift) == 0 { // it began before the pictures
		t.placed, t.periods = true, s.period-t.seam.Period
	}
	if s.guessed { // the pictures may have been shown twice
		agreed += 2 * t.seam.Length
	}
	if !t.apart {
		l.heard = max(l.heard, next)
	}
	return l.now, s, agreed
}

// anchor takes a time that begins the segment or, in subtitles, is anywhere within it.
func (t *Track) anchor(at int64) {
	if t.sparse {
		at = min(max(t.position, at-t.seam.Length), at)
	}
	t.position = at
}

// leap raises a doubt.
func (t *Track) leap(at, lastLength int64) {
	l := t.line
	l.mu.Lock()
	defer l.mu.Unlock()
	d := &doubt{expected: t.last + max(lastLength, 0), now: l.now}
	if lastLength <= 0 {
		d.expected += t.step
	}
	if t.apart && t.starts && (t.sparse || abs(t.position-d.expected) > mostOverlap) {
		d.expected = t.position
	}
	if d.first = beside(t.last, at+t.shift); !t.begun {
		d.first = at
	}
	t.doubt, t.begun, t.shift, t.last = d, true, d.first-at, d.first
}

// settle ends a doubt if it can, or if it must.
func (t *Track) settle(must bool) {
	switch {
	case t.doubt == nil:
	case t.apart:
		t.decide(t.isOverdue)
	default:
		t.decide(func(l *Line) bool {
			ran := t.last - t.doubt.first
			return must || len(l.stretches) == 0 || min(ran, l.now-t.doubt.now) >= doubtFor || ran >= longestDoubt
		})
	}
}

// isOverdue reports whether the pictures have been read far enough for a track that is apart.
func (t *Track) isOverdue(l *Line) bool {
	if l.ended || l.blind || len(l.stretches) == 0 {
		return l.ended || l.blind
	}
	patience := int64(doubtFor)
	if !t.placed && t.seam.Period > l.seam.Period {
		patience += joinedApart * (t.seam.Length + second)
	} else if t.seam.Tagged {
		patience += t.seam.Length
	}
	return l.now >= t.near(l)+patience
}

// decide looks for the track's place among the pictures. If they are overdue, it does the best that it can.
func (t *Track) decide(isOverdue func(*Line) bool) {
	l := t.line
	l.mu.Lock()
	p, found := t.find(l, isOverdue(l))
	for t.apart && !found {
		l.more.Wait()
		p, found = t.find(l, isOverdue(l))
	}
	if found && !t.placed && len(l.stretches) > 0 {
		t.position = t.near(l)
	}
	l.mu.Unlock()
	if !found {
		return
	}
	t.anchor(t.doubt.first + p.change)
	t.estranged = t.estranged || t.seam.isDatedMove() && !p.isBeside
	t.shift, t.last, t.stretch, t.doubt = t.shift+p.change, t.last+p.change, p.stretch.number, nil
	if p.isBeside && !t.placed {
		t.placed, t.periods = true, p.stretch.period-t.seam.Period
	}
	t.release()
}

func (t *Track) release() {
	held := t.held
	t.held = nil
	for _, do := range held {
		do(t.shift)
	}
}
