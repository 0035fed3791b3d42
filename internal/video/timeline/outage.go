package timeline

import "time"

// leastOutage allows for a packager's jitter, and for how often its list is read.
const leastOutage = 1500 * time.Millisecond

// outages finds the time that a live playlist loses where its clock jumps, as when its packager is restarted.
// With no dates, the only sign is that its segments come that much later from then on. The first alone may only have been slow.
type outages struct {
	began   time.Time // when the line would have begun, by the last segment
	before  time.Time // the same from before a jump, while that is in doubt
	at      []int64
	lengths []time.Duration // of all up to each of those
}

// note takes when a segment was listed, the times of the pictures before it and at its end, and whether its clock is new.
func (o *outages) note(made time.Time, from, to int64, jumped bool) {
	if made.IsZero() {
		o.began, o.before = made, made
		return
	}
	began := made.Add(-Duration(to))
	if late := min(began.Sub(o.before), o.began.Sub(o.before)); !o.before.IsZero() && late >= leastOutage {
		total, kept := o.upTo(from)+late, max(len(o.at)+1-mostStretches, 0)
		o.at, o.lengths = append(o.at[kept:], from), append(o.lengths[kept:], total)
	}
	o.before = map[bool]time.Time{true: o.began}[jumped]
	o.began = began
}

func (o *outages) upTo(at int64) (total time.Duration) {
	for i := len(o.at) - 1; i >= 0; i-- {
		if o.at[i] <= at {
			return o.lengths[i]
		}
	}
	return 0
}

// Outage returns how much has been lost up to a time, besides what the line leaves room for.
func (l *Line) Outage(at int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outages.upTo(at)
}
