package dashboard

import (
	"slices"
	"time"

	"layermesh/internal/core/tracker"
)

// A member that has been stopped, frozen or cut off has missed viewers' reports. Until those have come round again, it shows another's census.

// isOutsider reports whether this origin has been retired, or has yet to be added. No viewer reports to it.
func (s Snapshot) isOutsider() bool { return len(s.Members) > 0 && !slices.Contains(s.Members, s.Self) }

// wholeCensus returns this member's, or nil if it has lately been away.
func (d *Dashboard) wholeCensus(now time.Time) *tracker.Census {
	if now.Sub(d.away) < reportLag || now.Sub(d.recorded) > memberSilence {
		return nil
	}
	return new(d.latest.Census)
}

// census follows a snapshot. It returns the one to show, and whether it has yet to hear if there is a better.
func (d *Dashboard) census(now time.Time) (c tracker.Census, waiting bool) {
	if d.latest.NoMajority || d.latest.isOutsider() || now.Sub(d.recorded) > memberSilence {
		d.away = now
	}
	if d.recorded = now; d.wholeCensus(now) != nil {
		return d.latest.Census, false
	}
	waiting = len(d.latest.Members) > 1 && !d.latest.NoMajority
	for _, address := range d.latest.Members {
		if m := d.others[address]; m != nil && m.view.Status != "" && now.Sub(m.heard) <= memberSilence {
			if waiting = false; m.census != nil {
				return *m.census, false
			}
		}
	}
	return d.latest.Census, waiting
}

// takeShares takes those that a census knows.
func (p *point) takeShares(c tracker.Census) {
	if c.Reports > 0 {
		p.Spare = new(c.Spare)
	}
	if c.Kept != nil {
		p.InSite, p.InProvider = &c.Kept.Site, &c.Kept.Provider
	}
}
