package site

// The lead beats, and mates pass each beat on. A viewer that hears none claims the lead itself, and gives way to any who came before it.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A lead beats every beatEvery, and has gone after lapse. A claim is acted on when it has stood for trial.
	beatEvery = 250 * time.Millisecond
	lapse     = 1100 * time.Millisecond
	trial     = 350 * time.Millisecond
	// mostStruck bounds the leads that it remembers having passed over.
	mostStruck = 8
	// A viewer whose download has been narrow for narrowFor is unfit. But if it took over from an unfit lead, the cause may be the line that all share, so it stays fit for heirFor.
	narrowFor = 6 * time.Second
	heirFor   = 10 * time.Minute
)

// election is who a viewer takes to be the lead.
type election struct {
	current wire.Lead // which may be its own claim
	since   mesh.Time // when that became so
	heard   mesh.Time // its latest beat
	follows bool
	wide    mesh.Time // when its download was last not narrow
	heir    mesh.Time // until when that is not held against it

	had, claimed int // layers of the last segment to fall due: the viewer's, and the lead's as of then
	struck       []resting
}

// outranks reports whether a claim is better than another.
func outranks(a, b wire.Lead) bool {
	if b.Addr == 0 || a.Fit != b.Fit {
		return a.Fit || b.Addr == 0
	}
	return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Addr, b.Addr)) < 0
}

// hear takes a mate's word, and reports whether it is news.
func (e *election) hear(now mesh.Time, self mesh.Addr, l wire.Lead) bool {
	switch {
	case l.Addr == 0 || l.Addr == self || l.Layers == 0 || e.distrusts(now, l):
		return false
	case l.Addr == e.current.Addr:
		if int16(l.Count-e.current.Count) <= 0 {
			return false
		}
	case !outranks(l, e.current):
		return false
	default:
		e.since = now
	}
	e.current, e.heard, e.follows = l, now, true
	return true
}

// contest forgets a lead that has gone, and has the viewer claim its place if it should.
func (e *election) contest(now mesh.Time, own wire.Lead, mates bool) {
	if e.current.Addr != own.Addr && (now-e.heard > lapse || !mates) || e.current.Addr == own.Addr && own.Layers == 0 {
		e.current = wire.Lead{}
	}
	if own.Layers > 0 && (e.current.Addr == 0 || own.Fit && !e.current.Fit && e.current.Addr != own.Addr) {
		if e.current.Addr != 0 {
			e.heir = now + heirFor
		}
		e.current.Addr, e.since, e.heard = own.Addr, now, 0
	}
}

// review reports whether the viewer is the lead, and it is time for its beat.
func (e *election) review(now mesh.Time, own wire.Lead, mates bool) bool {
	if e.contest(now, own, mates); e.current.Addr != own.Addr {
		e.follows = mates && now-e.heard <= lapse+2*trial // one that cannot lead gives the rest time to choose
		return false
	}
	e.follows = e.follows && mates && now-e.since < trial
	if now-e.heard < beatEvery {
		return false
	}
	own.Count, own.Had = uint16(now/(beatEvery/2)), e.had
	e.current, e.heard = own, now
	return true
}

// hampered reports whether the viewer's own download would hold its mates back.
func (e *election) hampered(now mesh.Time, narrow bool) bool {
	if !narrow || now < e.heir {
		e.wide = now
	}
	return now-e.wide > narrowFor
}

// played notes the layers that the viewer had of a segment. It returns those that its lead had, by its word, once that has settled in.
func (e *election) played(now mesh.Time, had int, settled time.Duration) (claimed int) {
	if now-e.since >= settled {
		claimed = min(e.claimed, e.current.Had) // the word may be of this segment, or of the last
	}
	e.had, e.claimed = had, e.current.Had
	return claimed
}

// passOver has the viewer ignore its lead until a time.
func (e *election) passOver(until mesh.Time) {
	e.struck = append(e.struck[len(e.struck)/mostStruck:], resting{e.current.Addr, until})
	e.current = wire.Lead{}
}

// distrusts reports whether a lead is passed over. After its time, it still is while it has less than the viewer.
func (e *election) distrusts(now mesh.Time, l wire.Lead) bool {
	return l.Addr != e.current.Addr && slices.ContainsFunc(e.struck, func(r resting) bool { return r.addr == l.Addr && (now < r.until || l.Had < e.had) })
}

func (e *election) forgive() { e.struck = nil }

// elect reports whether the viewer has a beat of its own to send.
func (s *Site) elect(now mesh.Time) bool {
	v := s.viewer
	own := wire.Lead{Addr: s.cfg.Self, Since: uint32(v.Since / time.Second)}
	if hampered := s.lead.hampered(now, v.Narrow); s.shares() && s.proven {
		own.Layers, own.Fit = v.Layers, s.fit(hampered)
	}
	return s.lead.review(now, own, s.cfg.Parents.Mates() != 0)
}

// fit reports whether the viewer would make a good lead.
func (s *Site) fit(hampered bool) bool {
	v := s.viewer
	return !v.Capped && !hampered && (v.Limit == 0 || insideShare*v.Limit >= fitCopies*v.Format.Rate(stream.MaxLayers))
}

// Follows reports whether another viewer fetches from outside for this one.
func (s *Site) Follows() bool { return s.lead.follows && !s.judge.apart }

// Leads reports whether this one does so for others.
func (s *Site) Leads() bool {
	return s.lead.current.Addr == s.cfg.Self && !s.lead.follows && len(s.mates.all) > 0
}

// Followed reports whether it has followed since a time.
func (s *Site) Followed(since mesh.Time) bool { return s.led != 0 && s.led >= since }

// Layers returns how many the lead expects to have, or 0 if there is none.
func (s *Site) Layers() int { return s.lead.current.Layers }

// Circle returns what to tell a tracker.
func (s *Site) Circle() wire.Circle {
	if len(s.mates.all) == 0 {
		return 0
	}
	return wire.CircleOf(s.lead.current.Addr)
}
