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
		return l.stretches[0].from
	}
	return t.doubt.expected
}

// tolerance is how far from that it may be, with no second thought.
func (t *Track) tolerance() int64 {
	if t.apart {
		return mostApart + t.seam.Length
	}
	return mostApart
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
	p.isBeside = first >= s.from-t.tolerance() && last <= end
	return p
}

// best returns the likeliest place among pictures that have another shift than the track has had.
func (t *Track) best(l *Line, overdue bool) (best place) {
	rank := func(p place) int64 {
		if p.stretch.period != t.seam.Period+t.periods {
			return p.error + t.tolerance()/2
		}
		return p.error
	}
	for _, s := range l.stretches {
		isOwn := s.number == t.stretch && timed.Since(s.shift, t.shift) == 0
		if t.placed && (s.number < t.stretch || isOwn) {
			continue
		}
		if p := t.placeIn(l, s, s.shift, overdue); p.isBeside && (!best.isBeside || rank(p) < rank(best)) {
			best = p
		}
	}
	return best
}

// awaitsSeam reports whether the pictures have yet to come to a discontinuity that the track has.
func (t *Track) awaitsSeam(l *Line) bool {
	switch {
	case !t.apart:
		return l.seam.Tagged
	case !t.placed:
		return t.seam.Period > l.seam.Period
	}
	return t.seam.Tagged && l.now < t.near(l)+leastLeap
}

// find returns the track's place, unless more pictures are needed to tell.
func (t *Track) find(l *Line, overdue bool) (_ place, found bool) {
	if len(l.stretches) == 0 {
		return place{change: l.anchor(t.doubt.first) - t.doubt.first}, overdue
	} else if t.awaitsSeam(l) && !overdue {
		return place{}, false
	}
	other, own := t.best(l, overdue), t.placeIn(l, l.stretches[max(t.stretch-l.stretches[0].number, 0)], t.shift, overdue)
	isGap := t.placed && own.isBeside && t.doubt.first >= t.doubt.expected-t.step-mostOverlap
	switch {
	case other.isBeside && other.error <= t.tolerance() && (!isGap || other.error < own.error+leastLeap):
		return other, true
	case isGap:
		return own, true
	case other.isBeside:
		return other, overdue
	}
	return t.alone(l), overdue
}

// alone returns the place of a track that has no pictures to go by.
func (t *Track) alone(l *Line) place {
	d, near := t.doubt, t.near(l)
	p := t.placeIn(l, l.at(near), l.at(near).shift, true)
	isStill := !t.apart && l.now-d.now < doubtFor && d.first > d.expected && d.first <= d.expected+mostGap
	switch {
	case !t.placed && t.apart && t.seam.Period != p.stretch.period: // it is of an advert that the pictures were joined after
		p.change = near - longAgo - d.first
	case !t.placed || p.error <= mostApart:
	case isStill: // nothing says that this is more than a gap
		p.change = 0
	case abs(d.expected-near) > mostApart: // there was a gap too
		p.change = near - d.first
	default:
		p.change = d.expected - d.first
	}
	p.isBeside = !t.apart
	return p
}
