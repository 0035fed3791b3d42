package site

// Anyone can claim anything, so a site is judged by what reaches the viewer. One that gets less from it than it could have goes elsewhere:
// first to another lead, and then outside. It keeps its mates meanwhile. Each has its own patience, so that the first to go can feed or relieve the rest.

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// The viewer is let down when the parts that it has lacked of segment after segment add up: to keptBack of what
	// the lead says that it has, or to heldDown of what the mesh gives anyone. That is more than a change of lead costs.
	keptBack, heldDown = 2, 10
	// A whole segment makes up for amends of the second.
	amends = 0.25
	// It passes over mostStrikes leads. After that it goes outside within lastPatience, and e times fewer do for each patienceStep sooner.
	mostStrikes                = 2
	lastPatience, patienceStep = 24 * time.Second, 6 * time.Second
	// It also goes when its mates have been swamped for swampedFor, and up to swampedSpread more. That is before any picture is lost.
	swampedFor, swampedSpread = time.Second, 1500 * time.Millisecond
	// A mate that keeps a request waiting for busyWait has no upload to spare.
	busyWait = 50 * time.Millisecond
	// It looks for room again after respite, and up to respiteSpread more.
	respite, respiteSpread = 15 * time.Second, 45 * time.Second
	// Strikes and absences last for grudge, and twice as long each time, up to mostDoublings.
	// One doubling is forgotten for each forgetAfter in which there has been no other.
	grudge        = 2 * time.Minute
	mostDoublings = 4
	forgetAfter   = 5 * time.Minute
	// The site's line is full once what comes from outside has queued for queuedFor. No other lead could then do better.
	// That is taken to hold for fullFor, and twice as long each time that trying another has shown it, which takes trialFor.
	queuedFor = time.Second
	fullFor   = 30 * time.Second
	trialFor  = 8 * time.Second
)

// Segment is how one that fell due was served, in layers.
type Segment struct {
	Had     int // whole
	Sought  int // as the viewer's own download and choice allow
	Outside int // that it could have had of those from the rest of the mesh, or 0 if it cannot tell
}

// spell is a time that grows while something is so, and shrinks while it is not.
type spell struct {
	length time.Duration
	noted  mesh.Time
}

// note returns its length, which it keeps within most.
func (s *spell) note(now mesh.Time, so bool, most time.Duration) time.Duration {
	step := min(now-s.noted, reviewEvery)
	if !so {
		step = -step
	}
	s.length, s.noted = min(max(s.length+step, 0), most), now
	return s.length
}

// judge is a viewer's opinion of its site.
type judge struct {
	lot             float64 // drawn with the first mate, from 0 to 1
	kept, held      float64 // see keptBack and heldDown
	outside         [6]int  // of the last few segments. A rise is only for those that were then young.
	swamped, queued spell

	strikes   int       // within a grudge of each other
	tried     mesh.Time // the last of those, or 0
	before    int       // the layers that it had then
	goes      mesh.Time // when its patience ends, or 0
	apart     bool      // it fetches from outside, whoever leads
	back      mesh.Time // from when it may follow again
	absences  backoff
	full      mesh.Time // until when the line is
	fullTimes backoff
}

// backoff doubles a wait each time that it is needed again, and halves it as time passes without.
type backoff struct {
	doublings int
	ends      mesh.Time // the last wait
}

// left returns the doublings that have not been forgotten.
func (b *backoff) left(now mesh.Time) int {
	return max(b.doublings-int(max(now-b.ends, 0)/forgetAfter), 0)
}

// next returns the length of a wait that begins now, given how long a first would be.
func (b *backoff) next(now mesh.Time, first time.Duration) time.Duration {
	doublings := b.left(now)
	wait := first << doublings
	b.doublings, b.ends = min(doublings+1, mostDoublings), now+wait
	return wait
}

func (j *judge) goOutside(now mesh.Time, first time.Duration) {
	j.apart, j.back, j.goes, j.kept, j.held = true, now+j.absences.next(now, first), 0, 0, 0
}

func lack(had, owed int) float64 { return max(1-float64(had)/float64(max(owed, 1)), 0) }

