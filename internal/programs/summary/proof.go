package summary

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/programme"
)

// A summary is whole only if its match is proved to be, and its counts are too. Every minute of a match has a file, even with no viewers,
// so one that is missing shows. The counts are complete if the ledger beside them has never been restored since, or if they were sealed before that.

// Two files are of no real minute. Members copy them like any other.
const (
	sealMinute  = 0 // the match's seal
	heardMinute = 1 // a clerk was running when the reports of its last pictures came
)

// Those come within lastReports of the pictures. A clerk that was off then has until lateReports, after which their viewers may have left.
const (
	lastReports = 8 * time.Second
	lateReports = time.Minute
)

// marks is how far a clerk has got with those files.
type marks struct {
	until   mesh.Time
	awaited uint32          // as in [Air]
	sealed  map[uint32]bool // by the matches' first segments
}

// doubts returns a sentence for each reason why a match's figures may not be whole.
func (a Air) doubts(m programme.Match, k kept) []string {
	return k.doubts(cmp.Or(a.unproved(m, k), a.pending(m, k.minutes), k.uncountable()))
}

// A paywall is taken to have failed if, in some minute, viewers were without tickets for leastLapsed seconds and lapsedShare of their time.
// Less may be a few viewers' own trouble.
const leastLapsed, lapsedShare = 10, 0.01

// uncountable returns why some viewers' time can never be reported, or "".
func (all minutes) uncountable() string {
	for _, m := range all {
		if m.Lapsed >= max(leastLapsed, lapsedShare*m.weight()) {
			return "tickets could not be renewed for a while, and newcomers who got none then are not counted"
		}
	}
	if all.hasUnheard() {
		return "some viewers have not reported since the origin was down, so their last seconds are missing"
	}
	return ""
}

// doubts adds what the files themselves show to any other reason.
func (k kept) doubts(why string) (doubts []string) {
	if why == "" && k.lost {
		why = "some of its files have been lost, or put back from a backup"
	}
	if why != "" {
		doubts = append(doubts, "The figures may be too low: "+why+".")
	}
	if k.damaged > 0 {
		doubts = append(doubts, fmt.Sprintf("The figures are too low: the files of %d of its %d minutes are damaged.", k.damaged, k.played()+k.damaged))
	}
	return doubts
}

func (a Air) unproved(m programme.Match, k kept) string {
	all := k.minutes
	switch why := m.Unproved(!a.Unvouched); {
	case a.wasCut(m):
		return programme.ErrRestored.Error()
	case why != nil:
		return why.Error()
	case k.damaged == 0 && a.lacksMinutes(m, all):
		return "some of the match's minutes have no count, since the origin was off or their files have been lost"
	case all[sealMinute] == nil && !a.isUnbrokenSince(m):
		return "the origin's folder is a copy, or has been restored, from before the last of the match's viewers can have reported"
	case m.Sealed() && !m.Unplanned && a.Now > m.End+lastReports+saveWaits && all[heardMinute] == nil:
		return "the origin was off when the match's viewers had its last seconds to report"
	}
	return ""
}

// wasCut reports whether some of a match may have been lost with a disk.
func (a Air) wasCut(m programme.Match) bool {
	return m.Restored || !m.Sealed() && a.Skipped.With(a.Doubted).Within(a.numbers(m)).Len() > 0
}

// isUnbrokenSince reports whether the data folder has been the same one since a match began.
func (a Air) isUnbrokenSince(m programme.Match) bool {
	return !a.Unvouched && a.Doubted.Last() < m.First
}

// lacksMinutes reports whether a match has fewer than its video or its seal calls for.
func (a Air) lacksMinutes(m programme.Match, all minutes) bool {
	if seal := all[sealMinute]; seal != nil {
		const rounding = 1e-6
		return all.weight() < seal.Sealed*(1-rounding)
	} else if m.Changed == 0 || m.Unplanned { // nothing marked its minutes
		return false
	}
	last := int64((m.End - 1) / time.Minute)
	return all.played() < int(math.Round(a.video(m)/60)) || m.Sealed() && all[last] == nil || all.skipsAny(a.onScreen(m))
}

// skipsAny reports whether a minute is missing between two that are in a span.
func (all minutes) skipsAny(during span) bool {
	var within []int64
	for at := range all {
		if at >= int64(during.from/time.Minute) && at <= int64((during.to-1)/time.Minute) {
			within = append(within, at)
		}
	}
	return len(within) > 0 && slices.Max(within)-slices.Min(within) >= int64(len(within))
}

// played returns how many are real ones.
func (all minutes) played() (n int) {
	for at := range all {
		if at > heardMinute {
			n++
		}
	}
	return n
}

func (all minutes) weight() (seconds float64) {
	for _, m := range all {
		seconds += m.weight()
	}
	return seconds
}

// mark gives a file to each minute in which a match has come on screen since the last call, or is about to. The caller holds the lock.
func (c *Clerk) mark(a Air, matches []programme.Match) {
	if c.marks.until == 0 {
		c.marks.until = a.Now
	}
	since := span{max(c.marks.until, a.Now-openFor), max(a.Now, a.Last.Due+a.Format.Segment)}
	c.marks.until = a.Now
	for _, m := range matches {
		part := since.within(a.onScreen(m))
		if m.ID != 0 && m.ID == c.marks.awaited { // its viewers may have been waiting for its first picture
			part.from, c.marks.awaited = max(a.onScreen(m).from, a.Now-longestStall), 0
		}
		for at := part.from.Truncate(time.Minute); m.ID != 0 && at < part.to && part.from < part.to; at += time.Minute {
			c.shelf.begin(sheet{book{c.broadcast, m.First}, int64(at / time.Minute)}, 0)
		}
		if ago := a.Now - m.End; m.State == programme.Ended && !a.Stale && ago >= lastReports && ago <= lateReports {
			c.shelf.begin(sheet{book{c.broadcast, m.First}, heardMinute}, 0)
		}
	}
	c.marks.awaited = cmp.Or(a.Awaited.ID, c.marks.awaited)
}

// seal closes the count of each match that can no longer be replayed, once any reports that were held up have come. The caller holds the lock.
func (c *Clerk) seal(a Air, matches []programme.Match) {
	if c.marks.sealed == nil {
		c.marks.sealed = map[uint32]bool{}
	}
	for i := 1; i < len(matches); i++ {
		m, settled := matches[i-1], a.onScreen(matches[i]).from+wire.LongestExperience
		if c.marks.sealed[m.First] || !m.Sealed() || a.Now < settled {
			continue
		}
		b := book{c.broadcast, m.First}
		k, err := c.shelf.minutesOf(b)
		if err == nil && len(k.doubts(a.unproved(m, k))) == 0 {
			c.shelf.begin(sheet{b, sealMinute}, k.weight())
		}
		c.marks.sealed[m.First] = err == nil
	}
}

// begin gives a sheet a file with no viewers, unless it has one.
func (f *shelf) begin(s sheet, sealed float64) {
	if f.get(s) == nil {
		m := f.resume(s)
		m.Sealed = sealed
		f.improve(s, m)
	}
}
