package tracker

// In a surge a newcomer is given so few contacts that each must be a greeter: one who is still there, is in the mesh, and has
// the upload to pass its handshakes on. Nobody tells the tracker so, which would cost as much as another contact.
// But a newcomer that finds nobody comes back to say that, so one who has been quiet for a while is taken to be in.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A visitor with no parent is taken to have some settleTime after its Hello, or twice that if it was stranded.
	settleTime = 1500 * time.Millisecond
	// One that is not asked to stay hangs up after [wire.VisitLasts]. An offer must reach it offerTime before that.
	offerTime = 500 * time.Millisecond
	// To greet a newcomer takes a viewer greetBytes: their handshake, and those that it passes on. That may have greetShare of
	// its upload. No claim of upload brings it more than one in every quickestGreeting.
	greetBytes       = 6000
	greetShare       = 0.1
	quickestGreeting = 250 * time.Millisecond
	// A greeter is the first to be free of greeterDraws.
	greeterDraws = 8
	// The stranded are sent to those known to be real even if they are not free, until that is overdraft away.
	overdraft = 5 * time.Second
	// A source that has been stranded over fewPleas times in pleaMemory has only half of that. So those who ask without end cannot book them all.
	fewPleas   = 6
	pleaMemory = 30 * time.Second
)

// pleas counts how often each source has been stranded.
type pleas struct {
	by      map[mesh.Source]int
	cleared mesh.Time
}

// overdraft counts one more, and returns the source's.
func (p *pleas) overdraft(now mesh.Time, source mesh.Source) time.Duration {
	if p.by == nil || now-p.cleared > pleaMemory {
		p.by, p.cleared = map[mesh.Source]int{}, now
	}
	if p.by[source]++; p.by[source] > fewPleas {
		return overdraft / 2
	}
	return overdraft
}

// shift is when a visitor can greet a newcomer.
type shift struct{ from, until mesh.Time }

// shiftOf returns that of a viewer who has just said Hello.
func shiftOf(now mesh.Time, m *wire.Hello, onPanel bool) shift {
	s := shift{from: now, until: mesh.Never}
	switch {
	case m.Stranded && !m.Seeded:
		s.from += 2 * settleTime
	case m.Parent == 0 && !m.Seeded:
		s.from += settleTime
	}
	if !onPanel && !m.Seeded {
		s.until = now + wire.VisitLasts - offerTime
	}
	return s
}

// free returns when a visitor can next greet one, or Never.
func (v visitor) free(now mesh.Time) mesh.Time {
	if now > v.shift.until {
		return mesh.Never
	}
	return max(v.shift.from, now)
}

// drawGreeter is like drawFor, but returns whichever of several is free soonest, and of those the nearest and fastest.
func (d *directory) drawGreeter(now mesh.Time, to visitor) (best visitor) {
	for try := range greeterDraws {
		v := d.drawNear(now, to, try)
		sooner := v.free(now) < best.free(now) || v.free(now) == best.free(now) && !best.nearer(v, to) && (v.nearer(best, to) || v.upload > best.upload)
		if v.suits(to) && (best.addr == 0 || sooner) {
			best = v
		}
	}
	return best
}

// book notes that a visitor has been named as a greeter, unless it is booked until some time already.
func (d *directory) book(now, latest mesh.Time, addr mesh.Addr) {
	v := d.visitors.find(addr)
	if v.shift.from >= latest {
		return
	}
	takes := time.Duration(greetBytes / max(greetShare*v.upload, greetBytes/overdraft.Seconds()) * float64(time.Second))
	v.shift.from = max(v.shift.from, now) + max(takes, quickestGreeting)
}

// greeters fills a list, up to a length, with greeters for a viewer. One that is stranded is first given those likeliest to be real.
func (d *directory) greeters(now mesh.Time, list []mesh.Addr, most int, to visitor) []mesh.Addr {
	latest := now + overdraft
	add := func(v visitor) {
		if len(list) < most && v.suits(to) && !slices.Contains(list, v.addr) {
			list = append(list, v.addr)
			d.book(now, latest, v.addr)
		}
	}
	if to.stranded {
		latest = now + d.pleas.overdraft(now, to.source)
		addIfFree := func(v visitor) {
			if v.free(now) < latest {
				add(v)
			}
		}
		addIfFree(d.drawElderFor(now, to))
		most = max(most, len(list)+1) // an elder is likely to be real, but not to be within reach
		for _, v := range d.likeliest(now) {
			addIfFree(v)
		}
	}
	for try := 0; try < 2*most && len(list) < most; try++ {
		add(d.drawGreeter(now, to))
	}
	return list
}

// drawElderFor draws an elder for a viewer that was stranded at its last visit too, or else returns the zero visitor.
func (d *directory) drawElderFor(now mesh.Time, to visitor) visitor {
	if before := d.visitors.find(to.addr); before == nil || !before.stranded {
		return visitor{}
	}
	return d.drawElder(now)
}

// likeliest draws a few visitors that others have vouched for. The first can be reached from behind a strict NAT, if any is known that can.
func (d *directory) likeliest(now mesh.Time) []visitor {
	reachable := d.drawBySource(now, &d.reachable)
	for range greeterDraws - 1 {
		if v := d.drawBySource(now, &d.reachable); v.free(now) < reachable.free(now) {
			reachable = v
		}
	}
	return []visitor{reachable, d.drawBySource(now, &d.vouched), d.drawBySource(now, &d.vouched)}
}
