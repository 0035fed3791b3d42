//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
)

// These limits are the ones that docs/developers/lab.md gives for a simulated run.
const (
	lateMs       = 100    // the latest that a segment may be played
	reportMs     = 1000   // the latest that a skip may be reported
	outageMs     = 3000   // a segment is not owed if the origin was away for more of its delay
	joinMs       = 10_000 // the base is owed from the first picture, or this long after arriving
	mostDark     = 10     // segments without a picture, unless told queued
	queueCover   = 1.25   // a viewer may be queued if the cover was under this ...
	queueAfterMs = 20_000 // ... within this long
	mostOusted   = 2      // segments that newcomers may cost a viewer who was there first
)

// knownShare is the part of all that is owed, one in so many, whose loss a known bug may excuse.
const knownShare = 10

func (c *checker) checkViewers() {
	var all tally
	shown := map[string]bool{}
	for _, v := range c.viewers {
		c.checkReasons(v)
		reports := c.checkPlays(v, shown)
		c.checkDeadlines(v, reports)
		t := c.checkService(v, reports)
		all = tally{all.owed + t.owed, append(all.missed, t.missed...), all.queued + t.queued}
	}
	if c.plan.bug != "" {
		c.expect(baseOnTime, len(all.missed) <= all.owed/knownShare, c.began, "%d of %d were missed, which is more than %s excuses", len(all.missed), all.owed, c.plan.bug)
	}
	var offAir, early, earlyOffAir int
	for _, a := range c.acked {
		c.checkSurvival(a, shown[a.ID])
		if !c.onAir(a) {
			offAir++
		}
		if c.beforePause(a) {
			early, earlyOffAir = early+1, offAir
		}
	}
	// A season begins with a pause, so none of its segments is early.
	c.expect(baseOnTime, (early == 0 || 3*earlyOffAir < early) && 3*offAir < len(c.acked), c.began, "%d segments were off air, so too little was owed", offAir)
	c.notes = append(c.notes, fmt.Sprintf("%d segments, %d of them off air; %d viewers missed %d of the %d owed to them, and were rightly queued for %d",
		len(c.acked), offAir, len(c.viewers), len(all.missed), all.owed, all.queued))
}

// checkSurvival checks that a segment whose disk was lost before it was due reached the audience
// all the same. By promise 3 alone, everyone could lose one in a hundred.
func (c *checker) checkSurvival(a *ack, shown bool) {
	live := func(v *node) bool {
		return v.joined+joinMs < a.ready && a.Due < v.left && v.absent.within(a.ready, a.Due) == 0
	}
	if a.lost != 0 && a.lost < a.Due && c.onAir(a) && slices.ContainsFunc(c.viewers, live) {
		c.expect(nothingLost, shown, a.Due, "segment %d was acknowledged %d ms before its disk was lost, and nobody played it", a.Seq, a.lost-a.At)
	}
}

// checkPlays checks what no fault excuses, adds the IDs of the viewer's pictures to shown, and returns its reports by number.
func (c *checker) checkPlays(v *node, shown map[string]bool) map[int]event {
	reports, last, state := map[int]event{}, 0, "joining"
	for _, e := range v.said {
		if e.Kind == told {
			state = e.Text
		}
		if e.Kind != played {
			continue
		}
		passedOver := func(a *ack) bool { return last < a.Seq && a.Seq < e.Seq && !(a.orphaned && a.Due > a.lost) }
		c.expect(inOrder, last == 0 || e.Seq == last+1 || e.Seq > last && !slices.ContainsFunc(c.acked, passedOver), e.At, "%s reported %d after %d", v.name, e.Seq, last)
		if reports[e.Seq], last = e, e.Seq; e.Layers == 0 {
			continue
		}
		c.expect(toldTruly, state == "playing" || state == "base_only", e.At, "%s played %d, and was %s", v.name, e.Seq, state)
		want := c.signed(e)
		shown[want.ID] = true
		c.expect(rightBytes, c.is(e, want.ID) && e.Due == want.Due, e.At,
			"%s played %d layers of %d, which is %q, but had other bytes, or a due time %d ms later", v.name, e.Layers, e.Seq, want.ID, e.Due-want.Due)
		at := e.At
		if v.paused.within(e.Ms, e.At)+v.hindered.within(e.Ms, e.At) > 0 { // it was held up between playing and saying so
			at = e.Ms
		}
		c.expect(onTime, at <= want.Due+lateMs && at >= want.Due-v.earlyMs, e.At, "%s played %d at %+d ms from its due time", v.name, e.Seq, at-want.Due)
		c.expect(onTime, e.Ms <= want.Due, e.At, "%s chose to play %d when it was %d ms overdue", v.name, e.Seq, e.Ms-want.Due)
	}
	return reports
}

// is reports whether a picture is the first layers of a segment that was made.
func (c *checker) is(picture event, id string) bool {
	hashes := c.made[id].Hashes
	return picture.Layers <= len(hashes) && hashes[picture.Layers-1] == picture.Text
}

