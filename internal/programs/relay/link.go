package relay

import (
	"iter"
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// reviewEvery is how often the kernel is asked what viewers have acknowledged. A round is so many reviews.
	reviewEvery = 100 * time.Millisecond
	round       = 10
	// A viewer is behind once it has lost mostLag of the video that it had in hand.
	mostLag = time.Second
	// One that has acknowledged nothing for deafAfter is cut off, or the link has paused. Neither shows what the link can carry.
	deafAfter = 500 * time.Millisecond
	// One that was receiving for under easyBusy of a round could have taken much more.
	easyBusy = 0.7
	// A cut leaves the viewers who are kept cutUse of what drained. The rest is for catching up.
	cutUse = 0.93
	// A viewer is settled once it has kept up for settleRounds. It then has most of the delay in hand.
	settleRounds = 4
	// A link that carries under dipUse of its settled viewers has dipped. They keep their places
	// until they have lost one part in dipDivisor of the delay, since a dip is often over by then.
	dipUse     = 0.75
	dipDivisor = 3
	// Up to mostSlow viewers who have never kept up may all have slow downloads, by chance.
	mostSlow = 6
	// Viewers whom a cut has made relieved times as fast were not held back by their own downloads.
	relieved = 1.5
	// A link has recovered if one review finds it carrying recovered times what it did at the cut.
	recovered = 3
	// After a cut, more is tried in firstHold. Each further cut makes that four times as long, up to longestHold.
	firstHold   = 2 * time.Second
	longestHold = time.Minute
)

// pace is how one viewer is keeping up.
type pace struct {
	lag    time.Duration // the time that it has spent receiving, less the base that it got for that
	flowed mesh.Time     // when something last reached it, or nothing was waiting to
	busy   int           // the reviews of this round at which it was receiving
	active bool          // something has reached it in this round
	keptUp int           // rounds
	heard  bool          // or in the last

	tried  bool // it was kept when the limit was cut, and so has had room enough
	helped bool // it was losing then, so if it keeps up now the link was to blame
	slow   bool // its own download is to blame, so it shows nothing about the link
	failed bool // it fell behind even with the limit cut for it
}

func (p *pace) beyondHelp() bool { return p.failed }

func (p *pace) begin() {
	if !p.beyondHelp() {
		*p = pace{}
	}
}

// measure takes the bytes that have reached the viewer since the last review, and whether more are on their way.
func (p *pace) measure(now mesh.Time, got int, busy bool, f stream.Format) {
	if p.active = p.active || got > 0; got > 0 || !busy {
		p.flowed = now
	}
	if busy {
		if p.busy++; now-p.flowed < deafAfter {
			p.lag += reviewEvery
		}
	}
	if base := f.Rate(1); base > 0 {
		p.lag = min(max(p.lag-timeFor(got, base), 0), mostLag+dipLag(f))
	}
}

func dipLag(f stream.Format) time.Duration {
	return max(f.Delay/dipDivisor, mostLag)
}

func (p *pace) settled() bool { return p.keptUp >= settleRounds }
func (p *pace) behind() bool  { return p.lag >= mostLag }
func (p *pace) losing() bool  { return p.lag > mostLag/2 }
func (p *pace) easy() bool    { return p.busy < easyBusy*round && !p.behind() }

// link finds out when a relay's link, or its processor, carries less than the operator said.
//
// When most viewers fall behind, the limit is cut to the rate that has just drained. If those who are kept are no faster for that, their
// own downloads are to blame, and the limit is lifted. It rises while most have time to spare, and at once if the link is seen to carry far more.
type link struct {
	limit   float64 // an upload, in place of the operator's; or 0
	carried float64 // the rate that had drained at the last cut
	each    float64 // and to each viewer
	trial   bool    // the limit binds only those who were here at the cut, until one of them keeps up under it
	raised  bool    // it has been since the cut
	drained [round]int
	reviews int
	hold    time.Duration
	cut     mesh.Time
}

