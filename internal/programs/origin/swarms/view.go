package swarms

import (
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/condition"
	"layermesh/internal/video/playlist"
)

// Describe returns the stream as the dashboard shows it, or nil if the channel has none.
func (k *Keeper) Describe() *dashboard.AsIs {
	v := k.view.Load()
	if !v.isInUse() {
		return nil
	}
	a := &dashboard.AsIs{Rollout: v.Rollout, Forgotten: v.Forgotten, Withheld: v.Differs, Note: v.Note, InBreak: k.isInBreak(v), Tracks: []dashboard.Track{}}
	a.Unsigned = v.Unsigned
	for _, t := range v.Tracks {
		one := dashboard.Track{Name: t.Name, Swarm: t.Swarm, SegmentMs: t.Segment.Milliseconds(), DelayMs: t.Delay.Milliseconds()}
		one.Status, one.Problem = dashboard.Recovering, "it is not running"
		if p := v.running[t.Swarm].parts(); p != nil {
			one.Swarming = p.Dashboard.Swarming()
		}
		a.Tracks = append(a.Tracks, one)
	}
	return a
}

func (k *Keeper) isInBreak(v *view) bool {
	return v.Break != 0 && k.cfg.Seat.Status().Time < v.Break+playlist.LongestBreak
}

// Judge returns how the channel is faring, given how its own ledger is. That need not know how far its own segments had got.
func (k *Keeper) Judge(own condition.Condition) condition.Condition {
	v := k.view.Load()
	if !v.isInUse() || own.Status.IsUnwell() && !(v.current && (own.Cause == "lost" || own.Cause == "doubt")) {
		return own
	}
	c := condition.Condition{Status: dashboard.NoFeed, Seq: own.Seq, Current: own.Current}
	for _, t := range v.Tracks {
		if p := v.running[t.Swarm].parts(); p != nil && p.Judge.Now().Status == dashboard.OnAir || k.isInBreak(v) {
			c.Status = dashboard.OnAir
		}
	}
	return c
}