// letDown takes a segment of which the lead has claimed some layers, and reports whether the viewer has had enough.
func (j *judge) letDown(now mesh.Time, seg Segment, claimed int) bool {
	if owed := min(claimed, seg.Sought); seg.Had < owed {
		j.kept += lack(seg.Had, owed)
	} else {
		j.kept = 0
	}
	j.outside = [len(j.outside)]int(append(j.outside[1:], seg.Outside))
	if owed := slices.Min(j.outside[:]); seg.Had < owed && now >= j.full {
		j.held = min(j.held+lack(seg.Had, owed), heldDown)
	} else {
		j.held = max(j.held-amends, 0)
	}
	return j.kept >= keptBack || j.held >= heldDown
}

// strike reports whether to pass over the lead. If too many have been, the viewer's patience runs instead.
func (j *judge) strike(now mesh.Time, had int) bool {
	if now-j.tried > grudge {
		j.strikes = 0
	}
	j.tried, j.before = now, had
	switch {
	case j.strikes < mostStrikes:
		j.strikes, j.kept, j.held = j.strikes+1, 0, 0
		return true
	case j.goes == 0:
		j.goes = now + max(lastPatience+time.Duration(math.Log(j.lot)*float64(patienceStep)), 0)
	}
	if now >= j.goes {
		j.goOutside(now, grudge)
	}
	return false
}

// repents reports whether trying elsewhere has only filled the line, and if so takes it back.
func (j *judge) repents(now mesh.Time, had int) bool {
	if j.tried == 0 || now-j.tried < trialFor || now-j.tried > grudge || now >= j.full || had > j.before {
		return false
	}
	j.fullTimes.next(now, fullFor)
	j.full = now + fullFor<<j.fullTimes.left(now)
	j.tried, j.strikes, j.apart, j.held = 0, 0, false, 0
	return true
}

// played takes a segment that has fallen due, and reports whether to pass over the lead.
func (j *judge) played(now mesh.Time, seg Segment, claimed int, follows bool) bool {
	switch {
	case !follows:
		j.kept, j.held = 0, 0
	case j.letDown(now, seg, claimed):
		return j.strike(now, seg.Had)
	default:
		j.goes = 0
	}
	return false
}

// offer is what the site has for the viewer just now.
type offer struct {
	enough   bool // upload, by the mates' word
	busy     bool // requests queue at every mate
	asGood   bool // the lead has as many layers as the viewer
	lineFull bool
}

// weigh sends the viewer outside if its mates are swamped, and brings it back when the site has what it needs.
func (j *judge) weigh(now mesh.Time, o offer, follows bool) {
	if j.queued.note(now, o.lineFull, 2*queuedFor) >= queuedFor {
		j.full = max(j.full, now+fullFor<<j.fullTimes.left(now))
	}
	patience := swampedFor + time.Duration(j.lot*float64(swampedSpread))
	swamped := j.swamped.note(now, follows && o.busy && !o.enough && now >= j.full, patience) >= patience
	switch {
	case swamped && follows:
		j.goOutside(now, respite+time.Duration((1-j.lot)*float64(respiteSpread)))
	case j.apart && now >= j.back && o.enough && o.asGood:
		j.apart = false
	}
}

// Played notes how a segment was served.
func (s *Site) Played(now mesh.Time, seg Segment) {
	claimed := s.lead.played(now, seg.Had, s.viewer.Format.Delay)
	if s.judge.repents(now, seg.Had) {
		s.lead.forgive()
	} else if s.judge.played(now, seg, claimed, s.Follows()) {
		s.lead.passOver(now + grudge)
	}
}

func (s *Site) offer(now mesh.Time) offer {
	mates, lead := s.cfg.Parents.Mates(), s.lead.current
	o := offer{busy: mates != 0, asGood: lead.Had >= s.lead.had, lineFull: s.cfg.Parents.LineIsFull()}
	var share float64
	for i := range mates.All() {
		share += s.cfg.Parents.At(i).Report().Share
		o.busy = o.busy && s.cfg.Wait(now, i) > busyWait
	}
	o.enough = share >= s.viewer.Format.Rate(min(s.viewer.Layers, lead.Layers))
	return o
}
