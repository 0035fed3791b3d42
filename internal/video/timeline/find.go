package timeline

// Where a track is, once its times have leapt. Whoever calls these holds the line's lock.

import "layermesh/internal/video/timed"

// place is one that a track might take.
type place struct {
	stretch  stretch
	change   int64 // in its shift
	isBeside bool  // it has pictures there
	error    int64 // how far that is from where it was expected
}

// near returns where the first time after the leap is expected.
func (t *Track) near(l *Line) int64 {
	switch {
	case !t.apart:
		return t.doubt.now + t.lead
	case !t.placed:
		return l.stretches[0].from + t.elapsed
	}
	return t.doubt.expected
}

// isStrict reports whether the track may be of another packager than the pictures, whose clock is near to theirs only by chance.
func (t *Track) isStrict(l *Line) bool {
	return t.apart && t.placed && !t.sparse && (t.estranged || l.estranged || t.seam.isDatedMove())
}

// agreement is how far from where it is expected the pictures' shift may put it, if they share a clock.
func (t *Track) agreement(l *Line) int64 {
	if t.isStrict(l) {
		return leastLeap
	}
	return mostApart
}

// tolerance is the same with no second thought, at the start of a segment.
func (t *Track) tolerance(l *Line) int64 {
	if t.apart && !t.isStrict(l) {
		return mostApart + t.seam.Length
	}
	return t.agreement(l)
}

// isGap reports whether the track may have kept its clock.
func (t *Track) isGap(own place) bool {
	step := t.doubt.first - t.doubt.expected
	if t.seam.isDatedMove() && t.apart && !t.sparse {
		return t.placed && min(abs(step), abs(step+t.seam.Lost)) <= mostOverlap
	}
	if t.sparse {
		return t.placed && own.isBeside && own.error <= mostApart+t.seam.Length
	}
	return t.placed && own.isBeside && step >= -t.step-mostOverlap
}

// placeIn returns the track's place if it had some shift in a stretch.
func (t *Track) placeIn(l *Line, s stretch, shift int64, overdue bool) place {
	d, near := t.doubt, t.near(l)
	first := beside(near, d.first-t.shift+shift)
	p := place{stretch: s, change: first - d.first, error: abs(first - near)}
	last, end := t.last+p.change, s.to+mostApart
	switch isOpen := s.number == l.last().number; {
	case isOpen && !t.apart:
		end = max(l.now+t.lead+map[bool]int64{false: leastLeap, true: mostApart}[overdue], l.now)
		p.error = min(p.error, abs(last-l.now-t.lead), abs(last-l.now))
	case isOpen && overdue: // its list may be behind
		end += 2 * t.seam.Length
	case !isOpen:
		last = first
	}
	p.error += max(s.from-mostOverlap-first, 0) // a later stretch may have the same clock
	p.isBeside = first >= s.from-t.tolerance(l) && last <= end
	return p
}

// best returns the likeliest place among pictures that have another shift than the track has had.
func (t *Track) best(l *Line, overdue bool) (best place) {
	rank := func(p place) int64 {
		if p.stretch.period != t.seam.Period+t.periods {
			return p.error + t.tolerance(l)/2
		}
		return p.error
	}
	for _, s := range l.stretches {
		isOwn := s.number == t.stretch && timed.Since(s.shift, t.shift) == 0
		if t.placed && (s.number < t.stretch && s.to <= t.near(l) || isOwn) {
			continue
		}
		if p := t.placeIn(l, s, s.shift, overdue); p.isBeside && (!best.isBeside || rank(p) < rank(best)) {
			best = p
		}
	}
	return best
}

// prefers reports whether a place by another clock is likelier than one by the track's own.
func (t *Track) prefers(other, own place) bool {
	return other.error < own.error+leastLeap || t.seam.Tagged && other.stretch.period == t.seam.Period+t.periods
}

// awaitsSeam reports whether the pictures have yet to come to a discontinuity that the track has.
func (t *Track) awaitsSeam(l *Line) bool {
	switch {
	case !t.apart:
		return l.seam.Tagged
	case !t.placed:
		return t.seam.Period > l.seam.Period
	}
	return t.seam.Tagged && (l.now < t.near(l)+leastLeap || l.seam.Tagged || l.seam.Period < t.seam.Period+t.periods)
}

// find returns the track's place, unless more pictures are needed to tell.
func (t *Track) find(l *Line, overdue bool) (_ place, found bool) {
	if len(l.stretches) == 0 {
		return place{change: l.anchor(t.doubt.first) - t.doubt.first}, overdue
	} else if t.awaitsSeam(l) && !overdue {
		return place{}, false
	}
	other, own := t.best(l, overdue), t.placeIn(l, l.stretches[max(t.stretch-l.stretches[0].number, 0)], t.shift, overdue)
	isGap := t.isGap(own)
	switch {
	case other.isBeside && other.error <= t.tolerance(l) && (!isGap || t.prefers(other, own)):
		return other, true
	case isGap:
		return own, true
	case other.isBeside && !t.isStrict(l):
		return other, overdue
	}
	return t.alone(l), overdue
}

// mayBeGap reports whether the pictures can say nothing of a leap forward, since they have stopped, or are a film's and are
// read only so far ahead.
func (t *Track) mayBeGap(l *Line) bool {
	leap := t.doubt.first - t.doubt.expected
	if t.apart {
		return leap > 0 && leap <= mostListedGap && !t.seam.Live && !t.seam.Tagged
	}
	return leap > 0 && leap <= mostGap && l.now-t.doubt.now < doubtFor
}

// alone returns the place of a track that has no pictures to go by.
func (t *Track) alone(l *Line) place {
	d, near := t.doubt, t.near(l)
	p := t.placeIn(l, l.at(near), l.at(near).shift, true)
	switch {
	case !t.placed && t.apart && t.seam.Period != p.stretch.period: // it is of an advert that the pictures were joined after
		p.change = near - longAgo - d.first
	case !t.placed || p.error <= t.agreement(l) || t.sparse && !t.seam.isDatedMove():
	case t.mayBeGap(l):
		p.change = 0
	case abs(d.expected-near) > mostApart: // there was a gap too
		p.change = near - d.first
	default:
		p.change = d.expected - d.first
	}
	p.isBeside = !t.apart
	return p
}