// review takes the viewers who have places, and the bytes that have reached them since the last. Rates are in bytes a second.
func (l *link) review(now mesh.Time, guests iter.Seq[*guest], drained int, f stream.Format, upload float64) {
	base := f.Rate(1)
	l.drained[l.reviews%round], l.reviews = drained, l.reviews+1
	place := 1.001 * headroom * base / mostShare // the upload that has room for one, however it is rounded
	if _, behind := poll(guests, (*guest).behind); behind > 0 {
		l.judge(now, guests, f, place)
	}
	if rate := float64(drained) / reviewEvery.Seconds(); l.limit > 0 && rate > recovered*l.carried && (l.hold <= firstHold || now >= l.cut+l.hold) {
		l.limit, l.raised = max(l.limit, place*cutUse*rate/base), true
	}
	if l.reviews%round != 0 {
		return
	}
	l.trim(guests, base, place)
	easy, _ := poll(guests, (*guest).easy)
	for g := range guests {
		if g.easy() && g.active && g.lag == 0 {
			g.slow, g.tried, g.failed = false, false, false
		} else if easy >= 0.5 && g.lag > mostLag/4 {
			g.slow = true
		}
		if g.active && g.lag == 0 {
			g.keptUp++
			l.trial = l.trial && !(g.helped && now >= l.cut+round*reviewEvery)
		}
		g.busy, g.heard, g.active = 0, g.active, false
	}
	if l.limit > 0 && easy >= 0.5 && now >= l.cut+l.hold {
		l.limit, l.raised = l.limit+max(l.limit/4, place), true
	}
	if l.limit >= upload {
		l.limit = 0
	}
	if l.limit == 0 && now > l.cut+2*longestHold {
		l.hold = 0
	}
}

// rate returns the bytes a second that have reached viewers in the last round.
func (l *link) rate() (rate float64) {
	for _, bytes := range l.drained {
		rate += float64(bytes) / (round * reviewEvery).Seconds()
	}
	return rate
}

// trim lowers the limit if the link carries less video than it did at the cut, as when the queue's manifests take more of it.
// Viewers who were kept then, and have yet to catch up, have too little in hand to wait until they are behind again.
func (l *link) trim(guests iter.Seq[*guest], base, place float64) {
	rate := l.rate()
	if l.limit == 0 || l.trial || rate >= l.carried || rate < dipUse*l.carried {
		return
	}
	if strained, _ := poll(guests, func(g *guest) bool { return g.tried && g.lag > 0 && !g.easy() }); strained > 0.5 {
		l.limit = min(l.limit, place*max(math.Floor(cutUse*rate/base), 1))
	}
}

// judge decides what is to blame for a viewer who is behind.
func (l *link) judge(now mesh.Time, guests iter.Seq[*guest], f stream.Format, place float64) {
	base, rate := f.Rate(1), l.rate()
	share, losing := poll(guests, (*guest).losing)
	tried, _ := poll(guests, func(g *guest) bool { return g.tried })
	_, witnesses := poll(guests, func(*guest) bool { return true })
	_, settled := poll(guests, (*guest).settled)
	short, _ := poll(guests, func(g *guest) bool { return g.lag >= dipLag(f) })
	switch {
	case share <= 0.5:
	case losing == 1 || tried > 0.5 && rate < cutUse*l.carried && rate/float64(witnesses) < relieved*l.each:
		for g := range guests {
			if g.losing() {
				g.slow, g.failed = true, g.tried
			}
		}
		l.limit = 0
	case tried <= 0.5 && short <= 0.5 && rate < dipUse*float64(settled)*base:
		l.limit, l.carried, l.trial = place*float64(settled), rate, false
	default:
		held := 0.0
		_, harmed := poll(guests, func(g *guest) bool { return g.settled() && g.losing() })
		l.trial = harmed == 0 && losing <= mostSlow && (l.limit == 0 || l.trial)
		for g := range guests {
			g.lag, g.tried, g.helped, held = 0, true, g.helped || g.losing() && !g.slow, held+1
		}
		l.limit, l.carried = place*max(min(math.Floor(cutUse*rate/base), held-1), 1), rate
		if l.each = rate / float64(witnesses); l.raised {
			l.hold *= 4
		}
		l.cut, l.hold, l.raised = now, min(max(l.hold, firstHold), longestHold), false
	}
}

// poll returns the share and the number of the witnesses of whom something is true. Each source has one vote, or one stranger could decide.
func poll(guests iter.Seq[*guest], is func(*guest) bool) (share float64, ayes int) {
	witness := func(g *guest) bool { return !g.slow && (g.active || g.heard) }
	for g := range guests {
		if witness(g) && is(g) {
			ayes++
		}
	}
	if ayes == 0 {
		return 0, 0
	}
	sources := map[mesh.Source]int{}
	for g := range guests {
		if witness(g) {
			sources[g.source]++
		}
	}
	for g := range guests {
		if witness(g) && is(g) {
			share += 1 / float64(sources[g.source])
		}
	}
	return share / float64(len(sources)), ayes
}