// signed returns the ID and due time that a picture's number stands for.
func (c *checker) signed(picture event) event {
	if other, ok := c.twins[picture.Seq]; ok && other.Due == picture.Due {
		return other
	}
	for _, a := range c.acked { // a number that was used twice is a fault of the origin's alone
		if a.Seq == picture.Seq && a.Due == picture.Due {
			return a.event
		}
	}
	if _, ok := c.numbered[picture.Seq]; !ok { // it was signed, but its encoder died before hearing so
		for id := range c.made {
			if c.is(picture, id) {
				c.numbered[picture.Seq] = event{ID: id, Due: picture.Due}
			}
		}
	}
	return c.numbered[picture.Seq]
}

// checkDeadlines checks that each deadline after a viewer's first picture has a line within a second
// of it, however it is cut off. If it cannot know of the segment, the line has no number.
func (c *checker) checkDeadlines(v *node, reports map[int]event) {
	unnumbered, first := c.checkMissed(v, reports), firstOf(reports)
	for _, a := range c.acked {
		if a.Seq <= first || a.Due+reportMs > v.left || a.reuses {
			continue
		}
		report, reported := reports[a.Seq]
		if !reported && a.orphaned && a.Due > a.lost { // nobody knows its number now, so its deadline is skipped under one of the jump's
			i := slices.IndexFunc(v.said, func(e event) bool { return e.Kind == played && e.Seq > a.Seq })
			if reported = i >= 0 && v.said[i].Layers == 0; reported {
				report = v.said[i]
			}
		}
		c.expect(pauses, !reported || report.At >= a.ready, report.At, "%s skipped %d, which was not made for another %d ms", v.name, a.Seq, a.ready-report.At)
		if reported && report.Layers == 0 && report.At >= a.ready {
			c.expect(onTime, report.At >= a.Due-v.earlyMs, report.At, "%s skipped %d, which was not due for another %d ms", v.name, a.Seq, a.Due-report.At)
		}
		if v.paused.within(a.ready, a.Due+reportMs) > 0 {
			continue
		}
		for len(unnumbered) > 0 && unnumbered[0].At < a.Due-v.earlyMs {
			unnumbered = unnumbered[1:]
		}
		said := reported && report.At <= a.Due+reportMs
		if !said && len(unnumbered) > 0 && unnumbered[0].At <= a.Due+reportMs {
			said, unnumbered = true, unnumbered[1:]
		}
		state := v.state(a.Due + reportMs)
		c.expect(onTime, said || !c.onAir(a) && (state == "off_air" || state == "queued"),
			a.Due, "%s had said nothing of %d a second after it was due, and was %s", v.name, a.Seq, state)
	}
}

// checkMissed checks that a viewer's reports with no number are true, and returns them.
func (c *checker) checkMissed(v *node, reports map[int]event) (unnumbered []event) {
	const same = segmentMs / 2 // due times that are closer are one deadline
	for _, e := range v.said {
		if e.Kind != missed {
			continue
		}
		c.expect(onTime, e.At >= e.Due-v.earlyMs, e.At, "%s missed a deadline that was %d ms away", v.name, e.Due-e.At)
		c.expect(inOrder, len(unnumbered) == 0 || e.Due >= unnumbered[len(unnumbered)-1].Due+same, e.At, "%s missed one deadline twice", v.name)
		for _, r := range reports {
			if r.Layers > 0 && max(r.Due-e.Due, e.Due-r.Due) < same {
				c.expect(inOrder, false, e.At, "%s both missed and played %d", v.name, r.Seq)
			}
		}
		unnumbered = append(unnumbered, e)
	}
	return unnumbered
}

func firstOf(reports map[int]event) int {
	first := math.MaxInt
	for seq := range reports {
		first = min(first, seq)
	}
	return first
}

type tally struct {
	owed   int
	missed []int
	queued int
}

