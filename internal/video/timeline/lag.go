package timeline

import "time"

const (
	// A track that is muxed up to mostLag behind its pictures is waited for. Any more is not told from a jump of its clock.
	mostLag = longestDoubt
	// It must be that far behind in two spells in a row, of lagSpell each. One alone may be a stall, or a stray picture.
	lagSpell = second
)

// lag measures how far behind its pictures a muxed track comes.
type lag struct {
	now, at      int64 // of the pictures and of the track, when this spell began
	most, before int64 // in this one, and in the last
}

// note takes the track's next time, and that of the latest picture. It returns as much of a lag as has lasted.
func (g *lag) note(at, now int64) int64 {
	if abs(now-g.now) >= lagSpell && abs(at-g.at) >= lagSpell/2 {
		*g = lag{now: now, at: at, before: g.most}
	}
	if now-at <= mostLag {
		g.most = max(g.most, now-at)
	}
	return min(g.before, g.most)
}

// Lag returns the furthest that any sound has lastingly been muxed behind its pictures.
func (l *Line) Lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Duration(l.lag)
}