// checkService checks that a viewer got what it was owed, or was told why not.
func (c *checker) checkService(v *node, reports map[int]event) (t tally) {
	var early, unhidden tally
	var ousted []int
	first, dark := firstOf(reports), 0
	for _, a := range c.acked {
		if a.Due < v.joined || a.Due+reportMs > v.left {
			continue
		}
		report := reports[a.Seq]
		reachable := c.onAir(a) && v.absent.within(a.ready, a.Due) == 0
		if v.stranded.within(a.ready, a.Due) == a.Due-a.ready && c.onAir(a) {
			c.expect(toldTruly, v.state(a.Due) != "off_air", a.Due, "%s could reach a tracker, and was off_air when %d was due", v.name, a.Seq)
		}
		if !reachable || a.ready < v.joined {
			dark = 0
			continue
		}
		queued := v.state(a.Due) == "queued"
		if dark++; report.Layers > 0 || queued {
			dark = 0
		}
		c.expect(notStarved, dark != mostDark, a.Due, "%s had no picture for %d segments up to %d, and was %s", v.name, dark, a.Seq, v.state(a.Due))
		if settled := reports[first].At + joinMs; report.Layers == 0 && a.Seq > first && settled < a.Due &&
			c.coverWasUnder(wireCover, a.Due) && c.cover(a.Due, settled) >= wireCover {
			ousted = append(ousted, a.Seq)
		}
		switch {
		case a.Seq < first && a.Due < v.joined+joinMs:
		case report.Layers == 0 && queued && c.coverWasUnder(queueCover, a.Due):
			t.queued++
		default:
			if t.owed++; report.Layers == 0 {
				t.missed = append(t.missed, a.Seq)
			}
		}
		if c.beforePause(a) {
			early = t
		}
		if a.Due+reportMs <= c.hidden { // likewise, the last act buys no allowance
			unhidden = t
		}
	}
	if slices.Contains(c.plan.tests, firstCome) || len(ousted) > 0 {
		c.expect(firstCome, len(ousted) <= mostOusted, v.joined, "%s (%d kbit/s) lost %d to those who came later: %v", v.name, v.kbps, len(ousted), ousted)
	}
	for _, t := range []tally{early, unhidden, t} {
		c.expect(baseOnTime, len(t.missed) <= max(1, t.owed/100), v.joined, "%s (%d kbit/s) missed %d of %d: %v", v.name, v.kbps, len(t.missed), t.owed, t.missed)
	}
	return t
}

// beforePause reports whether a segment was made before the feed first paused. Those are
// also judged by themselves, so that the easier ones after it buy no allowance.
func (c *checker) beforePause(a *ack) bool { return c.unfed.within(0, a.ready) == 0 }

// checkPauses checks that once the last segment has been played, and until the feed
// returns, each viewer that has had time to ask says that the broadcast is off air.
// One that arrives meanwhile is not told to wait for room while it finds that out.
// Only a running origin promises a pause, and one that is back has half of the delay to be heard.
func (c *checker) checkPauses() {
	const returnMs = delayMs / 2
	for _, pause := range c.unfed {
		for _, v := range c.viewers {
			for _, e := range v.said {
				if e.Kind == told && v.joined > pause.from && e.At < pause.to && c.origin.absent.within(e.At-returnMs, e.At) == 0 {
					c.expect(toldTruly, e.Text != "queued", e.At, "%s arrived in a pause, and was queued", v.name)
				}
			}
			for at := pause.from + delayMs + segmentMs + reportMs; at < min(pause.to, v.left); at += segmentMs / 4 {
				if at > v.joined+joinMs && v.absent.within(at-2*reportMs, at) == 0 && c.origin.absent.within(at-returnMs, at) == 0 {
					c.expect(pauses, v.state(at) == "off_air", at, "%s was %s in a pause", v.name, v.state(at))
				}
			}
		}
	}
}

// checkOutages checks that once an origin has been away for so long that its last segment has been
// played and its last promise has lapsed, each viewer says that it has no signal.
func (c *checker) checkOutages() {
	for _, outage := range c.origin.absent {
		for _, v := range c.viewers {
			for at := outage.from + delayMs + segmentMs + reportMs; at < min(outage.to, v.left); at += segmentMs / 4 {
				if e := v.status(at); at > v.joined+joinMs && v.absent.within(at-2*reportMs, at) == 0 {
					c.expect(noSignal, e.Reason == "no_signal", at, "%s was %s, for the reason %q, with the origin away", v.name, e.Text, e.Reason)
				}
			}
		}
	}
}

// onAir reports whether the origin had a fair chance to spread a segment.
func (c *checker) onAir(a *ack) bool {
	away := a.At - a.ready + c.origin.absent.within(a.At, a.Due)
	return away <= outageMs && (!a.orphaned || a.lost-a.At > outageMs)
}

// coverWasUnder reports whether upload has lately been under so many times the base for everyone.
func (c *checker) coverWasUnder(cover float64, now int64) bool {
	for at := now - queueAfterMs; at <= now; at += segmentMs / 4 {
		if c.cover(at, at) < cover {
			return true
		}
	}
	return false
}

// cover returns the upload at a time as a multiple of the base, for the viewers who had come by another.
func (c *checker) cover(at, cameBy int64) float64 {
	supply, demand := c.origin.kbps, 0
	for _, v := range c.viewers {
		if v.joined <= cameBy && v.absent.within(at, at+1) == 0 {
			supply, demand = supply+v.kbps, demand+baseKbps
		}
	}
	return float64(supply) / float64(demand)
}

// state returns what a viewer had last been told at a time.
func (v *node) state(at int64) string { return v.status(at).Text }

func (v *node) status(at int64) event {
	for _, e := range slices.Backward(v.said) {
		if e.Kind == told && e.At <= at {
			return e
		}
	}
	return event{Text: "joining"}
}
